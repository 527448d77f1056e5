# The archive

**Problem.** A trial of the product as a bank's engineer read 20,000 messages to find one reference, and could not prove a payment once its ledgers had pruned it.
A ledger keeps minutes to days of history, and a bank needs years.

## Where it reads

| option | why not, or why |
| --- | --- |
| Keep everything in the replicas | Four copies on the payment's path, and a database or a chain has no such store |
| Read the gateway's feed | That holds one minute, and only the lanes that its callers use. The archive would need the replicas for catching up anyway |
| Follow each lane by its receipts alone | Uniform and exact about gaps, but a payment that waits would be missing from its payer's statement, and credits would depend on a peer's answer |
| **Page through the ledger's own blocks, and ask the peers only for receipts** | Rows are in the ledger's order and need no peer. One cursor, a signed header, says what every lane must have |

It polls twice a second, and has no open stream. That makes commits larger, costs an idle ledger a few small requests, and makes catching up the same code as keeping up.

A peer's receipt names its messages by number. Reading them again under the receipt's head would have doubled the traffic. The proof of a run's last message holds the frontier of all earlier ones, so one lookup binds the run to the stored bytes, and brings its certificate too.

## What it stores

- **Rows under a position**, which counts the messages in the order of the blocks. A block's time never falls, so a period is a range of positions. The indexes are (account, position) and (hash of the reference, position), and one number pages through all three. The rows' keys only ascend, so compaction need not rewrite them.
- **One proof for each run**, which is cut to one message on request. A proof for each message would take about 4 kB.
- **No admission and no key proofs.** The client adds those for the revision that signed each header. It trusts the archive only for having read a retired key's signature while that key was current.

[The store](archive-store.md) has since got a log of its own. An earlier comparison of stores wrote 200 bytes and three indexes for each message, with a sync for 10,000, for 20 s on two cores: fjall took 11 µs for each, RocksDB 15, redb 19 and SQLite 20, against 1.5 for an unmerged log.

## What it costs

Each figure is from one run, on four cores of a machine that was overloaded with builds.

| run | result | target |
| --- | --- | --- |
| `keeps_up.py 20000 40`: two ledgers of one replica, the test build, data in memory | 19,577 messages a second in 0.28 cores, or 14.1 µs each. At most 1.8 s behind, and 217 bytes each | 20,000 a second in one core |
| `store/cost.rs`: writing 20 million rows of two million accounts to a disk | 530 s, or 27 µs and 138 bytes each, without proofs | 50 µs |
| Then 200 searches for up to 100 rows, by reference | median 0.15 ms, longest 7.1 ms | 50 ms |
| by account | 3.6 ms and 14.3 ms | 50 ms |
| by time | 2.9 ms and 7.4 ms | 50 ms |

The searches read files that had just been written, so probably from the page cache. The target's ten minutes were not run, and neither was a comparison of payments' latency with and without archives.

## The date of a row

The date of a certificate is only a bound, and after an outage it is days late. A row has the time of its own ledger's block, which is when the account's balance changed.
So the two ends can list one payment on different days. A database dates its outcomes and receipts by the same blocks, so they agree with its statement. Its `sent_at` is earlier, by the wait for a step.

An agent passes over pruned blocks as it does over idle ones. If it still had their messages, those were listed on a later day, and the earlier day was called complete. This was found by reading. The archive now records a gap when the next block is of another day and is the oldest that is kept.

That left out a new archive, which has no earlier block to compare with. Assuming a gap would give one to every new network. So each block now comes with the height before which the agent has released blocks, and only a height below that can hide a day. The agent sets it before it tells its store. `pruned_days.py` failed without it, and a unit test has the midnight. A page also ends with its day, since pruning can overtake a read and only a page's start is checked.

The agent knows what it has released, and not what the owner has deleted. So a new archive of a database that has outgrown `keep_bytes` and was never pruned shows a gap for the sends of its first block. Linking each stored block to the one before would be exact, but no existing database has such links.

## A cursor in an old copy

A copy has its original's id, but after the ledger has pruned it reads fewer rows, or gives sends a later block. `old_copy.py` showed the original's cursor skipping a row. A cursor now has a hash of the row before it, with that row's time, and is refused if the store has another there. One beyond the last row waits until the archive has caught up, and is then checked. A webhook's `after` passes the same check. Its stored progress needs none, since it is copied with the rows.

A new id at each start would refuse every cursor after a harmless restart. A running hash of all rows would have to be stored with each, and adds nothing: pruning only removes rows or moves them later, so the same row at the same position and time has the same rows before it.

## Forks

A peer's recovery reopens numbers, so runs are keyed by the adopted era, and an id stands for the newest. When its ledger adopts that recovery, the archive finds by a binary search the first stored receipt that the peer no longer has, and reads on from there. A client drops an archive's answer if either ledger shows a later era than the archive has followed.
If the archive's own ledger abandons the branch that it followed, the archive stops. Rolling back would give one position to two messages, and a reader that follows positions would miss the second.

An archive answers only after its first attempt to read its ledger. At first it served at once, and so showed an abandoned branch for a moment at each restart.

With every ledger down, a payment under revised keys had no proof, as `recovery_and_revision.py` showed. The file needs the change of committee that endorsed the keys, and a command read that only from a ledger. It now reads the folder's stored changes too.

## Forgeries

The client first took the strongest proof under a number from either archive. A review found that this called a displaced payment delivered: the destination's archive holds the forgery's receipt, which outranks the source's "sent".
Now the source's bytes decide, from the source or else from its archive. If neither shows them, the destination's archive counts unless the lane is frozen, which is the rule for a ledger's own receipt.
`no_archive_passes_a_forgerys_receipt_off_as_that_of_the_payment_that_it_displaced` checks the first two cases.

## In the tests

Each archive is one more process that verifies every block, so the test scripts set `TIDEWATER_ARCHIVES=false`. The README's tour, the browser's tests and the archive's own tests turn them on.
