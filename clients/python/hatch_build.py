"""Generates the package ecstream.v1 from the public .proto at build time."""

from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


# The type parameters of the base class differ between hatchling releases.
class ProtobufBuildHook(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        source_directory = root / "src"
        exit_code = protoc.main(
            [
                "protoc",
                f"--proto_path={root / 'proto'}",
                f"--python_out={source_directory}",
                f"--pyi_out={source_directory}",
                "ecstream/v1/ecstream.proto",
            ]
        )
        if exit_code != 0:
            raise RuntimeError(f"protoc failed with exit code {exit_code}")
        (source_directory / "ecstream/v1/__init__.py").touch()
