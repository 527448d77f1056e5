# test: an_old_backup_is_refused_and_a_cold_one_goes_on_by_its_operators_word
"""london loses every data folder under load. Its old backup is refused, whatever the operator says.
The backup from after it had stopped goes on by the operator's word, with exact balances.
It has lost nothing, so an id that it has never seen is not too old to know."""

import shutil

from fixture import Network, expect, main, until
from traffic import Traffic, await_advice, health

REPLICAS = [f"ledger/0/{it}" for it in range(4)]


def restore(net, backup):
    net.stop("ledger/0/0..3")
    for replica in REPLICAS:
        shutil.rmtree(net.data(replica))
    net.run("restore", backup, "--ledger", "london")
    net.start("ledger/0/0..3")


def check():
    net = Network.local("reference,reference")
    traffic = Traffic(net)
    with traffic.flowing():
        net.run("backup", "old", "--ledger", "london")
    with traffic.flowing():
        net.stop("ledger/0/0..3")
    net.run("backup", "cold", "--ledger", "london", check=False)

    restore(net, "old")
    await_advice(net, "Ledger london was restored from an old backup, or wiped")
    refused = net.run("vouch", "--ledger", "london", check=False)
    expect(refused.code == 1, f"a false word was taken: {refused.text}")
    until("the log", lambda: "no running replica has" in net.log(REPLICAS[0]))
    for advice in health(net), refused.text, net.log(REPLICAS[0]):
        is_helpful = "a newer copy" in advice and "tidewater ledger succeed" in advice
        expect(is_helpful, f"this does not say what to do: {advice[-2000:]}")

    restore(net, "cold")
    await_advice(net, "tidewater vouch --ledger london")
    until("the word", lambda: net.run("vouch", "--ledger", "london", check=False).code == 0)
    net.await_ready()
    with traffic.flowing():
        again = net.run("vouch", "--ledger", "london", check=False)
        expect("it needs no word" in again.text, f"a running ledger says: {again.text}")
    ask = ("status", f"london/{'ab' * 32}")
    until("an answer", lambda: "not final yet" in net.run(*ask, check=False).text)
    traffic.expect_exact_balances()
    expect(net.json("evidence", "list")["evidence"] == [], "somebody is accused")


main(check)
