# test: python_reads_an_archived_payment_after_a_change_of_keys
#   arguments: archived
#   bug: python-called-true-proofs-false-after-new-keys
# test: python_follows_a_lane_across_a_change_of_keys
#   arguments: follow
#   bug: python-called-true-proofs-false-after-new-keys
"""What a ledger signed with its earlier keys is not called false, nor passes for current."""

import sys
from concurrent.futures import ThreadPoolExecutor

from fixture import Bug, Network, expect, main, until
from tidewater import Notice, Order, OutcomeProof, TooOld, VerifyError, decode, encode
from tidewater.transaction import Send


def revise_frankfurt(net):
    key = net.json("keys", "new", net.host / "keys/ledger-1-0.identity.key.next")["public_key"]
    net.run("keys", "propose", "1.revision", "--ledger", 1, "--replica", f"0={key}")
    net.govern(1, "keys", "sign", "1.revision")
    net.run("committee", "propose", "next.toml", "--revision", "1.revision")
    keys = sorted(net.host.glob("keys/validator-*.vote.key"))
    net.run("committee", "approve", "next.toml", *(it for key in keys for it in ("--key", key)))
    net.run("keys", "submit", "1.revision")


def await_pruning(net, message):
    """Sends notices both ways, until both ledgers have pruned `message`, which is the first."""

    def send(source, account):
        notices = Send((Order(1 - source, b"39", None, Notice(bytes(16_000))),) * 48)
        with net.client() as client:
            for _ in range(10):
                client.execute(net.account(source, account), notices)

    def has_pruned():
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(send, (0, 0, 1, 1), (38, 39, 38, 39)))
        paths = f"/v1/messages/{message}/receipt?confirmed=true", "/v1/lanes/0/1/messages?limit=1"
        return all(net.get(it)[0] == 410 for it in paths)

    until("the ledgers to prune", has_pruned, 480)


def archived():
    tables = "snapshot_ms = 500\n[parameters.limits]\nbytes_per_s = 64_000_000"
    net = Network.init((1, 1), "retention_s = 1\nkeep_bytes = 0", tables, ["archive/0..1"])
    net.up()
    net.await_ready()
    client = net.client()
    message = client.pay(net.account(0, 1), "frankfurt/2", "12.50", "EUR")
    client.wait(message)
    for ledger in "london", "frankfurt":
        statement = f"/v1/ledgers/{ledger}/statement"
        until("the archive", lambda it=statement: "delivered" in str(net.get(it)))
    revise_frankfurt(net)
    await_pruning(net, message.id)

    # The second client has not heard of the change when it first reads the old signatures.
    client.discover()
    for asker in client, net.client():
        for subject in message, str(message.id):
            try:
                outcome = asker.wait(subject)
                raise Bug(f"`wait` takes a retired key's word for {outcome}")
            except TooOld as error:
                expect("retired" in str(error), f"`wait` does not say why: {error}")
            proof = asker.proof(subject)
            proven = proof.verify(asker.genesis)
            expect(proven.outcome == "delivered" and proven.rests_on_retired_key, str(proven))
            expect(asker.read(subject).content.amount == 1250, "`read` gives another amount")

    data = encode(proof)
    signature = encode(proof.shown.receipt.signed_header)[-64:]
    try:
        decode(OutcomeProof, data.replace(signature, bytes(64))).verify(client.genesis)
    except VerifyError:
        return
    raise Bug("a proof that no key has signed passes for one under a retired key")


def follow():
    net = Network.local("reference,reference", replicas=1)
    client, account = net.client(), net.account(0, 1)
    outcomes = client.follow("london", "frankfurt")

    def pay():
        message = client.pay(account, "frankfurt/2", "1", "EUR")
        client.wait(message)
        return message

    pay()
    next(outcomes)
    # This receipt waits in the stream's socket while the client learns the new keys.
    before = pay()
    revise_frankfurt(net)
    pay()
    followed = [next(outcomes).message.sequence for _ in range(2)]
    expect(followed == [1, 2], f"`follow` gives {followed}")
    expect(not client.wait(before).refused, "a payment from before the change is not delivered")
    proven = client.proof(before).verify(client.genesis)
    expect(not proven.rests_on_retired_key, "a proof that was signed anew rests on a retired key")


def check():
    try:
        {"archived": archived, "follow": follow}[sys.argv[1]]()
    except VerifyError as error:
        raise Bug(f"Python calls an honest gateway's answer false: {error}") from error


main(check)
