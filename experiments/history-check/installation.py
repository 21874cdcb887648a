"""The files that the script `install` has created around this copy of the recorder."""

import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
COMMAND = ROOT / "bin" / "ecstream"
NEXT_COMMAND = ROOT / "next-release" / "bin" / "ecstream"
TIMEOUT_SECONDS = 180


def run_command(*arguments: object) -> str:
    return subprocess.run(
        [COMMAND, *map(str, arguments)],
        check=True,
        stdout=subprocess.PIPE,
        text=True,
        timeout=TIMEOUT_SECONDS,
    ).stdout
