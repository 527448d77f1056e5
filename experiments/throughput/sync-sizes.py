"""Compares ways to write a backlog's blocks, beside small writers that sync.

Usage: sync-sizes.py FOLDER
"""

import mmap
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MIB = 1 << 20
BLOCK_MIB = 12
SECONDS = 1.2
PIECE = os.urandom(MIB)

WriteBlock = Callable[[int, int, mmap.mmap], None]


def write_cached(file: int, offset: int, size: int) -> None:
    for at in range(offset, offset + size, MIB):
        os.pwrite(file, PIECE, at)
        os.posix_fadvise(file, at, MIB, os.POSIX_FADV_DONTNEED)


def synced(file: int, offset: int, step: mmap.mmap) -> None:
    for at in range(offset, offset + BLOCK_MIB * MIB, len(step)):
        write_cached(file, at, len(step))
        os.fdatasync(file)


def overlapped(file: int, offset: int, step: mmap.mmap) -> None:
    with ThreadPoolExecutor(1) as syncer:
        earlier = None
        for at in range(offset, offset + BLOCK_MIB * MIB, len(step)):
            write_cached(file, at, len(step))
            if earlier:
                earlier.result()
            earlier = syncer.submit(os.fdatasync, file)


def direct(file: int, offset: int, step: mmap.mmap) -> None:
    for at in range(offset, offset + BLOCK_MIB * MIB, len(step)):
        os.pwrite(file, step, at)
    os.fdatasync(file)


def large_writer(path: Path, write: WriteBlock, mib: int) -> float:
    """Returns the bytes written each second."""
    file = os.open(path, os.O_CREAT | os.O_RDWR | (os.O_DIRECT if write is direct else 0))
    step = mmap.mmap(-1, mib * MIB)
    step.write(PIECE * mib)
    began, offset = time.monotonic(), 0
    while time.monotonic() < began + SECONDS:
        write(file, offset, step)
        offset += BLOCK_MIB * MIB
        if offset % (5 * BLOCK_MIB * MIB) == 0:
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(file)
    return offset / (time.monotonic() - began)


def small_writer(path: Path) -> list[float]:
    """Returns the time of each write and its sync."""
    file, end, times = os.open(path, os.O_CREAT | os.O_RDWR), time.monotonic() + SECONDS, []
    while (began := time.monotonic()) < end:
        os.write(file, PIECE[:20_000])
        os.fdatasync(file)
        times.append(time.monotonic() - began)
        time.sleep(0.006)
    os.close(file)
    return times


def measure(write: WriteBlock, mib: int) -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder, ThreadPoolExecutor(19) as pool:
        large = [pool.submit(large_writer, Path(folder, f"l{it}"), write, mib) for it in range(3)]
        small = [pool.submit(small_writer, Path(folder, f"s{it}")) for it in range(16)]
        rate = sum(it.result() for it in large) / 1e6
        median = 1e3 * statistics.median(took for it in small for took in it.result())
    print(f"{write.__name__}, {mib} MiB: {rate:.0f} MB a second, a small sync {median:.1f} ms")


for way, size in [(synced, 2), (synced, 4), (synced, 12), (overlapped, 2), (direct, 4)]:
    measure(way, size)
