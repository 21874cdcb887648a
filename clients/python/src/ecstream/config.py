"""How to reach a cluster."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import yaml

from ecstream._arguments import convert_timeout


@dataclass(frozen=True)
class TlsFiles:
    """The PEM files of a client for mutual TLS."""

    ca_certificate: Path
    certificate: Path
    private_key: Path


@dataclass(frozen=True)
class ClientConfig:
    """The `api_address` of the sources and sinks, as host:port.

    A client learns of the others from any one of them. List all, so that it can open while one is
    down.

    Opening, committing and administrative calls keep retrying for `timeout_seconds`. With a
    `cluster_id`, the nodes of any other cluster reject the calls.
    """

    source_addresses: Sequence[str]
    sink_addresses: Sequence[str]
    tls: TlsFiles | None = None
    timeout_seconds: float = 30
    cluster_id: str | None = None

    def __post_init__(self) -> None:
        timeout_seconds = convert_timeout(self.timeout_seconds)
        if timeout_seconds <= 0:
            raise ValueError(f"timeout_seconds must be positive, found {timeout_seconds}")
        object.__setattr__(self, "timeout_seconds", timeout_seconds)

    @classmethod
    def read_file(cls, path: str | Path, identity: str = "client") -> Self:
        """Reads a cluster.yaml. With TLS, `identity` selects the certificate: client or admin."""
        path = Path(path).absolute()
        # BaseLoader keeps every scalar a string, whatever YAML 1.1 would make of it.
        document = yaml.load(path.read_text(encoding="utf-8"), Loader=yaml.BaseLoader)
        if not isinstance(document, dict) or document.get("format_version") != "1":
            raise ValueError(f"{path} is not a cluster.yaml with format_version 1")
        tls = None
        if document.get("tls_directory"):
            directory = path.parent / document["tls_directory"]
            tls = TlsFiles(
                directory / "ca.pem", directory / f"{identity}.pem", directory / f"{identity}.key"
            )
        sources, sinks = (
            [node["api_address"] for node in document["nodes"] if node["role"] == role]
            for role in ("source", "sink")
        )
        return cls(sources, sinks, tls, cluster_id=document["cluster_id"])
