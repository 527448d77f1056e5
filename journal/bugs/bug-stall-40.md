# Two stale replicas silenced a stream for good (stall-40)

**How it showed.** CI found it. `a_stream_of_blocks_ends_when_a_restore_has_lost_what_it_gave` waited for its first block until it was ended after 900 s. It had passed before by chance, as it did in three runs of four.

**Cause.** A stream of blocks or checkpoints is read from f + 1 replicas, which a client picks at random. A replica was replaced only if it failed, or if another had sent more. So when a Byzantine replica said nothing and
the honest one was cut off from its peers, nothing showed that either was behind. Validators, relayers, gateways and sessions all follow a ledger in this way.

**Fix.** After two seconds without an item, one more replica is read, up to a quorum, of which one honest replica has every final block. The next item brings the number back to f + 1. Replacing a silent replica was
rejected, because it may be sending a large block over a narrow link.

**Test.** `two_stale_replicas_cannot_silence_a_stream_of_blocks`, with 64 clients. The older test now bounds its first wait too. Both failed without the fix.

**Cost.** While a ledger of four replicas is silent, each follower has three streams open and not two. It was not measured.
