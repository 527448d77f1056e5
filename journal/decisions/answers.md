> **Partly superseded** by [cannot-tell.md](cannot-tell.md).

# Answers that cannot be wrong

Three faults had one cause: a client took something weaker than a proof for an answer.

- A receipt was matched by number. After a source was restored from a backup, a payer was shown the receipt of an earlier message.
- One replica's "not yet" was the answer, so a replica that was cut off denied one query in four.
- A pruned record was reported as "another transaction used the nonce", and a repeated `send --expires-in` as a failure.

## Binding a receipt to bytes

An `Applied` entry already holds the lane head under which it was applied, so no signed bytes changed.

| option | why not, or why |
| --- | --- |
| List each message's leaf in the entry | 32 bytes a message in every block's entries, for every follower, where an entry now has a fixed size |
| Fetch the inclusion proof from the source | The first plan. A source that is down gives no receipt, and one that has lost history cannot tell "displaced" from "unavailable" |
| **Derive it on the destination, from the delivery in its block** | It needs only the ledger that gives the receipt, and proves a displacement as firmly as a delivery. It costs one hashing of the delivery, and the last 16 are kept |

A session cannot fetch a proof for each of 20,000 messages a second, and keeps no bodies. It keeps the lane head of the block that accepted each
range, and the heads in the unbroken chain of source headers that it follows anyway. Two heads in that chain are heads of one tree, so the normal
path is two binary searches for each range. Otherwise it fetches one consistency proof, and only if that fails compares messages one by one, since a forged
tree may hold true messages too. The price is that a session needs the source's header for the head in a receipt: if the source stops between
showing that header to validators and showing it to us, those receipts wait until it returns. No benchmark was run on this change.

The audit used to require that a displaced message be told the forgery's receipt. It now counts that as a broken promise.

## Which quorum says "not yet"

f + 1 is not enough: f liars and one honest replica that is cut off make f + 1. A quorum is not enough either, if each replica answers from its sealed tip.
A receipt shows that a quorum *signed* its block, and only one replica may have gathered the signatures yet. So a replica now says "not yet" only when every
block that it had signed is sealed, and any two quorums share an honest replica. A pending lookup costs three requests where it cost one,
and a ledger with two replicas out of four gives no "not yet" at all.

"Pruned" stays at f + 1, since it denies nothing. "Invalid" also stays at f + 1, and that is a known weakness: a liar and a stale replica
can call a transaction from a newly opened account invalid.

## Nonces

The time as a nonce left a gap for each transaction. The account's next nonce leaves none, but brings back races. A loser signs again only with the
verified receipt of another transaction under its nonce. The subtle case is two signers of the *same* action, whose deterministic signatures make one transaction
that both report as their own. A salt in the transaction would cure that for 8 bytes each. Instead the command takes a file lock and then reads the nonce as of a quorum's
newest block. The faucet takes a mutex and asks only f + 1 replicas: with a quorum, the browser's test showed that a stalled ledger got no transaction to queue. Python cannot trust its gateway's nonce, so it randomises its signatures. Two machines that run the
same command at once still make one payment.

A repeated command with `--nonce` reads the message that the nonce sent, and compares all but its expiry.

## The gateway's budgets

One limit of 256 covered every request, and each long poll asked for the tip every 25 ms. Now each kind of request has a budget for each ledger or lane,
and one task for each ledger wakes only the waiters whose number was applied. `tower`'s concurrency limit is fixed for a route, whereas these depend on the path
and on the body, so they are plain semaphores.

The test with 10,000 long polls found two more faults. The listener's backlog was 128, so a crowd waited for retransmitted SYNs. And `axum` rebuilt the
router, with its OpenAPI description, for each connection: 4,000 connections took 4.9 GB. After the fix the greatest resident size that was sampled in the test, once a
second, was 164 MB.

The faucet refuses requests that carry a proxy's headers. A secret token would also stop a proxy that adds none, but every example and the
explorer's form would need it; the documents say instead to publish only `tidewater explorer`, which has no faucet.
