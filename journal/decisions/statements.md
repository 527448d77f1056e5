# Statements and webhooks

**Problem.** In a trial of the product as a bank's engineer, finding one reference took reading 20,000 messages, and a bank's core had to poll every lane to learn of a credit.
Both are now read from [the archive](archive.md). The options below were weighed on paper.

## When a statement is complete

"No message matches" makes a clerk pay again, so it must not be said of a payment whose receipt the clerk has. The archive polls twice a second, and would have said so for up to half a second, or for as long as it is cut off.

| option | why not, or why |
| --- | --- |
| Print the last archived height, and leave the rest to the reader | A warning beside a wrong answer |
| The client compares that height with the ledger's newest | Every client needs the rule, and then polls |
| **The question wakes the archive, which waits up to 3 s for a reading that began later** | One rule, in one place. `complete` is false otherwise, the command exits with 3, and a CSV download is refused |

A cursor names its store, because an archive that begins anew counts its positions otherwise.

After a recovery of its source, a row's id has a digest. The archive cannot tell a fork from another recovery without asking both ledgers, and a digest is right in both cases. That [changed the ids of earlier rows](../bugs/a-recovery-renamed-earlier-rows.md), so the digest is now in a field of its own.

## A payer's text in a spreadsheet

An apostrophe goes before text that begins with no letter. That rule needs no list of the characters that begin a formula, and keeps `007` too. Text that looks like a date and begins with a letter, such as `MAR-1`, may still be shown as a date.
Quoting every cell was meant to stop a spreadsheet that splits at semicolons. That was a wrong guess: it honours only the quote that begins a line, so `a;=1` in a reference or an address would begin a formula. Such text is now written in hex. No spreadsheet program was run.

## Webhooks

A webhook is a position in the rows, with no queue of its own. So a receiver that is down costs no memory, loses nothing and holds up no other. The price of strict order is one credit for each round trip.
Only the archive's configuration names an address. An API for subscriptions would let a caller aim the archive at the operator's own network.

## Not built

The same trial asked for two more things. Both were cut for lack of time.

- **One closing figure for a day.** It has been [built since](cut-off.md).
- **Files of payments**, in CSV or ISO 20022's pain.001.
