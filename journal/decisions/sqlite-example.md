# A SQLite ledger, written from the guide alone

**The question.** Is [the guide](../../docs/building/connectors.md) enough to connect a ledger? The example in `crates/ledgers/sqlite-example` was written from it,
`connector.proto`, the operator's documents and `--help`. No Rust source and no other connector was read.

**The first attempt** had 197 lines, and passed 14 of the 15 checks on its first run. It failed `outcomes`, because its `status` command printed
`delivered paris/0`. The guide said that the check "looks for" the word, but the check compares the whole output, and reported the send as `pending`.
The four calls needed no change. In a network, payments and refunds in both directions and a kill of the connector worked at the first try.

| the guide | now |
| --- | --- |
| was misleading on what `status` may print | It says one word and nothing else. |
| demanded a private directory for the socket, but `up` chooses one with mode 0755 | It offers `umask 077`, which the example uses, and `up` now makes a private directory. |
| did not say what bytes a reference ledger's account number is | It says that account 7 is the text `7`. |
| said that a return cannot be refused, and that a balance may overflow, but not what happens when both apply | It tells a bounded store to leave room. |
| left the limits on a send's size, and `UNKNOWN_ASSET`, to `connector.proto` | It has both, and says that no list of assets is needed. |
| said to replace an old socket file | It adds that Python's gRPC does so by itself. |
| said to start the connector, with no commands, and its `up` starts 40 validators and 2 million accounts | It gives the commands, the variables and the flags for a small network. |
| used the message id `london/frankfurt/0` without saying where it came from | It reads the sequence number from the send. |
| put `12.50` beside `250` without comment, and was silent on the 2.4 s for which a credited send stayed numbered | It explains both. |

**Under load**, in a run by hand that is not part of `test.sh`, four writers made 6,536 sends in 25 s, of which 1,341 were to an unknown recipient. Meanwhile 313 payments came in, and the connector was killed 12 times.
Every send had the right outcome, and the sender's and the recipient's balances were exact. `tidewater positions` exited with 3 ("No answer from london") for under a second after the last kill, and then agreed.
An earlier run had stopped at that exit code, and its output was not kept.

**One message misled.** While the connector was down, `tidewater health` said "Ledger london has too few replicas", and did not mention the connector. It now gives the agent's own reason.

**Choices.** Amounts are decimal text and not SQLite integers, which removes both `OVERFLOW` and the case of a return that overflows. The price is that SQL cannot sum them exactly.
Each call opens its own connection, which needs no lock in Python. The example's greatest throughput was not measured.
