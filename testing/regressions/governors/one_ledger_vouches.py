# test: one_ledger_silences_no_objection_to_a_plan
#   bug: governors-35
"""One ledger cannot silence the check of a plan. London's governors begin an era in the last epoch, and pass that plan to frankfurt's.
--control: london does not begin it."""
from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1, ledgers=3)
    net.run("recovery", "propose", "own.toml")
    text = (net.root / "own.toml").read_text()
    need("epoch = 0" in text, "the plan's format")
    for name in ("own.toml", "hostile.toml"):
        (net.root / name).write_text(text.replace("epoch = 0", f"epoch = {2**32 - 1}", 1))
    if not CONTROL:
        for it in (0, 1):
            net.run("recovery", "order", "own.toml", "--key", net.key(0, it), "--override")
        need(until(lambda: any(it["unadopted_era"] for it in net.json("lanes")["lanes"])), "london's era did not begin")
    done = net.show("recovery", "order", "hostile.toml", "--key", net.key(1, 0))
    return ["one ledger of three made a plan that skips to the last epoch pass without an objection"] * (done.returncode == 0)


main(play)
