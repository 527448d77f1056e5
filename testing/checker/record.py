"""The record: a folder in which each actor appends what it sent, heard or did, with the machine's monotonic time."""

import marshal
import os
import time


class Recorder:
    def __init__(self, folder, actor):
        self.file = open(folder / "record" / f"{actor}-{os.getpid()}.events", "ab", buffering=0)

    def __call__(self, kind, *fields):
        event = marshal.dumps((time.monotonic(), kind, *fields))
        self.file.write(len(event).to_bytes(4, "big") + event)


def events(folder):
    for path in sorted((folder / "record").glob("*.events")):
        with open(path, "rb") as file:
            # An actor that was killed may have left half an event.
            while (size := int.from_bytes(file.read(4), "big")) and len(event := file.read(size)) == size:
                yield marshal.loads(event)
