"""TLS contexts for HTTP traffic. Callers authenticate with tokens, not with client certificates."""

import ssl

from nearcube.spec.settings import TlsSettings


def create_server_context(tls: TlsSettings) -> ssl.SSLContext:
    """Return a context that presents the certificate of `tls`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context


def create_client_context(tls: TlsSettings) -> ssl.SSLContext:
    """Return a context that trusts only the cluster's certificate authority."""
    return ssl.create_default_context(cafile=tls.ca_file)
