# Statements are CSV, and no field is guessed

**The problem.** A statement was a line of four or five words, and its sender was any bytes. `frankfurt/1`, as `status` prints it, matched no account, so the ledger put the debt on the number 2⁶⁴ − 1.
The payee kept the money, `positions` agreed, and the corrected line was refused as another payment. A line without its asset had four words too, and its payee `1` was read as asset 1.
A line without an era counted as of the backup's, so the ledger needed a rule for eras that were only assumed, and that rule left out one of two equal payments ([governors-83](../bugs/bug-governors-83.md)).

**Options.**

| | for | against |
| --- | --- | --- |
| Keep the words, and strip `LEDGER/` | No upgrade step. | A missing word still shifts the others. A database's address may itself have a slash. |
| CSV with a header (chosen) | Each field has a name, and `psql` and spreadsheets write it. | Old files must be rewritten. |
| The ledger refuses an order with an unknown sender | It would hold for any signer. | An account that was opened after the backup is unknown too, and must get its debt. |

The command reads each account of the restored ledger, 32 at a time. It cannot tell a typing error from a lost account, so the line must say `lost_account`.

**Eras.** The command now asks for the era whenever more than one is possible, so no order has an assumed one. The ledger identifies a transfer by era and number alone, and `passes_for` is gone.
The first entry on governors-83 said that this needed a new signed field. That was wrong: it needed only that nobody assumes.
The `@ERA` of an id is the era of the source's last restore, and a statement needs the era of the certificate, which an ordinary recovery also raises. So the id gives only a lower bound, and `era` is a column of its own.
Old blocks replay as before, since the old command signed nothing that the old rule would have left out.

**What failed.** An independent test left a quote open in an ignored last column. The library then reads all later lines as that one field, so one of three payments was debited. A field may no longer hold a line break.

**What remains.** A debit that an old release recorded under an assumed era does not match a new line with the true one. Its governors had named that payment, and must not name it again.
A line with a wrong but existing sender cannot be told from a right one. No command exports a statement yet: `recovery reconcile` reads by itself whatever the other ledger can prove, so an export helps only once a ledger keeps records apart from its blocks.

**Tests.** `crates/relay/governance/tests/statements.rs` and `testing/regressions/governors/statement_lines.py`.
