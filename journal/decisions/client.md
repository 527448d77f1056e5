> **Partly superseded** by [submitting.md](submitting.md) and [rotating-leaders.md](rotating-leaders.md).

# The client: when to send a transaction again

## The problem

A client gives each transaction to one replica, which may be dead, paused, cut off or a censor. The scenarios count latency from the scheduled send, so a quarter of the traffic
cannot wait long. But a stalled or overloaded ledger looks just the same from outside, and at 100,000 transactions a second, sending everything again at each timeout would finish it off.

## Options (reasoned about; only the last was built)

1. **Send to f + 1 replicas always.** No timeouts, but twice the signature checks at the door, always.
2. **A timeout with exponential back-off.** Every pending transaction is resent during a stall, and after a long one the back-off is the latency.
3. **A retry budget.** It bounds the storm, but spends itself during a stall on retries that cannot help, and then has nothing left for a censor.
4. **Resend only what has been overtaken**, as TCP's RACK does. If a transaction that was sent later is final, the ledger works and this replica does not. With no such evidence, send one probe for each replica and timeout.

With the last, 1,000 pending transactions on a stalled ledger cause 4 resends a timeout (`a_stalled_ledger_gets_probes_and_no_storm`), and a censor loses all that it holds after one timeout of
200 ms or more ([the rule has since been tightened](#a-probe-that-answered-itself)). It is then passed over for 5 s and starts again with one transaction at a time. "Try later" halves a replica's window of bytes in flight.

A replica that censors only some accounts is not shunned. Each of their transactions costs one timeout.

## A probe that answered itself

On a ledger that was seconds behind, a session sent up to 69% of its transactions again. The probe was the *oldest* late transaction, which in a slow queue is about to be final anyway. A block does not
say which sending brought a transaction, so that looked like a second sending that had gone through at once, and had overtaken everything in flight. Each resending then did the same.
TCP has known this as the retransmission ambiguity since 1987; we took RACK's rule and left out its safeguards.

Now the probe is the newest, any other resending is timed from its first, and an overtaker must have taken less than half as long. (After a probe that showed nothing, [the oldest has its turn](../bugs/bugs.md#tests-that-were-changed).) In a model of four queues at 160% load (`a_ledger_that_falls_many_seconds_behind_gets_few_transactions_twice`),
7,200 transactions caused 17,032 resendings before and 496 after. We found this by reading; the one real run that we instrumented before the change did not storm. After it, runs near the ceiling resent 0.1 and 2.4%:
a replica that falls far behind its peers is still left, with all that it holds.

## Receipts

A ten-minute outage leaves 12 million messages waiting. A map entry for each would take hundreds of megabytes, so a session keeps ranges of sequence numbers for each lane, which merge,
and reports receipts as ranges. The price is that a receipt carries a message's id and not the caller's tag.

## Following f + 1 replicas

One replica at a time needs a timeout to notice one that withholds, and an idle ledger gives it nothing to go by. All four would double the replicas' sending. With f + 1, one is honest, so
withholding costs nothing, and the second copy of each height is dropped before any cryptography. A liar that is first can still leave out the attached proofs and messages, which costs its reader a round trip.
