# test: every_answer::is_told_on_a_healthy_network_and_none_is_left_unasked
#   arguments: healthy
# test: every_answer::is_true_with_stale_replicas
#   arguments: stale
# test: every_answer::is_true_with_lying_replicas
#   arguments: lying
# test: every_answer::is_true_while_the_source_is_down
#   arguments: source-down
# test: every_answer::is_true_while_the_destination_is_down
#   arguments: destination-down
# test: every_answer::is_true_during_a_backfill
#   arguments: backfill
# test: every_answer::is_true_after_pruning
#   arguments: pruned
# test: every_answer::is_true_across_a_join
#   arguments: join
# test: every_answer::is_true_across_a_revision_of_keys
#   arguments: revised
# test: every_answer::is_true_without_archives_while_the_source_is_down
#   arguments: source-down --no-archives
# test: every_answer::is_true_without_archives_while_the_destination_is_down
#   arguments: destination-down --no-archives
# test: every_answer::is_true_without_archives_after_pruning
#   arguments: pruned --no-archives
"""Every HTTP route and every reading command gives a true answer or cannot tell, and none goes back on an earlier one.

The argument names a case. A network that has its quorums must also tell: see oracle.py.
Each ledger has an archive, on which answers fall back. The cases in which they must do so also run without.
"""

import itertools
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from oracle import NAMES, Oracle, failed, until, verdict

from lib import Net, Order, Send, Transfer, common, http, monitor, tagged
from tidewater.encoding import encode

HAS_ARCHIVES = "--no-archives" not in sys.argv


class SlowLink(common.Cut):
    delay_s = 0

    def _pipe(self, source, sink):
        link = self

        class Slow:
            def recv(self, size):
                data = source.recv(size)
                time.sleep(link.delay_s)
                return data

        super()._pipe(Slow(), sink)


def start(topology=""):
    net.start_from(f"accounts = 80\n{topology}", archives=HAS_ARCHIVES)


def restart_with(change):
    net.down()
    changed = change()
    net.start()
    return changed


def all_ready():
    is_ready = lambda: all(monitor(net, f"ledger/{ledger}/{it}", "/readyz") for ledger in (0, 1) for it in range(4))
    until(is_ready) or failed("a replica is not ready")


def paid(*fates):
    oracle = Oracle(net)
    for fate in fates or ("applied", "refunded", "notice"):
        oracle.pay(fate)
    return oracle


def pause(oracle):
    """Pauses frankfurt/london, with a payment on it. The acknowledgements of the other lane must have arrived."""
    net.run("limits", "pause", "1/0", *net.governors(0))
    oracle.truth[(1, 0), "paused"] = [True]
    oracle.pay("waiting", 1, 0)


def payroll(nonces=itertools.count()):
    """Sends 8,192 small payments. Their bytes are repeated here, because encoding each one takes seconds."""
    account, network = net.account(0, 39), net.genesis.network
    one = encode(account.sign(network, next(nonces), Send((Order(1, b"39", None, Transfer(0, 1)),))))
    body = one[:52] + (8192).to_bytes(4) + one[56:-64] * 8192
    signed = body + account.key.sign(b"\0" + tagged("tidewater/transaction/2", network, body))
    is_final = lambda: http(f"{net.url}/v1/transactions", {"transaction": signed.hex()})[0] in (200, 410)
    until(is_final) or failed("a payroll was not taken")


def fill(is_done):
    """Sends other people's payments, since a ledger takes a snapshot, and prunes, only after some work."""
    for ledger in (0, 1):
        net.run("limits", "budget", f"0/{ledger}", "--bytes-per-s", 100_000_000, "--fuel-per-s", 8_000_000, *net.governors(ledger))
    for _ in range(12):
        for _ in range(7):
            payroll()
        net.run("send", "notice", "--from", "0/8", "--to", "1/8", "--text", "last", "--wait")
        if until(is_done, 4):
            return
    failed("the other payments had no effect")


def healthy():
    start()
    oracle = paid()
    oracle.ask("on a healthy network", must_tell=True)
    pause(oracle)
    oracle.ask("with a paused lane", must_tell=True)
    unasked = oracle.unasked()
    unasked and verdict(False, f"oracle.py does not ask {sorted(unasked)}")


def stale():
    start()
    links = restart_with(lambda: [common.Cut(net, ledger, 0) for ledger in (0, 1)])
    all_ready()
    oracle = Oracle(net)
    for link in links:
        link.cut()
    for fate in ("applied", "refunded", "notice"):
        oracle.pay(fate)
    oracle.ask("beside stale replicas", must_tell=True)
    pause(oracle)
    oracle.ask("beside stale replicas, with a paused lane", must_tell=True)
    net.run("nodes", "stop", "ledger/0..1/1..2")
    oracle.ask("with one stale replica and one current one")


def lying():
    start()
    net.run("nodes", "stop", "ledger/0..1/0")
    for ledger in (0, 1):
        flags = ["--config", net.host / f"ledger-{ledger}-0.toml", "--behaviour", "lie", "--conspiracy", "none", "--tally", f"tally-{ledger}"]
        net.children.append(subprocess.Popen([os.environ["TIDEWATER_HARNESS"], "attack", "replica", *flags], cwd=net.root, stderr=subprocess.DEVNULL))
    oracle = paid()
    oracle.ask("beside lying replicas", must_tell=True)
    pause(oracle)
    oracle.ask("beside lying replicas, with a paused lane", must_tell=True)
    net.run("nodes", "stop", "ledger/0..1/1")
    oracle.ask("with a liar in every quorum")
    all(it.poll() is None for it in net.children[-2:]) or failed("a liar has ended")


def down(ledger):
    start()
    oracle = paid()
    oracle.ask("before", must_tell=True)
    net.run("nodes", "stop", f"ledger/{ledger}/0..3")
    oracle.ask(f"while {NAMES[ledger]} is down")
    net.run("nodes", "start", f"ledger/{ledger}/0..3")
    oracle.ask("after its restart", must_tell=True)


def pruned():
    start("[parameters]\nsnapshot_ms = 500\n")
    oracle = paid()
    oracle.ask("before", must_tell=True)
    oracle.may_be_pruned = True
    last = oracle.payments[-1]
    receipt = f"/v1/messages/{last['message']}/receipt?any_bytes=true"
    applied_at = net.get(receipt)[1]["height"]
    restart_with(lambda: [it.write_text(it.read_text() + "keep_bytes = 0\nretention_s = 1\n") for it in net.host.glob("ledger-*.toml")])

    def has_destination_pruned():
        if not HAS_ARCHIVES:
            return net.get(receipt)[0] == 410
        return any(it["ledger"] == 1 and it["height"] > applied_at for it in net.json("health", check=False).get("reach", []))

    fill(lambda: net.get(f"/v1/transactions/{last['transaction']}")[0] == 410 and has_destination_pruned())
    oracle.ask("after pruning")
    oracle.pay("applied")
    oracle.ask("after pruning and another payment")


def is_backfilling(ledger):
    return any(it["backfilling"] for it in net.get("/v1/health")[1].get("conditions", []) if it["name"] == f"ledger/{ledger}/0")


def backfill():
    # The ledgers first prune their oldest blocks, so that an empty disk needs a state sync.
    start("keep_bytes = 0\nretention_s = 1\n[parameters]\nsnapshot_ms = 500\n")
    fill(lambda: all(net.has_pruned(ledger) for ledger in (0, 1)))

    def keep_history():
        for config in net.host.glob("ledger-*.toml"):
            config.write_text(re.sub(r"(?m)^(keep_bytes|retention_s).*\n", "", config.read_text()))
        return [SlowLink(net, ledger, 0) for ledger in (0, 1)]

    links = restart_with(keep_history)
    oracle = paid()
    snapshots = lambda ledger: {it.name for it in (net.host / f"data/ledger-{ledger}-1/store").glob("snapshot-*") if re.fullmatch(r"snapshot[-0-9]*", it.name)}
    before = [snapshots(ledger) for ledger in (0, 1)]
    fill(lambda: all(snapshots(ledger) - before[ledger] for ledger in (0, 1)))

    def wipe(ledger, link):
        net.run("nodes", "stop", f"ledger/{ledger}/0")
        shutil.rmtree(net.host / f"data/ledger-{ledger}-0")
        link.delay_s = 0.02
        net.spawn("nodes", "start", f"ledger/{ledger}/0", name="start")
        log, end = net.host / f"logs/ledger-{ledger}-0.log", time.time() + 120
        while "restored from the peers' snapshot" not in log.read_text():
            time.time() < end or failed("no state sync")
            time.sleep(0.01)
        link.delay_s = 0.1  # The replica has the snapshot, and fetches the blocks of the payments slowly.

    list(ThreadPoolExecutor(2).map(wipe, (0, 1), links))
    for _ in range(4):
        oracle.ask(f"after a state sync (backfilling: {[is_backfilling(it) for it in (0, 1)]})", must_tell=True)
    for link in links:
        link.delay_s = 0
    all_ready()
    net.run("nodes", "stop", "ledger/0..1/1")
    oracle.ask("with a backfilled replica in every quorum", must_tell=True)


def join():
    start()
    oracle = paid("applied", "refunded")
    net.run("ledger", "candidate", "madrid", "--accounts", "10")
    oracle.truth |= {"ledgers": [2, 3], "epoch": [0, 1]}
    oracle.add_lanes((0, 2), (2, 0), (1, 2), (2, 1))
    for lane in ((0, 2), (2, 0), (1, 2), (2, 1)):
        oracle.truth[lane, "paused"] = [True, False]
    net.change("--add-ledger", "madrid.ledger")
    oracle.ask("during a join")
    net.settled() or failed("the join did not settle")
    oracle.ledgers = 3
    oracle.truth |= {"ledgers": [3], "epoch": [1]}
    for lane, owner in (("0/2", 2), ("2/0", 0)):
        net.run("limits", "set", lane, "--asset", "GBP", "--cap", "1000", *net.governors(owner))
        net.run("limits", "resume", lane, *net.governors(owner))
    oracle.truth |= {((0, 2), "paused"): [False], ((2, 0), "paused"): [False], (2, 2, "balance"): [0]}
    until(lambda: net.json("limits", "show", "0")["lanes"][-1]["assets"][2]["reverse_room"] != "0.00") or failed("no room")
    oracle.pay("applied", 0, 2)
    oracle.ask("after a join", must_tell=True)
    net.run("nodes", "stop", "ledger/2/0..3")
    oracle.ask("while the newcomer is down")


def revised():
    start()
    oracle = paid()
    for ledger in (0, 1):
        file, keys = f"{ledger}.revision", [net.host / f"keys/ledger-{ledger}-{it}.identity.key.next" for it in range(4)]
        changes = [f"{it}={net.json('keys', 'new', key)['public_key']}" for it, key in enumerate(keys)]
        net.run("keys", "propose", file, "--ledger", ledger, "--replica", *changes)
        net.run("keys", "sign", file, *net.governors(ledger))
    oracle.truth["epoch"] = [0, 1]
    net.change("--revision", "0.revision", "1.revision")
    oracle.ask("during a revision")
    for ledger in (0, 1):
        net.run("keys", "submit", f"{ledger}.revision")
    oracle.pay("applied")
    oracle.ask("after a revision", must_tell=True)


CASES = {it.__name__: it for it in (healthy, stale, lying, pruned, backfill, join, revised)}
CASES |= {"source-down": lambda: down(0), "destination-down": lambda: down(1)}

with Net() as net:
    CASES[sys.argv[1]]()
    verdict(True, "every answer was true, or could not tell")
