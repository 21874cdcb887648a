"""Clients in a forked process, and in one whose environment names an HTTP proxy."""

import os
import socket
import subprocess
import sys
from collections.abc import Iterator

import pytest
from fake_node import start_fake_node
from test_first_copy import SinkHandler

PROGRAM_START = """
import os, sys, time, ecstream
config = ecstream.ClientConfig([], [sys.argv[1]], timeout_seconds=20)
subscriber = ecstream.Subscriber(config)
"""
FORK_PROGRAM = """
if os.fork() == 0:
    try:
        ecstream.Subscriber(config).close()
        print("opened", flush=True)
    except ecstream.ClientError as error:
        print(error, flush=True)
    os._exit(0)
os.wait()
"""


@pytest.fixture
def address() -> Iterator[str]:
    with start_fake_node(SinkHandler(sends_notices=True)) as sink_address:
        yield sink_address


def run_program(text: str, address: str, **variables: str) -> str:
    command = [sys.executable, "-c", PROGRAM_START + text, address]
    return subprocess.check_output(command, text=True, timeout=120, env=os.environ | variables)


def test_a_client_fails_at_once_after_a_fork_with_an_open_client(address: str) -> None:
    assert "multiprocessing.get_context('spawn')" in run_program(FORK_PROGRAM, address)


def test_a_client_opens_after_a_fork_with_a_closed_client(address: str) -> None:
    assert run_program("time.sleep(1); subscriber.close()" + FORK_PROGRAM, address) == "opened\n"


def test_a_client_ignores_the_http_proxy(address: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        variables = dict.fromkeys(("grpc_proxy", "https_proxy", "http_proxy"), url)

        run_program("subscriber.close()", address, no_grpc_proxy="", no_proxy="", **variables)

        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()
