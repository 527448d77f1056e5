# test: a_ledger_on_four_hosts_goes_on_under_load_when_one_is_lost
#   arguments: host
# test: a_mirrored_ledger_goes_on_under_load_when_its_data_volume_is_lost
#   arguments: volume
"""london has two failure domains, and loses one while accounts pay in both directions.

Nobody restores, vouches or orders anything. Each confirmed payment must arrive exactly once.

host: its four replicas are on four hosts. One host is killed, and comes back with no data.
volume: they are on one host, with mirrors. All four are killed, and lose their data folders.
"""

import shlex
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from fixture import Network, expect, main, stop, until, within
from tidewater import Transfer

HOST = "[[host]]\nname = '{0}'\naddress = '127.0.0.{1}'\nmetrics = '127.0.0.{1}'\nnodes = {2}\n"
PAYERS = [(ledger, account) for ledger in (0, 1) for account in (10, 11)]


def create(net, hosts, more):
    topology = "accounts = 80\nopen = true\nparameters.checkpoint_ms = 200\n"
    topology += "ledger.1.single_copy = true\n"
    topology += HOST.format("local", 1, ["ledger/1/0", "validator/0..3", "relayer/0"])
    for number, (name, nodes) in enumerate(hosts.items(), start=2):
        topology += HOST.format(name, number, [nodes]) + more
    (net.root / "topology.toml").write_text(topology)
    return net.run("init", "topology.toml").stdout


def run_host(net, name):
    return net.spawn("up", "--host", name, "--http", "127.0.0.1:0", name=name)


def pay_until(net, stopping, confirmed, payer):
    ledger, number = payer
    with net.client(patience_s=300, deadline_s=None) as client:
        while not stopping.is_set():
            client.send(net.account(ledger, number), 1 - ledger, number + 10, Transfer(0, 100))
            confirmed[payer] += 1


def check():
    net, stopping, confirmed = Network(), Event(), dict.fromkeys(PAYERS, 0)
    if sys.argv[1] == "host":
        hosts = {f"h{it}": f"ledger/0/{it}" for it in range(4)}
        create(net, hosts, "")
    else:
        hosts = {"h0": "ledger/0/0..3"}
        said = create(net, hosts, f"mirrors = '{net.root}/second'\n")
        for folder in said.partition("mkdir -p ")[2].splitlines()[0].split():
            (net.root / folder).mkdir(parents=True)
    processes = {name: run_host(net, name) for name in hosts}
    net.up("--host", "local")
    lost = net.dir / "hosts/h0"

    def margin():
        return net.json("health", check=False).get("ledgers", [{}])[0].get("margin")

    def goes_on():
        before = dict(confirmed)
        return within(180, lambda: all(confirmed[it] >= before[it] + 10 for it in PAYERS))

    until("london is ready", lambda: margin() == 1)
    until("the stores are sealed", lambda: all(map(is_sealed, lost.glob("data/*"))))
    advice = (net.root / "h0.out").read_text() + (net.root / "h0.err").read_text()
    for line in advice.partition("try:\n")[2].splitlines()[:2]:
        done = net.run(*shlex.split(line)[1:], check=False)
        expect(done.code == 0, f"`up --host` suggests {line}, which says: {done.text}")
    named = [{"ledger": it, "declared": True} for it in (0, 1) if it == 1 or len(hosts) == 1]
    expect(net.json("health")["on_one_host"] == named, "`health` names other ledgers")
    opening = net.balance("london/10")

    with ThreadPoolExecutor(len(PAYERS)) as pool:
        payers = [pool.submit(pay_until, net, stopping, confirmed, it) for it in PAYERS]
        try:
            expect(goes_on(), "no payment is confirmed")
            net.run("nodes", "stop", hosts["h0"], "--host", "h0")
            stop(processes["h0"])
            shutil.rmtree(lost / "data")
            if len(hosts) > 1:
                expect(goes_on(), "london stands while one host is down")
            run_host(net, "h0")
            expect(within(180, lambda: margin() == 1), "the lost replicas do not return")
            expect(goes_on(), "london does not go on")
        finally:
            stopping.set()
    for it in payers:
        it.result()

    def is_exact():
        return all(
            net.balance(f"{ledger}/{number}") == opening - count
            and net.balance(f"{1 - ledger}/{number + 10}") == opening + count
            for (ledger, number), count in confirmed.items()
        )

    expect(within(120, is_exact), f"the balances differ from the confirmed payments: {confirmed}")
    expect(net.json("evidence", "list")["evidence"] == [], "the ledger has forked")


def is_sealed(data):
    return (data / "store/seal").exists()


main(check)
