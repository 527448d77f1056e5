# The explorer denied payments, showed old figures, and paid twice

The check of the explorer in a browser found these, and that of a bank engineer's work the first.

| how it showed | cause | fix |
| --- | --- | --- |
| The references `1/2027`, `001` and `london/rent` led to an account, a ledger or "not found". | The search took the first reading whose form fitted. | It lists every reading. Only a hash, or a message with its ledgers' names, skips the archives. |
| An invented reference was "found" while an archive was behind, and a stopped archive was left out in silence. | An incomplete statement counted as a match, and an error as none. | Only a row is a match. Each archive that cannot tell is named. |
| A statement kept its `pending` rows, or its error after the archive was back. A wrong filter removed the form. | A statement was read once, and so was any page that had failed. | It refreshes like other pages, and shows a problem below its form. |
| Leaving the tab and returning unlocked the form of a payment that still waited. A second press paid again. | Every return rendered the page anew. | A final page is left alone, and the form is kept until its user has seen the answer. |
| Figures of 9.5 s were not marked as old. | Their age counted from the end of a refresh. | It counts from the start. |
| A list said only "refused" of a refunded payment. | A list's outcomes come from the destination alone. | The page asks for the status of each refused transfer, four at a time. |
| After an outage, a lane that carried 3,000 a second showed 163. | A rate spanned the last 20 blocks, and so the outage. | It spans at most 10 s. |
| At 1024 px an IBAN pushed the amount off the screen. | An address could not break. | It can. |

**Cost.** A search for an account or a ledger now also asks the archives, which takes 3 s while one is behind. An open statement asks its archive each second.

**Test.** `crates/apps/gateway/tests/browse_statements.py`, and `answers/silent_destination.py rate`.
