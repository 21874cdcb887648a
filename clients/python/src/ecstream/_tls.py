"""The gRPC credentials of a client's PEM files."""

import ssl

import grpc

from ecstream.config import TlsFiles
from ecstream.errors import ClientError


def load_credentials(tls: TlsFiles) -> grpc.ChannelCredentials:
    """Parses the files first: gRPC aborts on an empty one, and reports others as an outage."""
    contents = [
        path.read_bytes() for path in (tls.ca_certificate, tls.private_key, tls.certificate)
    ]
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
    return grpc.ssl_channel_credentials(*contents)
