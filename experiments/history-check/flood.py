"""Fills the backlog with a flood, while one subscription has no subscriber."""

import re
import time
from collections.abc import Iterator
from contextlib import contextmanager

from clients import append_record
from cluster import Cluster, wait_until
from load import Load
from workload import FLOOD_PRODUCER

SUBSCRIPTION = "absent"


@contextmanager
def fill_backlog(cluster: Cluster, load: Load) -> Iterator[None]:
    """Enters once the flood is refused. Reads the subscription afterwards."""
    refusals_path = load.directory / "refusals.csv"
    line_count = len(refusals_path.read_text().splitlines())

    def is_flood_refused() -> bool:
        load.check_clients()
        lines = refusals_path.read_text().splitlines()[line_count:]
        return any(re.match(rf"{FLOOD_PRODUCER},.*(backlog|disk)", line) for line in lines)

    with cluster.open_admin() as admin:
        admin.create_subscription(SUBSCRIPTION, start_at_end=True)
    start_time = time.monotonic_ns()
    load.set_mode("flood")
    wait_until("refusal of the flood", is_flood_refused)
    yield
    load.set_mode("steady")
    figures = [
        int(max(cluster.read_metric(node, name) for node in cluster.list_holders()))
        for name in ("backlog_bytes", "process_resident_memory_bytes")
    ]
    sink = cluster.select_nodes("role", "sink")[0]
    bound = int(cluster.read_metric(sink, "backlog_max_bytes"))
    append_record(load.directory / "floods.csv", bound, *figures, start_time)
    cluster.read_subscription(SUBSCRIPTION, load.directory / f"read-absent-{start_time}.csv")
    with cluster.open_admin() as admin:
        admin.delete_subscription(SUBSCRIPTION)
    wait_until(
        "space in the backlog", lambda: cluster.read_metric(sink, "backlog_bytes") < bound / 2
    )
