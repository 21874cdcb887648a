"""Open clients reconnect after a renewal of the certificates, and during a DNS outage."""

import re
import shutil
import signal
import socket
import time
from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from local_cluster import LocalCluster, generate_frame, run_command, start_cluster

from ecstream import ClientConfig, Producer, Subscriber

_TIMEOUT_SECONDS = 60


@pytest.fixture(scope="module")
def tls_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with start_cluster(tmp_path_factory.mktemp("tls"), "--tls", "--processors", "3") as cluster:
        yield cluster


def _assert_scores_event(producer: Producer, subscriber: Subscriber, seed: int) -> None:
    frame = generate_frame(1, seed)
    producer.send(frame, timeout_seconds=_TIMEOUT_SECONDS)
    results = subscriber.poll(_TIMEOUT_SECONDS)
    assert list(results.event_ids) == list(frame["event_id"])
    subscriber.commit(subscriber.next_offset)


def _list_api_pids(cluster: LocalCluster) -> list[int]:
    return [pid for name, pid in cluster.get_pids().items() if name.startswith(("source", "sink"))]


def test_clients_load_renewed_files(tls_cluster: LocalCluster) -> None:
    config = tls_cluster.read_config()
    with Producer(config, "renewed") as producer, Subscriber(config, "default") as subscriber:
        _assert_scores_event(producer, subscriber, 1)

        shutil.rmtree(tls_cluster.directory / "tls")
        run_command("cluster", "certificates", "--config", tls_cluster.config_file)
        with tls_cluster.inject_fault(_list_api_pids(tls_cluster), signal.SIGKILL):
            pass

        _assert_scores_event(producer, subscriber, 2)


def test_clients_dial_every_known_address_while_dns_fails(
    tls_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    is_dns_up = True
    open_channel = grpc.secure_channel

    def look_up_addresses(*_: object, **__: object) -> list[tuple[Any, ...]]:
        if not is_dns_up:
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        # No node listens on the first of the sorted addresses.
        return [(0, 0, 0, "", (address, 0)) for address in ("127.0.0.0", "127.0.0.1")]

    def fail_lookups(target: str, *arguments: object) -> grpc.Channel:
        if target.startswith("dns:") and not is_dns_up:
            target = "dns:///" + "x" * 64 + ":1"  # This label is too long for a DNS query.
        return open_channel(target, *arguments)

    config = _use_host_name(tls_cluster)
    monkeypatch.setattr(socket, "getaddrinfo", look_up_addresses)
    monkeypatch.setattr(grpc, "secure_channel", fail_lookups)
    with Producer(config, "outage") as producer, Subscriber(config, "default") as subscriber:
        _assert_scores_event(producer, subscriber, 3)

        is_dns_up = False
        with tls_cluster.inject_fault(_list_api_pids(tls_cluster), signal.SIGSTOP):
            # The clients replace a connection after 2 s without a heartbeat.
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline:
                subscriber.poll(1)

        _assert_scores_event(producer, subscriber, 4)
    assert "the DNS lookup of localhost failed" in caplog.text


def _use_host_name(cluster: LocalCluster) -> ClientConfig:
    """Adds localhost to the certificates of the sources and sinks, and returns those addresses."""
    file = cluster.directory / "named.yaml"
    text = cluster.config_file.read_text()
    file.write_text(re.sub(r"(api_address: .?)127\.0\.0\.1", r"\1localhost", text))
    run_command("cluster", "certificates", "--config", file)
    return ClientConfig.read_file(file)
