# test: a_recovery_that_is_no_restore_makes_no_id_too_old
#   bug: clients-83
"""london has a recovery that is no restore, and has pruned nothing. An id that it has not seen is then "too old to know: the ledger has pruned its records".

--control: there is no recovery."""

from ops import CONTROL, main, need, until


def play(net):
    net.start("--recovery-delay", 1)
    if not CONTROL:
        net.run("recovery", "propose", "plan.toml"), net.order("plan.toml", 0)
        has_begun = lambda: any(it["unadopted_era"] for it in net.json("health", check=False).get("lanes", []))
        need(until(has_begun), "the new era")
    said = lambda: net.show("status", f"london/{'ab' * 32}").stderr
    found = need(until(lambda: (it := said()) and ("too old" in it or "not final yet" in it) and it), "`status`")
    return ["a ledger that has lost and pruned nothing says too old to know"] * ("too old" in found)


main(play)
