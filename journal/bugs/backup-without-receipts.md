# A verified backup had no receipts for some blocks

**Found by** a play of random runbooks. After a restore from such a backup, receipts were gone, a new disk never became ready, and a later restore of the other ledger left 22,200 EUR too much in the accounts.

**Cause.** A replica skipped the finality proof of a block that was older than the retention, if a later block had one, since its peers might have pruned it. But `keep_bytes` keeps blocks far longer than that. `backup` checked blocks and messages, and no proofs. The same rule kept [a repair from ending](bug-aops-4.md).

**Fix.** The rule is deleted. A replica whose oldest unproven block has waited a second asks its peers to sign it, and they sign any header that a chain of parents links to one of their own. That also fills the gaps that earlier releases left. A store with a gap in its proofs makes no verified backup.

**What failed.** The first version asked only the peers that had sealed the block. With one replica down and one stuck at the same block, that was too few for a quorum. An existing test of withheld signatures showed it.

**Rejected.** A peer could sign the ancestors of any header with a finality proof, which is simpler. But a thief with a quorum of keys could then have honest replicas sign his fork.

**Tests.** `nemesis/proofs.rs` of the replica, on simulated time. It replaces a script that was run by hand and hung on a race.
