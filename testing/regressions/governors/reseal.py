"""Makes unpacked stores stand for the very folders in which their replicas ran."""

import os
import struct
import subprocess


def reseal(host):
    """An archive keeps no inodes or birth times, so its stores would count as restored copies."""
    for marker in host.glob("keys/*.store-folder"):
        marker.unlink()
    for seal in host.glob("data/*/store/seal"):
        born = subprocess.check_output(["stat", "--format=%.9W", seal], text=True)
        born_ns, before = int("".join(filter(str.isdigit, born))), seal.stat()
        with open(seal, "r+b") as file:
            file.seek(2)  # The stamp follows the version.
            file.write(struct.pack(">QQ", before.st_ino, born_ns or before.st_mtime_ns))
        os.utime(seal, ns=(before.st_atime_ns, before.st_mtime_ns))
