# One Byzantine replica halted its ledger with blocks that had no finality proof (ledger-3, ledger-8, stall-2)

**How it showed.** Independent reviews of the replica and of stalls found three ways, each while one honest replica was away or the honest links lost signatures.
A Byzantine replica withheld its finalize votes, and then decided hundreds of blocks at once, which the returning replica could never fetch (ledger-3). Padded, those
blocks also filled the others' memory. It made the honest replicas skip some finality proofs, and the returning one could not cross the gap (ledger-8). And it made them
skip the proof of a handover, so that the validators never entered the next epoch (stall-2).

**Cause.** A block was served by height only with its finality proof, and by digest only singly and among the last 256. Nothing bounded the undecided branch. Any proof
beyond the retention could be skipped.

**Fix.** A replica fetches a run of missing blocks in batches, by their parent links, from the history or the block log and with or without proofs. The run ends at a
notarized block, or at the first sealed block after a gap, which catch-up asks the peers for. While the undecided blocks exceed 96 MiB, a replica proposes and approves only
empty ones. The proof of a handover or of an era's first header is not skipped until the ledger's state holds it.

**Tests.** `a_chain_of_over_256_blocks_that_is_decided_at_once_reaches_the_replica_that_was_down`, its sibling with 100 blocks,
`a_replica_holds_a_bounded_amount_of_undecided_blocks` and `a_block_whose_signatures_were_withheld_reaches_the_replica_that_was_down` in the node's `nemesis` tests, and
`testing/e2e/tests/skipped_handover_proof.rs`.

**A remainder that the simulation found.** Seed 5,000,863 of the [absences](bug-simulation-absences.md) halted a ledger for good with a chain of exactly 258 blocks. A full batch
left one block, and a single block was requested by its digest alone, by which only the last 256 can be found. A block whose height is known is now always requested with it.
The test is `the_last_block_of_a_long_chain_is_fetched_like_the_others`.

**Cost.** The replicas have two new messages and one new request, so a ledger's replicas must be upgraded together. A ledger that cannot get a handover's proof now waits
for it. Speed was not measured.

**What remains.** The number of empty undecided blocks has no bound, since only a new block can decide the branch. They take about 40 a second while the attack lasts,
and the time to seal them afterwards grows with their number.
