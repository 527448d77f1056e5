# clients-30: `lanes` said "0 waiting" of a ledger without a quorum

**How it showed.** With two of london's replicas stopped and three payments waiting, the summary of `lanes` said 0 and named no silent ledger. An independent test of the fix of [clients-8](bug-clients-8.md) found it.

**Cause.** That fix made such a ledger's figures null, but the summary named only ledgers without a height.

**Fix.** It names every ledger whose figures it lacks.

**Test.** `lanes_without_quorum.py`. **Cost.** None.
