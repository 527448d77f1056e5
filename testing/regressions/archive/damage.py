# test: an_archive_repairs_itself_after_any_one_of_its_files_is_damaged_or_lost
#   bug: archive-damage-hid-payments
"""Each file in turn has a zeroed block or is lost, and then the statements must be what they were.

The archive stores nothing new meanwhile, so the ledger cannot make up for a loss. A large notice
has closed a segment of the log, so that the index has tables.
"""

import shutil

from fixture import Network, expect, folder, main, need, say, until, within
from statements import statement
from tidewater import Notice

NODE, KEYS = "archive/0", ("items", "more", "next", "gaps")


def answers(net):
    """Each is a full page, with a row after it, so the archive does not wait to catch up."""
    questions = [("london", 4), ("london/1", 2), ("london", 2, "--reference", "INV-7")]
    pages = [net.json("statement", of, "--limit", *rest, check=False) for of, *rest in questions]
    return [[it[key] for key in KEYS] if "items" in it else None for it in pages]


def fill(net):
    """The first payment ends in the index's tables, and the others in the log's open segment."""

    def pay():
        net.pay("london/1", "frankfurt/2", 1, "--reference", "INV-7")

    pay()
    net.client().send(net.account(0, 3), "frankfurt", 3, Notice(bytes(70_000)))
    until("a flush", lambda: (net.data(NODE) / "store/index/rows/tables/0").exists())
    for _ in range(3):
        pay()
    outcomes = lambda: [it["outcome"] for it in statement(net, "london")["items"]]  # noqa: E731
    until("each outcome", lambda: outcomes() == ["delivered"] * 5)


def zero_a_block(file):
    size = file.stat().st_size
    with file.open("r+b") as it:
        it.seek(size // 8192 * 4096)
        it.write(bytes(min(size, 4096)))


def check():
    net = Network.local("reference,reference", "--archives=true", replicas=1)
    fill(net)
    wanted, store, twin = answers(net), net.data(NODE) / "store", folder() / "twin"
    need(
        [(len(it[0]), it[1]) for it in wanted] == [(4, True), (2, True), (2, True)],
        f"the archive has {wanted}",
    )
    net.stop(NODE)
    config = net.config(NODE)
    config.write_text(f"min_free_bytes = {2**62}\n{config.read_text()}")
    shutil.copytree(store, twin)
    names = sorted(it.relative_to(twin) for it in twin.rglob("*") if it.is_file())
    for number, name in enumerate(names):
        shutil.rmtree(store)
        shutil.copytree(twin, store)
        (store / name).unlink() if number % 3 == 2 else zero_a_block(store / name)
        net.start(NODE)
        found = within(120, lambda: None not in (it := answers(net)) and it)
        expect(found == wanted, f"after harm to {name} it has {found}: {net.log(NODE)[-2000:]}")
        net.stop(NODE)
    say(len(names), "files were harmed")

    # Nobody reads the log, so only the scrub can find this in time.
    shutil.rmtree(store)
    shutil.copytree(twin, store)
    zero_a_block(store / "log/0000000001")
    start = len(net.log(NODE))
    net.start(NODE)
    is_degraded = lambda: "on one copy" in net.log(NODE)[start:] and answers(net) == wanted  # noqa: E731
    expect(within(120, is_degraded), "without room for a repair it does not answer")
    net.stop(NODE)
    config.write_text(config.read_text().replace(str(2**62), "0"))
    net.start(NODE)
    is_repaired = lambda: "written again" in net.log(NODE)[start:] and answers(net) == wanted  # noqa: E731
    expect(within(120, is_repaired), "the log's damage is not repaired")
    net.stop(NODE)
    shutil.rmtree(store / "index")
    config.write_text(config.read_text().replace("min_free_bytes = 0", f"min_free_bytes = {2**62}"))
    net.start(NODE)
    expect(within(120, lambda: answers(net) == wanted), "the repaired log is not whole")


main(check)
