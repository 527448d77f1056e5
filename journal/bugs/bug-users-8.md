# users-8: one user's transfer in flight made honest payments fail for good

**How it showed.** An account sent a lane's whole room to nobody, was refunded, and did it again. Ten of ten honest payments failed as `OverCap`. An independent review of what hostile users can do found it.

**Cause.** A lack of room was a final failure, even while the transfers that held the room could still be refunded.

**Fix.** The host keeps an upper bound on each asset's transfers that have no outcome. If their refunds could make room for a transaction, a replica tells its sender to try later, and execution skips it until its deadline.
An agent returns such a send with the reason `try_later`, because a send that waited would hold up its lane. `OverCap` now means that the amount exceeds the room whatever is refunded.

**What remains.** A user who holds as much as the room can still take it again after each refund, or use it up for good by a real payment. The source cannot tell that from an honest settlement, which the cap must allow, and a reserve for small payments
is used up in the same way by many small ones. So only a cap that is well above any one balance prevents it. The default cap, which is one opening balance, was not changed.

**Tests.** `a_transfer_that_is_refunded_does_not_make_honest_payments_fail_for_good` and `a_payment_fails_once_no_refund_can_make_room_for_it_or_its_deadline_has_passed` in `crowds`.

**Cost.** A payment just beyond the room fails up to two round trips later, and waits while the reverse lane is paused. Each transfer's totals are computed twice more, which was not measured. The stored limits have one more field.

## Why no rule of admission mends the rest

Take any rule under which a lane can carry its cap. Then there is a sequence of honest transfers, each admitted, after which less room is left than some payment needs, and by the cap that payment must fail.
A hostile user who holds that much can send the same sequence, from the same number of accounts, to accounts of its own. The two histories are the same, so the rule treats them alike. The user loses nothing, and can bring the value home through a third ledger.
A reserve for small payments only lengthens the sequence: if no transfer may take over a thousandth of the room, 14,000 transfers leave none for 12.50. A quota for each sponsor gives each of 333,334 sponsors three millionths of the cap, or else falls to a few of them.
So the remedies are outside the rule: a cap above what hostile users hold, or governors who raise it. `a_user_who_holds_a_whole_cap_leaves_room_for_a_payment` in `crowds` shows it, and is expected to fail.

The argument does not cover a user who has no account on the destination, and can only take the room again after each refund. Charging a transfer's part of the room to a budget would leave gaps for honest payments.
That was not built: it would slow every honest lane that runs near its cap, and stops nobody who has such an account.
