# One write-ahead log

## The problem

Validators and the reference ledger's replicas each had their own log of votes. Both alternated between two segments and began
each with a snapshot, but they had different framing, different damage checks and separate tests. An auditor had to read both.

## The options

| option | for | against |
| --- | --- | --- |
| The replica's format for both: two files, CRC-32, no header | the smaller | A zeroed file reads as an empty log. [zeroed-logs.md](zeroed-logs.md) shows why a validator must notice that. |
| The validator's format for both: one file, a versioned header, SHA-256, a marker in every block | detects zeroed blocks; a validator's files and their tests stay as they are | Its segments had a fixed size, and a replica's snapshot has no fixed bound: the engine keeps every view until one is finalized. |

Neither was benchmarked. Both cost one write and one sync for each record.

## The choice

`crates/support/wal` has the validator's format, with two additions.

- **The block size is a parameter.** A validator keeps 512 bytes, so its files are the same byte for byte. A replica keeps 4,096.
- **A snapshot may be larger than a segment.** It goes at the start of the file if it fits before the live records, and otherwise after
  them. For snapshots that fit in a segment, this is the old alternation.

The log reports damage, and its owner decides what to do. A validator sets the file aside and starts again. A replica goes on from the
records before the damage, as it did before. A replica's older files, `votes-0` and `votes-1`, are an error and are never read as an empty log.

The gain is one implementation to audit, and not fewer lines. A replica's start makes different disk operations than before, so a
simulation seed that crashes that disk after a fixed number of operations may take another path.
