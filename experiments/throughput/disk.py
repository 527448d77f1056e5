"""What four writers get from the disk under the current folder, each syncing 8 MiB at a time."""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

WRITERS, WRITE, TOTAL = 4, 8 << 20, 400 << 20
aligned = mmap.mmap(-1, WRITE)
aligned.write(os.urandom(WRITE))


def write(way, name):
    file = os.open(name, os.O_CREAT | os.O_EXCL | os.O_WRONLY | (os.O_DIRECT if way == "direct" else 0))
    for offset in range(0, TOTAL, WRITE):
        os.pwrite(file, aligned, offset)
        os.fdatasync(file)
        if way == "forgotten":
            os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    os.close(file)


for way in ["cached", "direct", "forgotten"]:
    names = [f"disk-test-{number}" for number in range(WRITERS)]
    began, kernel = time.time(), os.times().system
    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(write, [way] * WRITERS, names))
    rate = WRITERS * TOTAL / (time.time() - began) / 1e6
    print(f"{way}: {rate:.0f} MB/s, {os.times().system - kernel:.1f} s in the kernel")
    for name in names:
        os.remove(name)
    time.sleep(4)  # So that the next way does not inherit this one's memory.
