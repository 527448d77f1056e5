> **Partly superseded** by [caps.md](caps.md).

# Limits on what one ledger can do to another

[caps.md](caps.md) has since replaced the held transfers and the rate of value that this entry describes.

**The problem.** A destination credited whatever a certified message said, also as the refund of a message that was never sent.
Whoever held one ledger's replica keys could mint without limit on all others, and their governors could not close the lane.
This says why we chose the rules that we first did.

## A rate limit that passes a backlog

Twelve million messages can arrive in seconds under one certificate, and none may be held.

- *Count the rate in the source's time.* A backlog then always fits. But a captured source can stay silent and save up without bound,
  and the destination cannot tell that from an outage. Rejected on this argument, and not built.
- *A bucket in the destination's time that is larger than an honest backlog.* Chosen. The load sends amounts of at most 1,000, so such a
  backlog is worth at most 1.2 × 10¹⁰ even on one lane and asset. The bucket is 2.5 × 10¹¹. What is larger still is held and released, not lost.

The default cap of 10¹² is one funded account's opening balance, out of 333,334 such accounts on a ledger. It takes a captured ledger half an hour to reach.

## How the source learns the rate

A second setting by the source's governors, as in CCIP, can disagree with the destination's. A field in the header would involve the
validators. So `Set` sends an ordinary message on the reverse lane. A captured destination can announce anything, which affects only the lane to itself.

Refunds must count against the rate, or a captured ledger would mint as refunds. An honest source cannot refuse them, so it keeps
its own transfers to half of the rate.

## Sharing the rate among accounts

These figures are arithmetic, except the last row's, which `a_thousand_greedy_accounts_leave_room_for_ordinary_payments` checks.

| rule | fault |
| --- | --- |
| a bucket for each account, lane and asset | up to 6.7 million buckets on a ledger, and in its snapshots |
| a fixed share, say a sixteenth | sixteen accounts use it all |
| half of what is left | *n* accounts in turn leave 2⁻ⁿ: 25 leave less than one ordinary payment |
| `free`³ / 2 of the budget (chosen) | a thousand accounts leave 3%, enough for a million payments of 500; tens of thousands can still use it up |

Our first guess was the third row, the usual dynamic threshold for switch buffers. It is fair there because queues drain, and nothing drains within a window.

## Smaller decisions

- One queue for each asset, under one bound for each source, so that an asset at its cap does not hold the others.
- A full list pauses until it is half empty. Otherwise every release would make relayers upload a window of messages for the sake of one.
- `Cancel` returns value, which for a forgery would mint on an honest source. Hence `Discard`. And a freeze pauses a lane that holds
  anything, or adopting a recovery would release the forgeries.
- A resolution names the leaf hash, since a recovery can give one number to two messages, and a hold can outlast its own receipt.

## Two more things that one source could grow

Refunds were exempt from the lane limit, so a source that sent transfers to nobody and never acknowledged filled the disk for ever. And messages without value
met no limit at all. Both now pause the lane. The traffic limit counts only new messages: counting whole deliveries would let a
Byzantine relayer use up an honest lane's rate with overlaps.

## Measured

`cargo bench`'s `apply/transfers`, in the dev profile on a machine with a load average above 70, alternating, in millions a second: 8.2, 8.4 and 9.7 before
the value limits, and 8.1, 8.9 and 8.5 with them. The difference is within that noise. The traffic limit came later, and adds one addition a message.

On three ledgers with seven validators, ledger 0 was captured and minted for 22 s. The other two held 9,176 transfers, their highest position was
2.06 × 10¹¹, and the audit was clean.

Nothing was deleted: there had been no limit.
