# Four wrong answers that the fixes of governors-91 to governors-93 left or caused (clients-80 to clients-83)

**Who found them.** A tester of the clients, who attacked [those fixes](bug-governors-91.md). No money moved wrongly.

| entry | how it showed | cause | fix |
| --- | --- | --- | --- |
| clients-80 | A gateway had seen a restore, and said that a new payment waited. When the source stopped, it gave that payment the receipt of an equal lost one. | The branch for a silent source did not look for a restore. | It does. The receipt is `unavailable`, and the stage is `unknown`, with the cause `source`. |
| clients-81 | A fresh `status` gave the same lost receipt while the source was stopped. | It had not heard of the restore. | None: see below. |
| clients-82 | A refund that the governors had dismissed was called `refunded` after its destination's restore. The fix of governors-92 caused this. | The status took the absence of an open claim for a credit. | It says `refunded` only if no claim of that lane was ever closed, and `unknown` otherwise. |
| clients-83 | After a recovery that was no restore, an id that the ledger had yet to see was too old to know. The fix of governors-93 caused this. | It tested for any era but the first, and only a restore abandons blocks. | It tests for the order numbers that only a restore skips. The error's text now names a restore beside pruning. |

**Tests.** `governors/lost_receipt_beside_a_silent_source.py`, `dismissed_called_refunded.py` and `too_old_without_a_restore.py`, which all failed before.

**Cost.** While a source is silent, a receipt from before its recovery waits for one more read of it, which gives up after 5 s.
A payment that was rightly refunded before its destination's restore stays `unknown` if any claim of its refund's lane has been closed, or over 256 are open.
After a recovery, a lookup of an unknown id reads the ledger's limits too. No format changed.

**What remains.** After a true restore, an id that the ledger has yet to see is too old to know, as on a ledger that has pruned.

clients-81 is open, and `governors/lost_receipt_for_a_fresh_client.py` is expected to fail. Until the destination adopts the recovery, its state is the same whether or not the silent source was restored, and the validators need not have seen the new era.
So a client that knows only a message's number could be right only by giving no receipt while any source is silent. That would end the rule that a receipt needs its destination alone, in every outage. `confirmed=true` asks for just that.
