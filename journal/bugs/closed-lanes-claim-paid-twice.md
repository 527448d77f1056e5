# A closed lane's claim and its transfer were both paid

**Symptom.** A ledger closed its lanes with a peer that it thought dead, and paid a claim back. The peer came back and credited the same transfer.
The known issues listed it. One of our own scripts, `evm/fence_of_closed_lane.py`, did it on every run and called that a pass, which the fix showed.

**Cause.** Closing is one-sided. Nothing tied the pay-out to what the other end could still do.

**Fix.** A ledger pays such a claim only if the peer is marked as gone, or the order carries the peer's signed header that shows its own lanes closed before the transfer, or the transfer's refund under that header.
The proof is an unsigned part of the order, so it adds no state and needs no relayer.

A second reading found two more ways to pay twice in the first version. An adoption moves a cursor back over a transfer that stays credited, so a cursor counts only in the first era. And the refund of a forgery has the number of the true transfer, so its root must be on the true lane.

**Left out.** An expired transfer would be a third proof. But a claim does not keep its transfer's expiry, the message may be pruned once it is listed, and a peer that signs headers can also close its lanes.

**Tests.** `host/closed_claims.rs`, and `succession/closed_claims.py` on real processes.
