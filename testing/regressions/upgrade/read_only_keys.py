# test: an_upgrade_is_refused_beside_a_read_only_folder_of_keys
#   needs: mounts
#   bug: read-only-keys-passed-the-upgrade
"""The saved network of 2fe935e7 has its keys on a read-only mount."""

from fixture import Network, Server, at_exit, execute, expect, main
from saved_network import unpack


def check():
    net = Network()
    unpack(net, Server(), "quiet")
    keys = net.host / "keys"
    execute("mount", "--bind", "-o", "ro", keys, keys)
    at_exit(lambda: execute("umount", keys))
    done = net.run("upgrade", "--check", check=False)
    expect(done.code != 0 and "Make that folder writable" in done.text, f"it passes: {done.text}")


main(check, mounts=True)
