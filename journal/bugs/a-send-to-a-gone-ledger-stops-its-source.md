# Any user can make a ledger wait for one that is gone

**How it showed.** A check of departures sent a notice to a newcomer that had been marked as gone before its lanes were opened. It was accepted, and `health` failed. Later the sender's ledger did not start, since the gone one had "not said what it accepted". On a founder's paused and unused lane, a transfer was debited.

**Cause.** Such a peer was excused only while the lane to it was empty, and the lane stayed open.

**Fix.** A start excuses a gone peer that has delivered and acknowledged nothing, which no user can change. That also mends a ledger that has met the bug. The old condition protected little: it was read from the restored state, which a loss can empty.
Replicas no longer admit a send to such a peer. The sender is told to wait, and the transaction fails at its deadline. A transfer without room fails at once, as before, and `send` refuses before it signs if it sees the closed lane.

Failing the send in the block would be plainer. But replicas of `42474383` execute it, so one user could split a ledger during an upgrade, and a stored block with such a send would not replay. Calling it invalid could be a wrong answer, since an older replica may still propose it.

**What remains.** A contract's call, a database's or a chain's send, and one that races the mark still enter the lane. `health` then fails until the governors run `limits close`, which makes a claim of any transfer. A succession still wants that lane closed. A transaction without a deadline waits for good.

**Test.** `no_user_makes_a_ledger_wait_for_one_that_is_gone`.
