# known-23 and clients-32, in part: a stream or a client that stayed connected through a restore

**How it showed.** The project's own documents told operators to restart clients and gateways after a restore. A stream of receipts stayed at its cursor, and so passed over the new messages under reused numbers.
A stream of blocks waited for the lost height, and then went on in the other history without a word. A session follows such a stream.

**Cause.** No stream looked at eras once it had begun.

**Fix.** The gateway ends a stream of receipts with the problem `recovered` when the destination begins an era, or adopts one of the source. Python's `follow` passes the eras with which it began, so a new connection hears of it too.
A stream of blocks ends when a quorum's newest header is of a later era and no higher than its last block, or when the next block is not that block's child. A session then follows the new history.
Python reads an account's next nonce again after any undecided payment, since a restore changes it.

**Tests.** `stream_through_restore.py`, and `a_stream_of_blocks_ends_when_a_restore_has_lost_what_it_gave`.

**Cost.** A stream of receipts ends at every recovery of its lane, and reads the gateway's cached header once a second. A silent stream of blocks asks for the newest header every three seconds. A Rust `Wallet` must be made again after a restore.
A stream of an agent's blocks has gaps, where no parent link shows a restore. So it ends at any era that began after it did, unless the next block is the last one's child
(`a_stream_of_an_agents_blocks_does_not_go_on_in_a_restored_history`).
