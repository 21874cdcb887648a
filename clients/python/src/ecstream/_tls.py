"""The gRPC credentials of a client's PEM files."""

import logging
import ssl
import time

import grpc

from ecstream.config import TlsFiles
from ecstream.errors import ClientError

_LOGGER = logging.getLogger("ecstream")
_RELOAD_INTERVAL_SECONDS = 1


class ClientCredentials:
    """The credentials of a client's new channels, which follow its TLS files."""

    def __init__(self, tls: TlsFiles) -> None:
        self._tls = tls
        self._contents = _read_contents(tls)
        self._current = _create_credentials(tls, self._contents)
        self._read_time = time.monotonic()
        self._is_failing = False

    def read_current(self) -> grpc.ChannelCredentials:
        """Returns the same object until the files change. Ignores files that are not usable."""
        if time.monotonic() - self._read_time >= _RELOAD_INTERVAL_SECONDS:
            self._read_time = time.monotonic()
            try:
                contents = _read_contents(self._tls)
                if contents != self._contents:
                    self._current = _create_credentials(self._tls, contents)
                    self._contents = contents
                self._is_failing = False
            except (OSError, ClientError) as error:
                if not self._is_failing:
                    _LOGGER.warning("keeping the loaded TLS files: %s", error)
                self._is_failing = True
        return self._current


def _read_contents(tls: TlsFiles) -> list[bytes]:
    return [path.read_bytes() for path in (tls.ca_certificate, tls.private_key, tls.certificate)]


def _create_credentials(tls: TlsFiles, contents: list[bytes]) -> grpc.ChannelCredentials:
    """Parses the files first: gRPC aborts on an empty one, and reports others as an outage."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(tls.ca_certificate)
    except ssl.SSLError as error:
        raise ClientError(f"{tls.ca_certificate} is not a certificate: {error}") from error
    try:
        # Without a password, OpenSSL would prompt for that of an encrypted key.
        context.load_cert_chain(tls.certificate, tls.private_key, password="")
    except ssl.SSLError as error:
        raise ClientError(
            f"{tls.certificate} and {tls.private_key} are not a certificate and its "
            f"unencrypted key: {error}"
        ) from error
    if contents != _read_contents(tls):
        raise ClientError(f"{tls.certificate} or a file beside it changed while it was read")
    return grpc.ssl_channel_credentials(*contents)
