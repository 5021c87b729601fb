"""The cluster's certificate authority."""

import secrets
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import cast

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from nearcube.cluster.configuration import parse_ip_address
from nearcube.service.files import write_private_file

_VALIDITY = timedelta(days=3650)
_CLOCK_TOLERANCE = timedelta(days=730)  # Certificates are backdated, for machines whose clock is behind.


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_alternative_names(hosts: list[str]) -> x509.SubjectAlternativeName:
    """List `hosts`, and the loopback addresses at which a supervisor reaches its own etcd."""
    names: list[x509.GeneralName] = [x509.DNSName("localhost")]
    for name in (*hosts, "127.0.0.1", "::1"):
        address = parse_ip_address(name)
        names.append(x509.IPAddress(address) if address else x509.DNSName(name))
    return x509.SubjectAlternativeName(dict.fromkeys(names))


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    builder = x509.CertificateBuilder(
        issuer,
        subject,
        key.public_key(),
        x509.random_serial_number(),
        now - _CLOCK_TOLERANCE,
        now + _VALIDITY,
    )
    is_authority = subject == issuer
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        builder.add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


class CertificateAuthority:
    """The key and certificate in the PEM file `path`, which is created if it does not exist."""

    def __init__(self, path: Path) -> None:
        if not path.exists():
            key = ec.generate_private_key(ec.SECP256R1())
            name = _build_name(f"nearcube authority {secrets.token_hex(4)}")
            certificate = _start_certificate(name, name, key).sign(key, hashes.SHA256())
            write_private_file(path, _encode_key(key) + certificate.public_bytes(serialization.Encoding.PEM))
        pem = path.read_bytes()
        self._key = cast(ec.EllipticCurvePrivateKey, serialization.load_pem_private_key(pem, None))
        self._certificate = x509.load_pem_x509_certificate(pem)
        self.certificate_pem = self._certificate.public_bytes(serialization.Encoding.PEM)

    def issue_certificate(self, path: Path, name: str, hosts: list[str]) -> None:
        """Write a new key and its certificate for `hosts` to `path`, unless the one there covers them."""
        alternative_names = _build_alternative_names(hosts)
        if path.exists():
            extensions = x509.load_pem_x509_certificate(path.read_bytes()).extensions
            if extensions.get_extension_for_class(x509.SubjectAlternativeName).value == alternative_names:
                return
        key = ec.generate_private_key(ec.SECP256R1())
        usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH])
        authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        certificate = (
            _start_certificate(_build_name(name), self._certificate.subject, key)
            .add_extension(alternative_names, critical=False)
            .add_extension(usage, critical=False)
            .add_extension(authority_id, critical=False)
            .sign(self._key, hashes.SHA256())
        )
        write_private_file(path, certificate.public_bytes(serialization.Encoding.PEM) + _encode_key(key))
