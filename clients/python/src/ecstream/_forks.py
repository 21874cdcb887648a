"""gRPC aborts or hangs in a process that was forked while other threads were in its calls."""

import os
import weakref

from ecstream.errors import ClientError

# The owners of this process's open channels.
open_owners: weakref.WeakSet[object] = weakref.WeakSet()
_is_forked = False


def is_forked() -> bool:
    """Returns whether this process was forked from one that had an open client."""
    return _is_forked


def check_process() -> None:
    if _is_forked:
        raise ClientError(
            "this process was forked while its parent had an open ecstream client, which gRPC does "
            "not support; use multiprocessing.get_context('spawn') or 'forkserver', or close every "
            "client before the fork"
        )


def _record_fork() -> None:
    global _is_forked
    _is_forked = _is_forked or bool(open_owners)


# Windows has no fork.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_record_fork)
