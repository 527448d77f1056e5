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
200 ms or more. It is then passed over for 5 s and starts again with one transaction at a time. "Try later" halves a replica's window of bytes in flight.

A replica that censors only some accounts is not shunned. Each of their transactions costs one timeout.

## Receipts

A ten-minute outage leaves 12 million messages waiting. A map entry for each would take hundreds of megabytes, so a session keeps ranges of sequence numbers for each lane, which merge,
and reports receipts as ranges. The price is that a receipt carries a message's id and not the caller's tag.

## Following f + 1 replicas

One replica at a time needs a timeout to notice one that withholds, and an idle ledger gives it nothing to go by. All four would double the replicas' sending. With f + 1, one is honest, so
withholding costs nothing, and the second copy of each height is dropped before any cryptography. A liar that is first can still leave out the attached proofs and messages, which costs its reader a round trip.
