# test: an_archive_starts_and_answers_on_a_disk_that_something_else_has_filled
#   needs: mounts
#   bug: an-archives-repair-needed-room
"""Its start must take no room. `--control` leaves 64 MiB, which is also below `min_free_bytes`."""

import os
import shutil

from fixture import CONTROL, Network, at_exit, execute, expect, main, until, within
from statements import statement
from tidewater import Notice

NODE = "archive/0"


def check():
    net = Network.init((1, 1), nodes=[NODE])
    (disk := net.data(NODE)).mkdir(parents=True, exist_ok=True)
    execute("mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "none", disk)
    at_exit(lambda: execute("umount", "-l", disk))
    net.up()
    net.await_ready()
    net.client().send(net.account(0, 3), "frankfurt", 3, Notice(os.urandom(30_000)))
    net.pay("london/1", "frankfurt/2", 5, "--wait")
    is_listed = lambda: "delivered" in str(statement(net, "london/1")["items"])  # noqa: E731
    until("the row", is_listed)
    size = shutil.disk_usage(disk).used + (64 << 20 if CONTROL else 0)
    execute("mount", "-o", f"remount,size={size}", disk)
    until("it to answer on the full disk", is_listed)
    net.stop(NODE)
    net.run("nodes", "start", NODE, check=False)
    expect(within(30, is_listed), f"it answers nothing: {net.log(NODE)[-300:]}")


main(check, mounts=True)
