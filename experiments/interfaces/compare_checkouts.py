"""The runs of compare.sh, which passes its work directory and its own arguments."""

import io
import os
import resource
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import pandas as pd

COMMAND_TIMEOUT_SECONDS = 120
SMALL_ROW_COUNT = 1_000
SIZES = ("small", "large")
SENDERS = ("produce-ids", "produce", "python", "import")
COMPARED_COLUMNS = ["stream", "event_id", "label", "probability"]
SCORING_SECONDS = 1


def run_command(*arguments: object, **variables: str) -> bytes:
    result = subprocess.run(
        list(map(str, arguments)),
        env=os.environ | variables,
        capture_output=True,
        timeout=COMMAND_TIMEOUT_SECONDS,
        check=False,
    )
    if result.returncode != 0:
        sys.exit(f"{arguments} exited {result.returncode}: {result.stderr.decode()[-2000:]}")
    return result.stdout


def run_load(*arguments: object) -> bytes:
    return run_command(Path(os.environ["JAVA_HOME"], "bin/java"), "KafkaLoad", *arguments)


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def write_inputs(
    directory: Path, rows: pd.DataFrame, shifted_column: str, copy_count: int
) -> dict[str, pd.DataFrame]:
    """Returns the expected ids and labels by size. No two inputs start alike or share an id."""
    expected_by_size = {}
    copy_index = 0
    for size, parts in zip(SIZES, ([rows[:SMALL_ROW_COUNT]], [rows] * copy_count), strict=True):
        expected = []
        for sender in SENDERS:
            copies = []
            for part in parts:
                copy_index += 1
                values = part[shifted_column] + copy_index
                event_ids = part.index + copy_index * 100 * len(rows)
                copies.append(part.assign(**{shifted_column: values}, event_id=event_ids))
            events = pd.concat(copies, ignore_index=True)
            path = directory / f"{sender}-{size}.csv"
            if sender == "import":
                events.to_json(path, orient="records", lines=True)
                run_load("create", size, 8)
                run_load("send-file", size, path)
                path.unlink()
            elif sender == "produce":
                events.drop(columns="event_id").to_csv(path, index=False)
                events["event_id"] = events.index
            else:
                events.to_csv(path, index=False)
            expected.append(events[["event_id", "label"]])
        expected_by_size[size] = pd.concat(expected)
    return expected_by_size


def assert_same_rows(actual: pd.DataFrame, expected: pd.DataFrame) -> None:
    """Compares the columns of `expected`, in any order of the rows."""
    hashes = []
    for frame in (actual, expected):
        types = {name: str if name == "stream" else float for name in expected.columns}
        columns = frame[expected.columns].astype(types).fillna(-1)
        hashes.append(np.sort(pd.util.hash_pandas_object(columns, index=False).to_numpy()))
    np.testing.assert_array_equal(*hashes)


class ComparisonRun:
    """Runs every step on a new cluster of `checkout`."""

    def __init__(self, work_directory: Path, checkout: Path, name: str) -> None:
        self.times: dict[str, tuple[float, float]] = {}
        self._input_directory = work_directory
        self._directory = work_directory / name
        self._checkout = checkout
        self._name = name
        self._config = self._directory / "cluster/cluster.yaml"

    def measure_steps(self, expected_by_size: dict[str, pd.DataFrame]) -> None:
        self._directory.mkdir()
        job = self._input_directory / "job.yaml"
        cluster = self._config.parent
        self._run_ecstream(
            "cluster", "start", cluster, "--job", job, "--processors=3", "--code=2+1"
        )
        try:
            run_load("create", self._name, 8)
            for subscription in ("python", "export"):
                self._run_ecstream("subscription", "create", "--config", cluster, subscription)
            result_count = 0
            for size, expected in expected_by_size.items():
                result_count += len(expected)
                self._measure_size(size, len(expected), result_count)
        finally:
            self._run_ecstream("cluster", "stop", cluster)
        self._check_results(pd.concat(expected_by_size.values()))
        shutil.rmtree(self._directory)

    def _measure_size(self, size: str, new_result_count: int, result_count: int) -> None:
        broker = "--bootstrap-server=" + os.environ["BROKER"]
        for sender in ("produce-ids", "produce"):
            path = self._input_directory / f"{sender}-{size}.csv"
            self._time_ecstream(f"{sender} {size}", "produce", path)
        self._time_python("send", size, self._input_directory / f"python-{size}.csv", 0)
        self._time_ecstream(
            f"import {size}", "kafka", "import", broker, "--topic", size, "--until-end"
        )
        time.sleep(SCORING_SECONDS)
        count = f"--count={result_count}"
        output = f"--output={self._directory}/results.csv"
        self._time_ecstream(f"consume {size}", "consume", count, output)
        self._time_python("poll", size, self._directory / f"{size}.pickle", new_result_count)
        options = (broker, count, "--topic", self._name, "--subscription=export")
        self._time_ecstream(f"export {size}", "kafka", "export", *options)

    def _check_results(self, expected: pd.DataFrame) -> None:
        consumed = pd.read_csv(self._directory / "results.csv", float_precision="round_trip")
        assert_same_rows(consumed, expected)
        polled = pd.concat(pd.read_pickle(self._directory / f"{size}.pickle") for size in SIZES)
        polled = polled.rename(columns={"prediction": "probability"})
        assert_same_rows(polled, consumed[COMPARED_COLUMNS])
        # The CSV parser is several times as fast as that of JSON, and rounds correctly.
        lines = run_load("print", self._name).translate(bytes.maketrans(b":", b","), b'{}"')
        names = lines[: lines.index(b"\n")].decode().split(",")[::2]
        exported = pd.read_csv(
            io.BytesIO(lines),
            header=None,
            usecols=range(1, 2 * len(names), 2),
            float_precision="round_trip",
        )
        assert_same_rows(exported.set_axis(names, axis="columns"), consumed[COMPARED_COLUMNS])

    def _run_ecstream(self, *arguments: object) -> None:
        state_directory = str(self._directory / "state")
        run_command(self._checkout / "bin/ecstream", *arguments, XDG_STATE_HOME=state_directory)

    def _time_ecstream(self, step: str, *arguments: object) -> None:
        start_seconds, start_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
        self._run_ecstream(*arguments, "--config", self._config)
        cpu_seconds = get_child_cpu_seconds() - start_cpu_seconds
        self.times[step] = time.monotonic() - start_seconds, cpu_seconds

    def _time_python(self, step: str, size: str, path: Path, row_count: int) -> None:
        command = (sys.executable, Path(__file__).with_name("time_python_client.py"), self._config)
        library = str(self._checkout / "target/python")
        output = run_command(*command, step, path, row_count, PYTHONPATH=library)
        wall_seconds, cpu_seconds = map(float, output.split())
        self.times[f"python {step} {size}"] = wall_seconds, cpu_seconds


def compare_checkouts(arguments: list[str]) -> None:
    directory_name, input_file, shifted_column, copy_count, round_count, *checkouts = arguments
    directory = Path(directory_name)
    rows = pd.read_csv(input_file).convert_dtypes(convert_string=False)
    expected_by_size = write_inputs(directory, rows, shifted_column, int(copy_count))
    job = run_command(
        Path(checkouts[0], "bin/ecstream"), "job", "init", directory / "produce-ids-large.csv"
    )
    (directory / "job.yaml").write_bytes(job)
    os.sync()
    cells: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for round_index in range(int(round_count)):
        for index, checkout in enumerate(checkouts):
            run = ComparisonRun(directory, Path(checkout).resolve(), f"run-{round_index}-{index}")
            run.measure_steps(expected_by_size)
            print(checkout, run.times, file=sys.stderr)
            for step, (wall_seconds, cpu_seconds) in run.times.items():
                cells[step][checkout].append(f"{wall_seconds:.2f}/{cpu_seconds:.2f}")
    print("wall/CPU seconds:", " | ".join(checkouts))
    for step, times_by_checkout in cells.items():
        print(f"{step}:", " | ".join(map(" ".join, times_by_checkout.values())))


if __name__ == "__main__":
    compare_checkouts(sys.argv[1:])
