"""Runs the traces that the Java client's state machine passes too."""

from pathlib import Path

import pytest
from google.protobuf import text_format

from ecstream._request_sender import PendingRequest, RequestSender
from ecstream.v1.ecstream_pb2 import NodeAddress, ProduceResponse

TRACES_FILE = Path(__file__).resolve().parents[2] / "producer-traces.txt"
TRACES = TRACES_FILE.read_text().split("\n== ")[1:]
NANOS_PER_MILLI = 1_000_000
TICK_MILLIS = 10
REQUEST_BYTES = 100
WEIGHT_THRESHOLD = 50


class TraceRunner:
    """Is the transport and the listener, and writes each input and output to `lines`."""

    def __init__(self, source_count: int) -> None:
        self.lines: list[str] = []
        self._sender = RequestSender(list(range(source_count)), WEIGHT_THRESHOLD, 0, self, self)
        self._heartbeats = dict.fromkeys(range(source_count), ProduceResponse(is_healthy=True))
        self._open_indexes: set[int] = set()
        self._blocked_indexes: set[int] = set()
        self._millis = self._next_sequence = 0
        self._is_stopped = False

    def run_line(self, line: str) -> None:
        self.lines.append(line)
        command, argument, text = [*line.split(" ", 2), ""][:3]
        number, now = int(argument), self._millis * NANOS_PER_MILLI
        match command:
            case "add":
                for first in range(self._next_sequence, self._next_sequence + number):
                    self._sender.add_request(
                        PendingRequest(first, first + 1, REQUEST_BYTES, b"", list)
                    )
                self._next_sequence += number
            case "wait":
                for _ in range(number // TICK_MILLIS):
                    self._run_tick()
            case "respond":
                response = text_format.Parse(text, ProduceResponse())
                self._sender.handle_response(number, response, now)
            case "heartbeat":
                self._heartbeats[number] = text_format.Parse(text, ProduceResponse())
            case "identify":
                self._sender.identify_source(number, text_format.Parse(text, NodeAddress()))
            case "pause":
                self._heartbeats.pop(number, None)
            case "block":
                self._blocked_indexes ^= {number}
            case "close":
                self._open_indexes.discard(number)
                self._sender.handle_close(number, "closed", now)
            case _:
                raise ValueError(f"unknown command in {line!r}")
        self._poll_sender()

    def open_call(self, index: int) -> None:
        self._open_indexes.add(index)
        self._write_output(f"open {index}")

    def abort_call(self, index: int) -> None:
        self._open_indexes.discard(index)
        self._write_output(f"abort {index}")

    def try_send(self, index: int, request: PendingRequest) -> bool:
        if index not in self._blocked_indexes:
            self._write_output(f"send {request.first_sequence} to {index}")
        return index not in self._blocked_indexes

    def on_committed(self, requests: list[PendingRequest]) -> None:
        self._write_output(f"committed {requests[-1].end_sequence}")

    def on_refused(self, message: str, is_first: bool) -> None:
        self._write_output("refused" if is_first else "refused again")

    def on_failover(self, index: int) -> None:
        self._write_output(f"leave {index}")

    def on_stopped(self, response: ProduceResponse) -> None:
        self._is_stopped = True
        self._write_output(f"stopped {ProduceResponse.Status.Name(response.status)}")

    def _run_tick(self) -> None:
        self._millis += TICK_MILLIS
        for index in sorted(self._open_indexes & self._heartbeats.keys()):
            now = self._millis * NANOS_PER_MILLI
            self._sender.handle_response(index, self._heartbeats[index], now)
        self._poll_sender()

    def _poll_sender(self) -> None:
        if not self._is_stopped:
            self._sender.poll(self._millis * NANOS_PER_MILLI)

    def _write_output(self, output: str) -> None:
        self.lines.append(f"  {self._millis} ms: {output}")


@pytest.mark.parametrize("trace", TRACES, ids=lambda trace: trace.partition("\n")[0])
def test_the_trace_has_the_expected_outputs(trace: str) -> None:
    _, header, *lines = [line for line in trace.splitlines() if line and not line.startswith("#")]
    runner = TraceRunner(int(header.removeprefix("sources ")))

    for line in lines:
        if not line.startswith(" "):
            runner.run_line(line)

    assert runner.lines == lines
