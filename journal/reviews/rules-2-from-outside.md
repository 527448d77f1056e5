# Checking rules 2 from outside

**Summary.** A model that wrote none of the Rust taught rules 2 to the Python client and the outside checker, from [the specification](../../docs/reference/protocol.md) and its authors' written answers.
It was also the second reader of [the 26 mends](signed-bytes-2-review.md). Two of those were flawed. It then read the Rust, and found one bug, by which one Byzantine replica could stop an honest one. All three are mended.
No run lost money, answered wrongly or named an honest validator. Every run had seven validators, on a machine with load averages of 100 to 980, so none says anything about speed.

## The specification

| | rule | flaw | mend |
| --- | --- | --- | --- |
| 1 | 6, a switch by two orders | The second order had no delay if the era *began* with the same epoch and members. So stolen governors' keys could reseat those members at once, with any register and any number of handovers later. Two orders also always skip an era, which turns off a check of the adoption. | One `Recover` switches, with the usual delay. A ledger under rules 1 decodes its end of an era. |
| 2 | 3.10, mend 9 | A validator had to sign the switch's handover first. One with an empty log would then need proofs from those old sizes, which a replica that synced its state lacks, and would abstain for the epoch. | The handover may be signed late, and is never needed first. |
| 3 | 11 | No file could hold an outcome proof, which is what `tidewater proof` writes. | Content 6. |
| 4 | 2, 9 | Nothing said how a served header or receipt shows its form. A receipt had no row, and a client needs `adopted` to bind it to an id's era. | The encoding between nodes. |
| 5 | 4.7 | No change could move a sitting validator, while address records are not built. | A proposal may have all members' addresses. |
| 6 | 4, 6.2 | An old committee had no meaning on a genesis of rules 2. | `WrongRules`. |
| 7 | 5, 8 | They are not built, so a later program will judge the same input differently under the same number. | Rules 2 are not final before then. |

The mend of 1 gives up that all input under later rules is "not yet", and does not extend to rules 3. Section 10 says so.
No flaw was found in the other mends or in the new `LossStatement`: its tags differ by form, `kept` binds the network, source, era and header, and a replay is `NothingLost`.
The mends of rules 5.x and 8.x were only read, since no code or vector tests them.

## The verifiers

The client agrees on every case but those of the table of votes, with the same name for each error. The checker agrees on those of certificates, evidence, message proofs, headers, rows, tables and changes of members.
At the first comparison four cases differed. In three the client was wrong: it read an `attempt` in a new committee change. The fourth vector had been made with a new committee inside an old recovery.
A test that flips each byte of a receipt then showed that nothing signs `revision`. Both verifiers now refuse any but 0, as the nodes do.

## The Rust

Read: checkpoints, rows, headers, certificates, the table, the signing rules and their log, evidence, the light client, steps, recoveries, confirmations, lane logs, the monitor and the audit.
Not read: the relayer's scheduler, the windows, the SQL and the commands.

**A served header had many encodings.** Its list of lane logs could be padded without changing the digest, and nodes compare headers with `==`. So a Byzantine replica could give a true, padded proof to one that catches up, which would stop as `Diverged`.
This was found by reading, and not played. The decoder now refuses padding, and two vectors pin that.

| attack that failed | what stops it |
| --- | --- |
| Have a validator sign old epoch `e`, then `e + 2`, then a shrunken handover of `e + 1` | A late handover must extend the last checkpoint of any epoch up to its own. |
| Hide a forged row behind a true opening of the same checkpoint | The monitor keys suspects by checkpoint and row, and the header at that height needs no row. |
| Put a payload of rules 2 in an envelope of rules 3 | Every bare decoder first checks the rules. |
| Pass a salt for the start of an old event | The header's form alone decides whether there is a salt. |

## The runs

| run | result |
| --- | --- |
| The plays `liars`, `outage`, `fork`, `repairs` and `mixed` under rules 2 | Held. |
| The new play `switch`, three times | Held. |
| Random faults with a database, a lying validator and relayer, a switch and then a join: 23,241 messages and 21,149 answers | Clean. |
| The runbook's restore under load, from a backup of rules 1, past a switch, a change and a join: a reference ledger with 10,554 transfers, and a database with 5,668 | Every account held what it should. |
| The client's tests under rules 2 | Passed. |

These failed on the way:

- Check 34 in `liars`. The default budget of fuel had risen, and the greedy sponsor was never told to wait. The checker's networks now state the earlier budgets, so the play offers five times the budget again.
- The falsification `a_cut_with_news_is_no_checkpoint` changed nothing in one record, since all but 4 of 1,715 blocks already asked for a checkpoint. It now also gives each block news.
- Random faults under rules 1, with every node on two cores: six streams were up to 24 s behind. The checker from before its move gave the same report for that record. On 20 cores none was behind.
- A variant of `fork` that forges under rules 1, switches while two sources are frozen, and then recovers, on two shared cores. Its lanes drained, but it ran out of time while taking stock, and no node answered a stranger within 10 s (check 38). On 20 cores it held.
- Seven reproductions, three at a time on two cores. Five ran out of time, one missed its deadline and one its set-up. Four were repeated on 20 cores and passed.

Not tried from outside: a switch by the recovery of a frozen ledger, a captured source, and anything at full size.
