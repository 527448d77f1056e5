# Three wrong answers after a restore (governors-91, governors-92, governors-93)

**Who found them.** A tester of the governors' commands, each with one restore by the runbook. No money moved wrongly.

| entry | how it showed | cause | fix |
| --- | --- | --- | --- |
| governors-91 | A new payment had the number and the bytes of a lost one. Before its destination had adopted the recovery, it was called applied and proved delivered. It was then refunded. | Every reader took equal bytes for one message, which is true only after a forgery. | If a receipt is from an earlier era of the source than the client has seen, the client looks for the announcement `Restored` before that number. If it is there, and the source has sent those bytes again, the old receipt does not count. |
| governors-92 | A refunded payment went back to `refused` once its restored destination had repeated the refusal. Its proof said "nothing to refund". | A repeated refusal carries no refund, and readers took that for a message without value. | The status follows the repeated refusal to the source, and is `unknown` until that arrives. Both verifiers say "failed, refund not shown". |
| governors-93 | A delivered transaction that the restore had lost was "not final yet" for good. | A lookup by id knew only of pruning. | On a ledger that has been restored, an id that is neither found nor waiting is too old to know, as on one that has pruned. |

**Tests.** `governors/receipt_of_a_lost_payment.py`, `refunded_goes_back.py` and `lost_transaction_not_yet.py`, which all failed before.

**Cost.** A receipt from before its source's recovery takes up to four more reads of that source. Until the destination has adopted that recovery, it is not given while the source is silent.
After a restore, an id that was never sent is too old to know, and no longer "not yet".

**What remains.** A tester then found [three faults in these fixes](bug-clients-80.md), which are mended. A client that has not heard from the source since its restore, such as a gateway that is asked with `any_bytes` and did not send the payment, still gives the lost receipt.
So does one whose source is silent, if it has not seen the new era or asks a stale replica. A lost payment's own proof still verifies, and does not say which of two equal messages it is about.
After the repeated refusal, a payment's stage is `unknown` if the governors have closed any claim of its refund's lane.
