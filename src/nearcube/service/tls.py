"""TLS contexts for HTTP traffic. Callers authenticate with tokens, not with client certificates."""

import ssl
import threading
from collections.abc import Callable
from typing import Any

from nearcube.spec.settings import TlsSettings


class SharedTlsSession(ssl.SSLObject):
    """The TLS state of an accepted connection, with which another thread may encrypt.

    Records are written to a private buffer, because asyncio reads its own buffer without a lock.
    """

    def attach_buffers(self, private_buffer: ssl.MemoryBIO, transport_buffer: ssl.MemoryBIO) -> None:
        """Initialise the session. `ssl` creates it without calling a constructor."""
        self._private_buffer, self._transport_buffer = private_buffer, transport_buffer
        self._lock = threading.Lock()

    def encrypt_data(self, data: bytes) -> bytes:
        """Return the records of `data`. The caller must send them before the transport writes again."""
        with self._lock:
            try:
                view = memoryview(data)
                while view:
                    view = view[super().write(view) :]
            except ssl.SSLError as error:
                raise ConnectionResetError(f"the TLS session has ended: {error}") from error
            return self._private_buffer.read()

    def do_handshake(self) -> None:
        self._call_for_transport(super().do_handshake)

    def read(self, *arguments: Any) -> Any:
        return self._call_for_transport(super().read, *arguments)

    def write(self, data: Any) -> Any:
        return self._call_for_transport(super().write, data)

    def unwrap(self) -> None:
        self._call_for_transport(super().unwrap)

    def _call_for_transport(self, method: Callable[..., Any], *arguments: Any) -> Any:
        with self._lock:
            try:
                return method(*arguments)
            finally:
                if self._private_buffer.pending:
                    self._transport_buffer.write(self._private_buffer.read())


class _ServerContext(ssl.SSLContext):
    sslobject_class = SharedTlsSession

    def wrap_bio(self, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, *args: Any, **kwargs: Any) -> Any:
        private_buffer = ssl.MemoryBIO()
        session: Any = super().wrap_bio(incoming, private_buffer, *args, **kwargs)
        session.attach_buffers(private_buffer, outgoing)
        return session


def create_server_context(tls: TlsSettings) -> ssl.SSLContext:
    """Return a context that presents the certificate of `tls`."""
    context = _ServerContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tls.certificate_file, tls.key_file)
    return context


def create_client_context(tls: TlsSettings) -> ssl.SSLContext:
    """Return a context that trusts only the cluster's certificate authority."""
    return ssl.create_default_context(cafile=tls.ca_file)
