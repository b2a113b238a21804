"""CPU time of all descendants of this process, running or exited. Linux only."""

import ctypes
import os
import resource
import time
from collections import defaultdict
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
QUIET_CORES = 0.5
QUIET_SECONDS = 3
QUIET_TIMEOUT_SECONDS = 300


def adopt_orphans() -> None:
    """Makes a descendant whose parent exits a child of this process, so that it stays counted."""
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), "prctl(PR_SET_CHILD_SUBREAPER) failed")


def read_descendant_ticks() -> dict[int, int]:
    """Returns, by pid, the user and system ticks of each descendant and its reaped children."""
    children: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            fields = Path("/proc", pid, "stat").read_bytes().rpartition(b")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            continue
        children[int(fields[1])].append((int(pid), sum(map(int, fields[11:15]))))
    descendants = children[os.getpid()]
    for descendant_pid, _ in descendants:
        descendants.extend(children[descendant_pid])
    return dict(descendants)


def read_cpu_seconds() -> float:
    # A process that is reaped during a scan is missed or counted twice, so two scans must agree.
    previous, ticks = read_descendant_ticks(), read_descendant_ticks()
    while previous.keys() != ticks.keys():
        previous, ticks = ticks, read_descendant_ticks()
    reaped = resource.getrusage(resource.RUSAGE_CHILDREN)
    return reaped.ru_utime + reaped.ru_stime + sum(ticks.values()) / os.sysconf("SC_CLK_TCK")


def wait_until_quiet() -> float:
    """Waits until QUIET_SECONDS consecutive seconds each use under QUIET_CORES; returns their CPU time."""
    samples = [read_cpu_seconds()]
    for _ in range(QUIET_TIMEOUT_SECONDS):
        time.sleep(1)
        sample = read_cpu_seconds()
        samples = [*samples, sample] if sample - samples[-1] < QUIET_CORES else [sample]
        if len(samples) > QUIET_SECONDS:
            return samples[-1] - samples[0]
    raise TimeoutError(f"CPU use stayed above {QUIET_CORES} cores for {QUIET_TIMEOUT_SECONDS} s")
