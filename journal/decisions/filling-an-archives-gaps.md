# Filling an archive's gaps from the other copies

**The problem.** The recorded check stopped a ledger for longer than its peer's history. The ledger's archive never stopped, and still had `unknown` for the last payments before the crash, for good, in 3 of 3 runs. The ledger knew their outcomes, and so did the peer's archive. An archive's own outage had always left a gap, which was a stated limit.

**When to ask.**

| option | verdict |
| --- | --- |
| Ask the other copies before recording a gap | A silent copy would stall the archive while its ledger prunes more, and one attempt is too few. |
| Let ledgers wait for their archives | A dead archive would fill a ledger's disk. |
| Record the gap at once, and let another task shrink it | Chosen. The readers did not change, and old gaps are filled too. |

**Where a recovered row goes.** Its true place would renumber later rows, and a cursor beyond it would never see it. Reserving positions for a gap keeps the numbers, and has the same hole. So it is appended, with its old time. That ends the rule that a period is one range of positions: each commit of such rows has a record of its positions and times, and a search adds those that touch its period. The search reads all such records after its cursor, which is nothing for an archive without gaps. A cursor's hash covers them, since two copies of a store may recover in different orders.

**Whom to believe.** The other end's archive belongs to another bank, and a recovered credit is posted to a webhook.

| copy | taken for | why |
| --- | --- | --- |
| the other archive, and the destination | messages and outcomes | They show the destination's signed receipt and the committee's certificate, which are verified as if they had come on time. |
| the archive's own ledger | outcomes of what it sent | It signs that it has met no refusal. One receipt and two range proofs stand for a whole run. |
| the source ledger of an inbound lane | nothing | It has the bytes, but "delivered" would be the payer's bank's word about our own books, and it has no time. |

Receipts under retired keys are refused, although `status` takes them from a listed archive: here they would write a credit. Records of an earlier era are refused, since their branch may be abandoned. Both leave some gaps that an honest copy could fill.

Binding recovered sends to the ledger's own later lane head was considered. It would need no question about a frozen lane, but works only backwards from the gap's end, and stops at the first hole in the other copy.

**Times.** An applied message has its exact time in its receipt. A sent one's block is gone, so it gets the time of the checkpoint under which it was delivered. It was sent after the previous checkpoint, and if those are on different days a gap of times remains. Within one day none is listed, since a statement is of whole days, and a gap for each run would keep every such statement incomplete and crowd out the real gaps.
The first version left it at that, and the recorded check found 384 rows with a wrong time and nothing to say so. Such a row now has `earliest_ms`. A CSV has no column for it.

**Numbers.** In a play of the recorded check with 276,829 messages, where two of three archives were away for twice the retention and all were put back from copies, no row was wrong, repeated or skipped apart from those times. Gaps remained where both ends had missed the receipts. In the tests, a debug build recovers about 38 MB of notices from each kind of copy within the test's 22 to 25 s, most of which is spent on making the ledgers prune. The rate for millions of small messages was not measured. A destination shows its messages singly, so that copy is by far the slowest.
