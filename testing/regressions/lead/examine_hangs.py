# test: examine_ends_if_its_ledger_stops_while_it_reads
#   bug: examine-hangs
"""`recovery examine` must end if its ledger stops while its blocks are read over a slow link."""

from common import Link, main, need, until


def play(net):
    net.start()
    net.pay("london/1", "frankfurt/1", 1, "--wait")
    net.run("backup", "monday")
    (net.root / "large").write_bytes(b"x" * 500_000)
    for _ in range(8):
        flags = "--from", "london/1", "--to", "frankfurt/1", "--file", "large", "--wait"
        net.run("send", "notice", *flags)
    # Only the blocks with messages that their source does not know are read.
    net.lose_and_restore(0, "monday")
    net.order(0, "plan.toml")
    link = Link(net, "governor", rate=50_000)
    command = net.spawn("recovery", "examine", "frankfurt", "--dir", link.dir, name="examine")
    until(lambda: link.received > 600_000 or command.poll() is not None, 90)
    need(command.poll() is None, f"the command ended after {link.received} bytes")
    link.is_cut = True
    has_ended = until(lambda: command.poll() is not None, 90)
    return ["`recovery examine` still runs 90 s after its ledger was cut off"] * (not has_ended)


main(play)
