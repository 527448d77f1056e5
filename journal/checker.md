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
