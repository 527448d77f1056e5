# users-8: one user's transfer in flight made honest payments fail for good

**How it showed.** An account sent a lane's whole room to nobody, was refunded, and did it again. Ten of ten honest payments failed as `OverCap`. An independent review of what hostile users can do found it.

**Cause.** A lack of room was a final failure, even while the transfers that held the room could still be refunded.

**Fix.** The host keeps an upper bound on each asset's transfers that have no outcome. If their refunds could make room for a transaction, a replica tells its sender to try later, and execution skips it until its deadline.
An agent returns such a send with the reason `try_later`, because a send that waited would hold up its lane. `OverCap` now means that the amount exceeds the room whatever is refunded.

**What remains.** A user who holds as much as the room can still take it again after each refund, or use it up for good by a real payment. The source cannot tell that from an honest settlement, which the cap must allow, and a reserve for small payments
is used up in the same way by many small ones. So only a cap that is well above any one balance prevents it. The default cap, which is one opening balance, was not changed.

**Tests.** `a_transfer_that_is_refunded_does_not_make_honest_payments_fail_for_good` and `a_payment_fails_once_no_refund_can_make_room_for_it_or_its_deadline_has_passed` in `crowds`.

**Cost.** A payment just beyond the room fails up to two round trips later, and waits while the reverse lane is paused. Each transfer's totals are computed twice more, which was not measured. The stored limits have one more field.
