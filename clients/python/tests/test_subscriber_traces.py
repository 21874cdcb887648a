"""Runs the traces that the Java client's state machine passes too."""

from pathlib import Path

import grpc
import numpy as np
import pytest

from ecstream._pair_reader import Endpoint, Status
from ecstream._result_receiver import ResultReceiver
from ecstream._stripe_policy import StripePolicy
from ecstream.results import ResultPart, Results
from ecstream.v1 import ecstream_pb2 as messages

TRACES_FILE = Path(__file__).resolve().parents[2] / "subscriber-traces.txt"
TRACES = TRACES_FILE.read_text().split("\n== ")[1:]
TICK_MILLIS = 5


def create_rows(offsets: list[int]) -> messages.ResultBatch:
    """Each column of a row is derived from its offset."""
    streams = [f"s{offset}".encode() for offset in offsets]
    events = messages.EventColumns(
        stream_names=b"".join(streams),
        stream_lengths=np.array([len(stream) for stream in streams], "<u2").tobytes(),
        event_ids=np.array(offsets, "<i8").tobytes(),
        labels=np.array(offsets, "<f8").tobytes(),
    )
    return messages.ResultBatch(events=events, predictions=events.labels)


def create_response(command: str, numbers: list[int]) -> messages.SubscribeResponse:
    response = messages.SubscribeResponse(
        is_healthy=command != "unhealthy",
        is_notice=command == "notice",
        next_offset=numbers[:2][-1],
    )
    if command == "matches":
        response.filtered.start_offset = numbers[0]
        if offsets := numbers[2:]:
            filtered = response.filtered
            filtered.rows.CopyFrom(create_rows(offsets))
            filtered.offsets = filtered.rows.events.event_ids
            filtered.batches = filtered.model_versions = bytes(8 * len(offsets))
    elif numbers[0] < response.next_offset:
        response.next_offset = numbers[-1]
        response.batches.append(create_rows(list(range(*numbers[:2]))))
        response.batches[0].first_offset = numbers[0]
    return response


def parse_pair(text: str) -> messages.SinkPair:
    number, addresses, *end = text.split(":")
    return messages.SinkPair(
        number=int(number), addresses=addresses.split(","), end_offset=int(end[0]) if end else None
    )


def format_endpoint(endpoint: Endpoint) -> str:
    return endpoint.address + (f".{endpoint.stripe_index}" if endpoint.stripe_index else "")


class TraceRunner:
    """Is the session, and writes each input and output to `lines`."""

    def __init__(self) -> None:
        self.lines: list[str] = []
        self.receiver = ResultReceiver(
            ["0", "1"], messages.SubscribeRequest(), StripePolicy(500, 8), self
        )
        self._next_fields = messages.SubscribeResponse()
        self._millis = 0
        self._is_full = self._is_stopped = False

    def run_line(self, line: str) -> None:
        self.lines.append(line)
        command, argument, *words = line.split(" ")
        address, _, stripe_index = argument.partition(".")
        endpoint, number = Endpoint(address, int(stripe_index or 0)), int(address)
        match command:
            case "wait":
                for _ in range(number // TICK_MILLIS):
                    self._millis += TICK_MILLIS
                    self._poll_receiver()
            case "full":
                self._is_full = number == 1
            case "close":
                status = Status(grpc.StatusCode[words[0]], "")
                is_retryable = words[0] in ("UNAVAILABLE", "RESOURCE_EXHAUSTED")
                self.receiver.handle_close(endpoint, status, is_retryable)
            case "pairs":
                self._next_fields.sink_pairs_version = number
                self._next_fields.sink_pair = int(words[0])
                self._next_fields.sink_pairs.extend(map(parse_pair, words[1:]))
            case "reachable":
                self.receiver.add_sinks([argument, *words], self._millis)
            case "token":
                self._next_fields.result_token = number
            case "start":
                self._next_fields.start_offset = number
            case _:
                response, self._next_fields = self._next_fields, messages.SubscribeResponse()
                response.MergeFrom(create_response(command, list(map(int, words))))
                self.receiver.handle_response(endpoint, response, self._millis)
        self._poll_receiver()

    def set_sinks(self, addresses: list[str]) -> None:
        self._write_output(f"use sinks {' '.join(addresses)}")

    def open_call(self, endpoint: Endpoint, request: messages.SubscribeRequest) -> None:
        start = request.first_offset if request.HasField("first_offset") else "the position"
        kind = "notices" if request.notices_only else "results"
        if request.HasField("history_token"):
            token = request.history_token
            kind += f" with token {token.result_token} at {token.end_offset}"
        self._write_output(f"open {format_endpoint(endpoint)} at {start} for {kind}")

    def cancel_call(self, endpoint: Endpoint) -> None:
        self._write_output(f"cancel {format_endpoint(endpoint)}")

    def replace_connection(self, endpoint: Endpoint) -> None:
        self._write_output(f"reconnect {format_endpoint(endpoint)}")

    def on_results(self, parts: list[ResultPart], next_offset: int) -> None:
        results = Results(next_offset, parts)
        offsets = results.offsets.tolist()
        assert results.streams == [f"s{offset}" for offset in offsets]
        for column in (results.event_ids, results.labels, results.predictions):
            assert column.tolist() == offsets
        self._write_output(f"deliver {offsets} up to {next_offset}")

    def on_problem(self, address: str, status: Status, is_failover: bool) -> None:
        if is_failover:
            self._write_output(f"leave {address}: {status.code.name}")

    def on_stopped(self, address: str, status: Status) -> None:
        self._is_stopped = True
        self._write_output(f"stopped by {address}: {status.code.name}")

    def _poll_receiver(self) -> None:
        if not self._is_stopped:
            self.receiver.poll(self._millis, self._is_full)

    def _write_output(self, output: str) -> None:
        self.lines.append(f"  {self._millis} ms: {output}")


@pytest.mark.parametrize("trace", TRACES, ids=lambda trace: trace.partition("\n")[0])
def test_the_trace_has_the_expected_outputs(trace: str) -> None:
    lines = [line for line in trace.splitlines()[1:] if line and not line.startswith("#")]
    runner = TraceRunner()

    for line in lines:
        if not line.startswith(" "):
            runner.run_line(line)

    assert runner.lines == lines
