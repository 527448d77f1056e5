# test: heavy::no_damage_to_a_mirrored_store_loses_anything
#   arguments: store --cases 5
# test: heavy::no_damage_to_a_mirror_loses_anything
#   arguments: mirror --cases 5
# test: heavy::a_damaged_backup_is_refused_or_restores_everything
#   arguments: backup --cases 3
# test: heavy::restore_gives_a_lone_store_its_lost_oldest_file
#   arguments: lone --only delete:archive
#   bug: sweep-2
"""A seeded sweep that deletes, truncates, zeroes and flips each kind of file of a store.

london has one replica, and has pruned enough to have archives. Each case damages one file of:

    store   its store, which has a mirror
    mirror  that mirror
    backup  one of two equal backups, after which the store is lost
    lone    its store, which has no mirror, but an older backup with that very file

The ledger must then serve every message, receipt and proof that it served before, and a new
backup must pass its verification. Unless the store is rebuilt, it must also have every byte.
Without --cases, each of the four faults is tried on each kind of file.
"""

import argparse
import os
import random
import re
import shutil

from common import Net, failed, flip, say, until, verdict

NAME = "ledger/0/0"
LOGS = ["identity", "blocks", "history", "index", "pages", "offsets", "archive"]
FAULTS = ["delete", "truncate", "zero", "flip"]
KINDS = {
    "store": [*LOGS, "snapshot", "certificate", "ages", "seal"],
    "mirror": [*LOGS, "snapshot", "certificate", "ages", "seal"],
    "backup": [*LOGS, "snapshot", "certificate", "backup-manifest"],
    "lone": [*LOGS, "snapshot", "certificate"],
}

parser = argparse.ArgumentParser()
parser.add_argument("place", choices=KINDS)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--cases", type=int)
parser.add_argument("--only", nargs="+", metavar="FAULT:KIND")
args = parser.parse_args()
rng = random.Random(f"{args.seed} {args.place}")


def damage(fault, files):
    file = rng.choice(sorted(it for it in files if it.stat().st_size) or failed("no such file"))
    size = file.stat().st_size
    at = int(rng.random() * size)
    if fault == "delete":
        file.unlink()
    elif fault == "truncate":
        os.truncate(file, at)
    elif fault == "flip":
        flip(file, at)
    else:
        with open(file, "r+b") as it:
            it.write(bytes(min(512, size - it.seek(at - at % 512))))
    say(f"{fault} {file.name}, at byte {at} of {size}")


def start():
    """Starts the replica, and waits until it has read its whole store, and repaired it."""

    def is_settled():
        passes = net.metric(NAME, "storage_scrub_passes_total") or args.place != "lone"
        return passes and net.metric(NAME, "storage_repairing") == 0 and net.is_ready(NAME)

    net.run("nodes", "start", NAME, check=False)
    until(is_settled, 180) or verdict(False, f"london stays down: {net.log(NAME)[-500:]}")


def is_sealed():
    return all((it / "seal").exists() for it in (store, mirror) if it.exists())


def is_served(path):
    return until(lambda: (it := net.get(path)[0]) not in (0, 503, 504) and it, 60) == 200


def back_up(name):
    shutil.rmtree(net.root / name, ignore_errors=True)
    done = net.run("backup", name, "--ledger", "london", check=False)
    done.returncode == 0 or verdict(False, f"`backup` fails: {done.stderr}")
    return next((net.root / name).rglob("identity-0")).parent


def restore(*folders):
    return net.run("restore", *folders, "--ledger", "london", check=False)


def logs(folder):
    return {it.name: it.read_bytes() for kind in LOGS for it in folder.glob(f"{kind}-*[0-9]")}


def pay_both_ways():
    """Returns the paths of the payments' receipts and proofs."""
    ends = ("london/8", "frankfurt/8")
    ids = [net.pay(*it, 1, "--wait")["message"] for it in (ends, ends[::-1])]
    return [f"/v1/messages/{it}{part}" for it in ids for part in ("", "/receipt", "/proof")]


def fill():
    """Makes every kind of file, then stops the pruning. Returns the paths that are served."""
    paths = []
    for _ in range(40):
        paths += pay_both_ways()
        if all(any(store.glob(f"{it}-*[0-9]")) for it in [*LOGS, "certificate"]):
            break
        net.notices(0, 8)
    net.run("nodes", "stop", NAME)
    net.set(NAME, "retention_s", 86_400), net.set(NAME, "keep_bytes", 2_000_000_000)
    if args.place in ("store", "mirror"):
        mirror.mkdir(), net.set(NAME, "mirror", mirror)
    start()
    paths += pay_both_ways()
    sent = int(re.findall(r"messages/0/1/(\d+)", " ".join(paths))[-1])
    paths += [f"/v1/lanes/0/1/messages?limit=1&after={it}" for it in range(0, sent, 64)]
    return [it for it in paths if is_served(it)]


with Net() as net:
    net.init("retention_s = 1\nkeep_bytes = 2_000_000_000", replicas=1)
    net.set(NAME, "keep_bytes", 20_000_000)
    store, mirror = net.data(NAME) / "store", net.root / "mirror"
    net.up()
    served = fill()
    len(served) > 10 or failed(f"only {served} are served")
    cases = [(fault, kind) for kind in KINDS[args.place] for fault in FAULTS]
    rng.shuffle(cases)
    cases = [it.split(":") for it in args.only] if args.only else cases[: args.cases]

    skipped = []
    for fault, kind in cases:
        if args.place == "lone":
            whole = back_up("whole")
            served += pay_both_ways()
        until(is_sealed) or failed("no seals")
        net.run("nodes", "stop", NAME)
        kept = logs(store)
        if args.place == "backup":
            kept = logs(back_up("whole"))
            shutil.rmtree(damaged := net.root / "damaged", ignore_errors=True)
            shutil.copytree(net.root / "whole", damaged)
            damage(fault, damaged.rglob(f"{kind}*"))
            shutil.rmtree(store)
            if restore("damaged").returncode and (done := restore("damaged", "whole")).returncode:
                say("refused beside a whole one:", done.stderr.strip()[-200:])
                restore("whole").returncode == 0 or verdict(False, "the whole backup is refused")
        elif args.place == "lone":
            files = [store / it.name for it in whole.glob(f"{kind}*") if (store / it.name).exists()]
            files = [it for it in files if it.read_bytes() == (whole / it.name).read_bytes()]
            damage(fault, files) if files else skipped.append(f"{fault}:{kind}")
            (done := restore("whole")).returncode == 0 or verdict(False, done.stderr)
        else:
            # A stop may cut the last write short, so only what both copies have must stay.
            kept = {
                name: min(it, kept.get(name, b""), key=len) for name, it in logs(mirror).items()
            }
            damage(fault, (store if args.place == "store" else mirror).glob(f"{kind}*"))
        start()

        lost = [it for it in served if not is_served(it)]
        if args.place == "lone":
            lost += ["archive"] * (not any(store.glob("archive-*")))
        for folder in [] if args.place == "lone" else filter(os.path.exists, (store, mirror)):
            now = logs(folder)
            lost += [name for name, it in kept.items() if not now.get(name, b"").startswith(it)]
        lost and verdict(False, f"{fault} of {kind} has lost {len(lost)} things: {lost[:5]}")
    back_up("whole")
    skipped and say("the backup had no such file:", skipped)
    count = len(cases) - len(skipped)
    verdict(True, f"{count} cases, after each of which {len(served)} requests were answered")
