"""gRPC aborts or hangs in a process that was forked while gRPC's threads ran."""

import contextlib
import os
import time
import weakref
from pathlib import Path

from ecstream.errors import ClientError

_SHUTDOWN_TIMEOUT_SECONDS = 5
_THREAD_DIRECTORY = Path("/proc/self/task")
_GRPC_THREAD_PREFIXES = (b"grpc_", b"event_engine", b"lifeguard")

# The owners of this process's open channels.
open_owners: weakref.WeakSet[object] = weakref.WeakSet()
_shutdown_deadline: float | None = None
_is_fork_unsafe = False
_is_forked = False


def is_forked() -> bool:
    """Returns whether this process was forked from one in which a client's gRPC still ran."""
    return _is_forked


def check_process() -> None:
    if _is_forked:
        raise ClientError(
            "this process was forked while its parent had an open ecstream client or gRPC channel, "
            "which gRPC does not support; use multiprocessing.get_context('spawn') or "
            "'forkserver', or on Linux close every client before the fork"
        )


def record_open(owner: object) -> None:
    open_owners.add(owner)
    # The garbage collection of unclosed channels also starts gRPC's shutdown.
    weakref.finalize(owner, _reset_shutdown_deadline)


def record_close(owner: object) -> None:
    _reset_shutdown_deadline()
    open_owners.discard(owner)


def _reset_shutdown_deadline() -> None:
    global _shutdown_deadline
    _shutdown_deadline = time.monotonic() + _SHUTDOWN_TIMEOUT_SECONDS


def _has_grpc_threads() -> bool:
    for thread in _THREAD_DIRECTORY.iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "comm").read_bytes().startswith(_GRPC_THREAD_PREFIXES):
                return True
    return False


def _wait_for_shutdown() -> bool:
    """gRPC shuts down in its own threads after the last close, and has no API that waits for it."""
    if _shutdown_deadline is None:
        return True
    if not _THREAD_DIRECTORY.exists():
        return False
    while _has_grpc_threads():
        if time.monotonic() > _shutdown_deadline:
            return False
        time.sleep(0.005)
    return True


def _prepare_fork() -> None:
    global _is_fork_unsafe
    _is_fork_unsafe = bool(open_owners) or not _wait_for_shutdown()


def _record_fork() -> None:
    global _is_forked
    _is_forked = _is_forked or _is_fork_unsafe or bool(open_owners)


# Windows has no fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork, after_in_child=_record_fork)
