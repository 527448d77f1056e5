# test: a_claim_that_was_paid_or_dismissed_is_not_called_suspended
#   bug: clients-61
"""clients-61: `status` no longer says `suspended` once the governors have paid or dismissed the claim."""

from common import SMALL, Net, http, until, verdict

with Net() as net:
    assert net.up(*SMALL)
    net.run("send", "transfer", "--from", "frankfurt/5", "--to", "london/5", "--amount", "1000", "--wait")
    net.run("limits", "set", "frankfurt/london", "--cap", "0", *net.governors(0))
    sent = [net.json("send", "transfer", "--from", "london/1", "--to", "frankfurt/nobody", "--amount", it)["message"] for it in (1, 2, 3)]
    stages = lambda: [net.json("status", it, check=False).get("stage", "unknown") for it in sent]
    assert until(lambda: stages() == ["suspended"] * 3)
    net.run("limits", "pay-out", "frankfurt/london", "--claim", 0, *net.governors(0))
    net.run("limits", "dismiss", "frankfurt/london", "--claim", 2, *net.governors(0))
    true = ["resolved", "suspended", "resolved"]
    over_http = lambda: [http(f"{net.url}/v1/messages/{it}")[1].get("stage", "unknown") for it in sent]
    told = [until(lambda: "unknown" not in (it := ask()) and it, 60) for ask in (stages, over_http)]
    verdict(told == [true, true], f"a claim that was paid, an open one and a dismissed one are told as {told}")
