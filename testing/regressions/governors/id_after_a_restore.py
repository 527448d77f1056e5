# test: an_id_never_stands_for_two_messages
#   bug: L2
"""A restore loses a refunded payment, whose number an announcement then takes.

No question about the old id gets the announcement's outcome, and each new id is accepted back.
"""

from ops import http, main, need, until
from tidewater import Client, Key, reported_genesis


def play(net):
    def pay(to, *flags):
        return net.json("send", "transfer", "--from", "london/1", "--to", to, "--amount", 7, *flags)

    def status(name):
        return net.json("status", name, check=False)

    def expect(holds, words):
        bugs.extend([words] * (not holds))

    bugs = []
    net.start()
    net.backup(0, "backup")
    lost = pay("frankfurt/nobody")["message"]
    need(until(lambda: status(lost).get("stage") == "refunded", 60), "the refund")
    # The new lane will be shorter than this.
    beyond = [pay("frankfurt/1", "--wait") for _ in range(12)][-1]["message"]
    net.restore(0, "backup")
    need(until(lambda: "backup" in net.run("health", check=False).stdout, 60), "the restore")
    net.run("recovery", "propose", "plan.toml")
    net.order("plan.toml", 0)
    net.reconcile("plan.toml", 0)
    net.adopt("plan.toml", 1, "london")
    sent = pay("frankfurt/1", "--wait")

    for command in (["status"], ["proof"], ["proof", "--aggregate"]):
        done = net.show(*command, lost)
        expect(done.returncode != 0 and "/0@1" in done.stderr, f"{command} answers for {lost}")
    for route in ("", "/receipt", "/receipt?confirmed=true", "/proof"):
        code, answer = http(f"{net.url}/v1/messages/{lost}{route}")
        is_refused = (code, answer.get("type")) == (409, "/problems/number-reused")
        expect(is_refused, f"{lost}{route} gave {answer}")
    expect(status(f"{lost}@1").get("stage") == "applied", "the announcement has no id")

    for command in (["status"], ["proof"], ["proof", "--aggregate"], ["proof", "--from-source"]):
        said = net.show(*command, beyond).stderr
        expect("the restore has lost it" in said, f"{command} denies {beyond}")
    for route in ("", "/receipt", "/receipt?any_bytes=true", "/proof"):
        code, answer = http(f"{net.url}/v1/messages/{beyond}{route}")
        expect(code == 410, f"{beyond}{route} gave {answer}")

    new = sent["message"]
    expect(new.endswith("@1"), f"the new id {new} has no era")
    expect((status(new).get("message"), status(new).get("stage")) == (new, "applied"), "`status`")
    printed = new.replace("0/1/", "london/frankfurt/")
    expect(printed in net.show("status", sent["transaction"]).stdout, "its transaction's status")
    net.run("proof", printed, "--out", "new.proof")
    expect(f"Message {printed}: delivered" in net.show("verify", "new.proof").stdout, "`verify`")
    expect(not status(new.replace("@1", "@2")).get("stage"), "a future era has a message")

    with Client(net.url, reported_genesis(net.url)) as client:
        expect(str(client.wait(printed).message) == new, "Python's `wait`")
        expect(client.read(printed).era == 1, "Python's `read`")
        paid = client.pay(client.faucet("london", Key.generate()), "frankfurt/1", "1", "EUR")
        expect(paid.id.era == 1 and not client.wait(paid).refused, "Python's `pay`")
        astray = client.pay(client.faucet("frankfurt", Key.generate()), "london/nobody", "1", "EUR")
        expect(not client.wait(client.wait(astray).refund).refused, "a refund's id")
    return bugs


main(play)
