#!/usr/bin/env python3
"""What a backlog's large writes do to small syncs on the same disk. Usage: drain-disk.py FOLDER

Four writers append blocks of 12 MiB at up to 250 MB/s each, in pieces of 1 MiB, and sync after every
so many pieces. Eight others append 16 KiB and sync, every 10 ms."""
import multiprocessing as mp, os, sys, time

MIB, SECONDS = 1 << 20, 1.5
PIECE = os.urandom(MIB)


def large(path, pieces_per_sync):
    file, began, offset = os.open(path, os.O_CREAT | os.O_WRONLY), time.time(), 0
    while pieces_per_sync and time.time() < began + SECONDS:
        for piece in range(1, 13):
            os.pwrite(file, PIECE, offset)
            os.posix_fadvise(file, offset, MIB, os.POSIX_FADV_DONTNEED)
            offset += MIB
            if piece % pieces_per_sync == 0:
                os.fdatasync(file)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        time.sleep(max(0, began + offset / 250e6 - time.time()))
    return offset


def small(path):
    file, began, times = os.open(path, os.O_CREAT | os.O_WRONLY), time.time(), []
    while time.time() < began + SECONDS:
        before = time.time()
        os.write(file, PIECE[: 16 << 10])
        os.fdatasync(file)
        times.append(1000 * (time.time() - before))
        time.sleep(0.01)
    return times


with mp.Pool(12) as pool:
    for pieces_per_sync in [0, 12, 4, 2, 1] * 2:
        paths = [f"{sys.argv[1]}/drain-{number}" for number in range(12)]
        written = [pool.apply_async(large, (path, pieces_per_sync)) for path in paths[:4]]
        times = sorted(sum(pool.map(small, paths[4:], 1), []))
        rate = sum(it.get() for it in written) / SECONDS / 1e6
        p50, p90, p99 = (times[int(len(times) * q)] for q in (0.5, 0.9, 0.99))
        print(f"{pieces_per_sync:2} MiB a sync: {rate:4.0f} MB/s; small syncs {p50:.1f} {p90:.1f} {p99:.1f} ms")
        for path in paths:
            os.unlink(path)
        time.sleep(0.3)
