"""Arguments of the `ecstream` command under the locales of cron and of container images."""

import os
import subprocess

import pytest
from local_cluster import COMMAND


def run_with_argument(argument: bytes, **variables: str) -> bytes:
    """Returns the error message, which quotes the unknown `argument`."""
    environment = {
        name: value for name, value in os.environ.items() if not name.startswith(("LC_", "LANG"))
    }
    environment.update(variables)
    process = subprocess.run([COMMAND, argument], capture_output=True, env=environment)
    assert process.returncode == 2
    return process.stderr


@pytest.mark.parametrize(
    "variables",
    [{}, {"LC_ALL": "C"}, {"LANG": "xx_XX.UTF-8"}, {"LANG": "C.UTF-8", "LC_TIME": "xx_XX"}],
    ids=["unset", "C", "not installed", "one category not installed"],
)
def test_a_utf8_argument_is_unchanged(variables: dict[str, str]) -> None:
    assert "münchen".encode() in run_with_argument("münchen".encode(), **variables)


def test_an_argument_in_another_encoding_is_refused() -> None:
    message = run_with_argument("münchen".encode("latin-1"), LC_ALL="C.UTF-8")

    assert b"not valid in the locale's encoding, UTF-8" in message
