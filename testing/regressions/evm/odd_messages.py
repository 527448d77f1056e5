# test: heavy::no_odd_message_stops_a_chains_lane_or_sealer
"""P17 and P141: no message that a user can send, in either direction, stops a lane or a sealer."""

import sys
from pathlib import Path

import psycopg
from chain import Chain
from traffic import CHAIN, DATABASE, FIRST_ADDRESS, PAY, REFERENCE

sys.path.append(str(Path(__file__).resolve().parents[1] / "governors"))
from ops import NAMES, main, say, until

NOTIFY = "notify(uint16,bytes,uint64,bytes)"
USER = f"london/0x{FIRST_ADDRESS:040x}"
MAX_PAYLOAD = 32 << 10
FUNDS = 10_000


def from_the_chain(peer):
    """The payments among these are all refunded, or of nothing."""
    yield PAY, peer, b"1", 0, 0, 0, b""
    yield PAY, peer, b"1", 0, 5, 1, b""
    yield PAY, peer, bytes(64), 0, 5, 2**64 - 1, bytes(range(256))
    yield PAY, peer, b"\xff", 0, 5, 0, b"\\x00"
    yield NOTIFY, peer, b"1", 0, b""
    yield NOTIFY, peer, b"1", 2**63, bytes(4000)
    yield NOTIFY, peer, b"1", 0, bytes(600_000 if peer == REFERENCE else 1 << 16)


def pays_by_sql(net, reference):
    url = net.info["ledgers"]["databases"][NAMES[DATABASE]]["application"]
    terms = (str(len(reference)), f"\\x{FIRST_ADDRESS:040x}", reference)
    with psycopg.connect(url, autocommit=True) as database:
        try:
            database.execute("select ledger.pay(%s, '1', 'london', %s, 'EUR', 1, %s)", terms)
        except psycopg.DatabaseError as error:
            say(str(error).splitlines()[0])
            return False
    return True


def play(net):
    net.start("--kinds", "evm,reference,postgres", ledgers=3)
    chain, pids = Chain(net, CHAIN), [net.pid(f"ledger/{CHAIN}/{it}") for it in range(4)]
    send = ["--from", "frankfurt/1", "--to"]
    net.run("send", "transfer", *send, USER, "--amount", FUNDS // 100, "--wait", "--timeout", 120)
    for peer in REFERENCE, DATABASE:
        sent = [chain.send(FIRST_ADDRESS, *it, gas=29_000_000) for it in from_the_chain(peer)]
        say(f"accepted for {NAMES[peer]}: {[len(it) for it in sent]}")

    parts = [chain.shown[it] for it in ("gateway", "escrow", "council")]
    for to in *parts, chain.shown["tokens"]["EUR"], f"0x{1:040x}":
        net.run("send", "call", *send, f"london/{to}", "--text", "a", "--fuel", 1_000_000)
        net.run("send", "transfer", *send, f"london/{to}", "--amount", 1)
    for size in MAX_PAYLOAD, MAX_PAYLOAD + 1:
        kinds = ["notice", "--text"], ["transfer", "--amount", 1, "--reference"]
        runs = [net.run("send", *it, "a" * size, *send, USER, check=False) for it in kinds]
        accepted = [it.returncode == 0 for it in runs] + [pays_by_sql(net, "a" * size)]
        if accepted != [size == MAX_PAYLOAD] * 3:
            yield f"P146: of three messages of {size} bytes, these were accepted: {accepted}"

    for ends in ("london", "frankfurt"), ("london", "new-york"), ("frankfurt", "london"):
        if not net.pays(*ends, 90):
            yield f"P141: the lane {ends} stands: {net.show('health').stdout}"
    if not until(lambda: net.money(USER) == FUNDS // 100 + 2, 60):
        yield f"P27: the user has {net.money(USER)}"
    if pids != [net.pid(f"ledger/{CHAIN}/{it}") for it in range(4)]:
        yield "P17: a sealer has ended"


main(lambda net: list(play(net)))
