# Checking from the outside

**The problem.** The audit in `tidewater bench` was written with the system, and shares its encodings and its blind spots.
A check of the promises has to come from the documents alone, and still keep up with 20,000 messages a second in Python.

**Record now, judge later.** During a play the actors only append bytes to files: one process for each ledger, so that a busy
interpreter does not delay the timestamps. Judging a full play of about 1.1 million messages takes minutes, on a shared machine.
Sampling messages was the alternative, and was not needed: a block carries its deliveries, so each range proof and certificate
can be verified once, and latency needs only the lane sizes in the headers.

**Liars of its own.** The system's Byzantine behaviours belong to `bench`, so the checker makes its own from stolen keys: it kills a node
and serves on its address. To cut a node off it routes that node's addresses through a forwarding process and pauses it. A firewall
would cost less and cut more nodes at once, but needs root (reasoned about, not tried). The price is that only single nodes are cut.

**What failed.**

- `grpcio` cannot connect: its handshake fails on the nodes' Ed25519 certificates. `grpclib` uses Python's OpenSSL, and can.
- The first two forgeries meant to be applied never were. Each showed some lane shorter than a true certificate of a lower height did, and
  the source was frozen first. A forgery has to make every lane longer, and the honest relayers have to be paused. We knew because
  a doctored record that hides the forgery went unnoticed: there had been none to hide.
- The first full `outage` was cut short, and check 1 called five runs not final. Their block had been announced with its finality proof,
  but its ledger was killed before the block was fetched. The check now takes a verified announcement as well.

The checker's verifier was tried against `vectors/`: it agrees on all cases of finality and evidence, and the two message proofs
on which it was too lenient (two messages; a decree in mid-chain) are now refused, the first by check 19 itself.

## What it found in earlier versions

`docs/promises.md` at `68bfe55` has the earlier runs, and nine failures with their fixes. Among them were a wiped replica that answered before it had caught up,
a restored ledger that finalized a second block at one height, and an order that was confirmed before it was final. One was never shown to be mended:
at a load average above 110, a freeze took 2.10 s where 2 s are allowed. Later runs passed, on a quieter machine.

## Following the new promises

Budgets, listeners, rotating leaders, "cannot tell", expiring approvals and adoptions in pages came with no outside check. Checks 33 to 43 cover them.
They ride on the four plays, since a fifth would add 35 s to the small run. The plays took 144 s before and 146 s after, in runs side by side on a busy machine.

- **Budgets.** The least burst is 21 MiB or 56 million fuel. Fuel is far cheaper to offer, so the greedy sponsor sends calls that grant a million and burn a few thousand. No play reaches a budget of bytes.
- **Leaders.** A block does not name its leader. But replicas pass no transaction on, so one that only a single replica was given shows that this replica led.
- **Expiry.** The checker signs the approvals itself and offers them with a member's key, so that the validators are tested and not the command.
  They must report the expired proposal, which shows that nothing else was wrong with it.
- **Pages.** The old forgery stays short, because the source takes its acknowledgement only once its true lane is as long. A second one, on another lane, has 16,884 messages.
  Check 2 used to skip a header's count while displaced messages were owed. That would now be for ever, so it requires the exact cursor.

All of them held at the first run. One run of the old checker failed by its own fault: another process had taken the port that it had set aside for a gateway.
