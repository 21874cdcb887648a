"""Prints the log loss of `ecstream run` with no options on each of the files of datasets.py."""

import argparse
import re
import subprocess
import tempfile
from pathlib import Path

from datasets import HELD_OUT_SETS, TIME_COLUMN, TUNING_SETS, Dataset

ECSTREAM = Path(__file__).resolve().parents[3] / "bin" / "ecstream"


def measure_losses(command: Path, file: Path, dataset: Dataset) -> tuple[str, str]:
    """Returns the log loss of the model and that of the base rate."""
    delay = dataset.label_delay
    options = ["--label-delay", delay, "--time-column", TIME_COLUMN] if delay else []
    report = subprocess.check_output([command, "run", file, *options], text=True)
    model_loss, base_loss = re.findall(r"log loss +(\S+) +(\S+)", report)[0]
    return model_loss, base_loss


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("group", choices=["tuning", "held-out"])
    parser.add_argument("--baseline", type=Path, help="the ecstream command of another release")
    arguments = parser.parse_args()
    commands = [ECSTREAM, arguments.baseline] if arguments.baseline else [ECSTREAM]
    print(
        "File | Rows | Columns | Positive | Delay | Base rate | " + " | ".join(map(str, commands))
    )
    with tempfile.TemporaryDirectory() as directory:
        file = Path(directory, "events.csv")
        for dataset in TUNING_SETS if arguments.group == "tuning" else HELD_OUT_SETS:
            frame = dataset.load_frame()
            frame.to_csv(file, index=False)
            losses = [measure_losses(command, file, dataset) for command in commands]
            cells = [
                dataset.name,
                f"{len(frame):,}",
                str(frame.shape[1] - 1),
                f"{frame['label'].mean():.1%}",
                dataset.label_delay or "",
                losses[0][1],
                *(model_loss for model_loss, _ in losses),
            ]
            print(" | ".join(cells), flush=True)


if __name__ == "__main__":
    main()
