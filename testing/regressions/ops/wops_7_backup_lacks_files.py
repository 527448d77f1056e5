# test: heavy::a_backup_that_lacks_part_of_its_archive_stops_a_restore
#   bug: wops-7
# test: heavy::a_restore_says_that_it_cannot_tell_whether_an_unlisted_backup_is_whole
#   arguments: --first-version
#   bug: wops-7
"""A backup has lost part of a lane's archive of proofs in a transfer.

--first-version: its manifest is an earlier release's, which lists no files. `restore` must say so.
--control: it has lost nothing.
"""

import os
import shutil
import sys

from common import CONTROL, FORGETFUL, empty_file_list, main, need


def flip_last_bit(file):
    contents = bytearray(file.read_bytes())
    contents[-1] ^= 1
    file.write_bytes(contents)


def remove_with_manifest(file):
    file.unlink()
    (file.parents[1] / "backup-manifest").unlink()


UNLISTED = "nobody can tell whether it has lost its oldest"
DAMAGE = {
    "is missing": os.remove,
    "is cut short": lambda it: os.truncate(it, it.stat().st_size // 2),
    "has a damaged end": flip_last_bit,
    "is missing with the manifest": remove_with_manifest,
}


def play(net):
    shape = FORGETFUL | {"top": "retention_s = 1\nkeep_bytes = 4_000_000"}
    net.start(replicas=(1, 1), **shape)
    for _ in range(3):
        net.pay("london/1", "frankfurt/1", 500, "--wait")
    store = net.data(1, 0) / "store"
    net.prune(1, 0, lambda: any(store.glob("archive-*[0-9]")))
    net.run("backup", "whole", "--ledger", "frankfurt")
    net.down()
    if "--first-version" in sys.argv:
        manifest = net.root / "whole/ledger-1/backup-manifest"
        contents = manifest.read_bytes()
        empty_file_list(manifest.parent / "store")
        # The list begins with its length, and that of its first name.
        first_name = min(it.name for it in manifest.parent.glob("store/*[0-9]")).encode()
        manifest.write_bytes(b"\0\1" + contents[2 : contents.index(first_name) - 8])

    def restore(*folders):
        shutil.rmtree(net.data(1, 0))
        return net.show("restore", *folders, "--ledger", "frankfurt")

    bugs = []
    for how, damage in DAMAGE.items():
        shutil.rmtree(net.root / "part", ignore_errors=True)
        part = shutil.copytree(net.root / "whole", net.root / "part")
        file = min(part.glob("ledger-1/store/archive-*"))
        whole, restored = file.read_bytes(), store / file.name
        CONTROL or damage(file)
        done, is_unlisted = restore("part"), "--first-version" in sys.argv and how == "is missing"
        is_whole = restored.exists() and restored.read_bytes() == whole
        if done.returncode == 0 and not is_whole and not (is_unlisted and UNLISTED in done.text):
            bugs.append(f"`restore` accepts a backup whose archive {how}")
    need(restore("part", "whole").returncode == 0, "the restore of the whole backup")
    return bugs + ["`restore` prefers a part to the whole"] * (not restored.exists())


main(play)
