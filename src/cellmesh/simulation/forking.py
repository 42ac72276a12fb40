"""Child processes that share a preloaded parent's memory and never outlive it."""

import contextlib
import ctypes
import gc
import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Collection, Iterable

from cellmesh.errors import InputError

RESERVED_DESCRIPTOR_COUNT = 64
_FIRST_INHERITED_DESCRIPTOR = 3
_PR_SET_PDEATHSIG = 1  # From <linux/prctl.h>.
_SIGNAL_NAMES = {member.value: member.name for member in signal.Signals}
# CPython allocates objects of up to 512 bytes from pools, in size classes 16 bytes apart.
_POOLED_SIZES_BYTES = range(48, 513, 16)
_FILLER_SIZE_BYTES = 1 << 20  # For each size class. Loading `thousand` leaves up to 660 kB free.

_libc = ctypes.CDLL(None)


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def raise_open_file_limit(descriptor_count: int) -> None:
    """Allow this process `descriptor_count` descriptors beyond its ordinary needs."""
    required_count = descriptor_count + RESERVED_DESCRIPTOR_COUNT
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft_limit == resource.RLIM_INFINITY or soft_limit >= required_count:
        return
    try:
        resource.setrlimit(resource.RLIMIT_NOFILE, (required_count, hard_limit))
    except (ValueError, OSError) as error:
        raise InputError(
            f"this command needs {required_count} open files, but the hard limit is {hard_limit}; "
            f"raise it with `ulimit -Hn {required_count}` as root, or `nofile` in "
            "/etc/security/limits.conf"
        ) from error


def fill_heap_gaps() -> object:
    """Occupy the free blocks between this process's objects, for as long as the result is held.

    A child that allocates one such block copies the whole page around it. After this call its
    objects are contiguous, which saves 1 MB in each node process (journal/simulator-speed.md).
    """
    sys._clear_type_cache()  # Replacing an entry writes to the page of the old entry's name.
    gc.collect()  # This also empties the free lists.
    header_size_bytes = sys.getsizeof(b"")
    return [
        bytes(size_bytes - header_size_bytes)
        for size_bytes in _POOLED_SIZES_BYTES
        for _ in range(_FILLER_SIZE_BYTES // size_bytes)
    ]


def disable_wakeup_preemption() -> None:
    """Keep this node process from preempting the parent that has more nodes to wake."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # A container may deny it, which only costs speed.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def set_parent_death_signal() -> None:
    """On Linux, have the kernel kill this process when the thread that forked it ends."""
    if sys.platform == "linux":
        _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def fork_process(run: Callable[[], object], kept_descriptors: Collection[int] = ()) -> int:
    """Call `run` in a child process, and return its process id.

    The child keeps only the standard streams and `kept_descriptors`, and ignores Ctrl-C. On Linux
    the kernel kills it when the calling thread ends, even if it is stopped or hung.
    """
    parent_id = os.getpid()
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(OSError):  # A full disk or a closed pipe loses only output.
            stream.flush()
    gc.freeze()  # A collection in the child would copy every page that holds a parent's object.
    signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
    try:
        process_id = os.fork()
        if process_id == 0:
            _run_child(run, kept_descriptors, parent_id)
    finally:
        gc.unfreeze()
        signal.pthread_sigmask(signal.SIG_SETMASK, signal_mask)
    return process_id


def kill_processes(process_ids: Iterable[int]) -> None:
    """Kill and reap children that have not been reaped."""
    process_ids = list(process_ids)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    for process_id in process_ids:
        os.waitpid(process_id, 0)


def describe_exit_status(exit_status: int) -> str:
    """A negative `exit_status` is the negated number of a signal."""
    if exit_status < 0:
        return f"was killed by {_SIGNAL_NAMES.get(-exit_status, 'a real-time signal')}"
    return f"exited with status {exit_status}"


def _run_child(
    run: Callable[[], object], kept_descriptors: Collection[int], parent_id: int
) -> None:
    exit_status = 1
    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
        set_parent_death_signal()
        if os.getppid() == parent_id:
            first_descriptor = _FIRST_INHERITED_DESCRIPTOR
            for descriptor in sorted(kept_descriptors):
                os.closerange(first_descriptor, descriptor)
                first_descriptor = descriptor + 1
            os.closerange(first_descriptor, os.sysconf("SC_OPEN_MAX"))
            run()
            exit_status = 0
    except BaseException:
        with contextlib.suppress(OSError):
            traceback.print_exc()
    finally:
        os._exit(exit_status)
