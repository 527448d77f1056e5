# test: a_timeline_names_no_later_block_as_the_acknowledgement
#   bug: clients-52
"""clients-52: once its source has pruned, a timeline names a later block as the acknowledgement.

The destination is a database, which keeps the receipt. `--control` leaves the source's retention alone.
"""

from bank import *

with Bank("reference,postgres") as net:
    if not CONTROL:
        net.down()
        for replica in range(4):
            net.configure(f"ledger-0-{replica}.toml", keep_bytes=0, retention_s=2)
        need(net.up(), "up")

    def acknowledged():
        timeline = http(f"{net.url}/v1/messages/london/frankfurt/0")[1].get("timeline", [])
        return next((it for it in timeline if it["stage"] == "acknowledged"), None)

    sent = net.json("send", "transfer", "--from", "london/0", "--to", "frankfurt/7", "--amount", "5", "--wait")
    true = need(until(lambda: (step := acknowledged()) and step["clock"] == "block" and step), "no acknowledgement")
    (net.root / "filler").write_bytes(os.urandom(1 << 20))

    def traffic():
        for account in (1, 2, 3):
            net.run("send", "notice", "--from", f"london/{account}", "--to", "frankfurt/8", "--file", "filler", "--wait")

    def is_pruned():
        traffic()
        return http(f"{net.url}/v1/transactions/{sent['transaction']}")[0] == 410

    need(until(is_pruned, 20 if CONTROL else 200) or CONTROL, "the source did not prune")
    traffic()
    # A new command has no cached header.
    steps = [it for _ in range(5) for it in net.json("status", "london/frankfurt/0")["timeline"] if it["stage"] == "acknowledged"]
    wrong = [it for it in need(steps, "no later step") if it != true and (it["clock"] == "block" or it["time_ms"] < true["time_ms"])]
    print(f"at first: {true}\nlater:    {(wrong or steps)[0]}")
    verdict(not wrong, "a timeline names a later block as the one that acknowledged the message")
