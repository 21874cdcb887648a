"""Clients in a forked process, and in one whose environment names an HTTP proxy."""

import os
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from fake_node import start_fake_node
from local_cluster import start_cluster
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
COLLECTION_PROGRAM = """
import gc, threading, grpc
# This channel delays gRPC's shutdown until the timer expires.
channels = [grpc.insecure_channel(sys.argv[1])]
del subscriber
while ecstream._forks.open_owners:
    gc.collect()
    time.sleep(0.01)
threading.Timer(1, channels.clear).start()
os.register_at_fork(after_in_child=lambda: print(len(channels), flush=True))
"""
REPEATED_FORK_PROGRAM = """
import os, signal, sys, ecstream, local_cluster
config = ecstream.ClientConfig.read_file(sys.argv[1])
def use_clients():
    with ecstream.Producer(config, "p") as producer, ecstream.Subscriber(config) as subscriber:
        producer.send(local_cluster.generate_frame(10, 1))
        subscriber.commit(subscriber.poll(timeout_seconds=60).next_offset)
    return producer, subscriber
for _ in range(20):
    closed_clients = use_clients()
    if os.fork() == 0:
        signal.alarm(60)
        use_clients()
        os._exit(0)
    assert os.wait()[1] == 0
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


def test_a_fork_waits_for_the_shutdown_of_grpc(tmp_path: Path) -> None:
    with start_cluster(tmp_path, "--tls") as cluster:
        command = [sys.executable, "-c", REPEATED_FORK_PROGRAM, str(cluster.config_file)]
        assert subprocess.call(command, cwd=Path(__file__).parent, timeout=600) == 0


def test_a_fork_waits_for_the_shutdown_after_a_garbage_collection(address: str) -> None:
    output = run_program(COLLECTION_PROGRAM + FORK_PROGRAM, address)
    # The child is refused if objects of the unclosed subscriber still keep gRPC running.
    assert output.startswith(("0\nopened\n", "0\nthis process was forked"))


def test_a_client_ignores_the_http_proxy(address: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        variables = dict.fromkeys(("grpc_proxy", "https_proxy", "http_proxy"), url)

        run_program("subscriber.close()", address, no_grpc_proxy="", no_proxy="", **variables)

        proxy.setblocking(False)
        with pytest.raises(BlockingIOError):
            proxy.accept()
