# Repairing damaged stores

**The problem.** At `aace26a` any damage renamed the whole store and started an empty one. A snapshot
counts only if f + 1 peers offer its manifest, so once a ledger had pruned its first blocks, one flipped bit on each of three
replicas left one voucher and stopped the ledger for good, with almost every byte intact four times over. A second
renaming deleted the first. A snapshot of an unknown version counted as damage. Nothing read old files, and no metric told.

| option | why not, or why |
| --- | --- |
| Correct single bits from the CRC | A frame of 4 MiB has 2^25 bits and the CRC 32, so one in 128 larger damages would be "corrected" to a wrong value. |
| Rewrite the damaged frame from a peer | Replicas' files differ: offsets, blocks that never became final, which three signatures. Each of seven kinds of file would need its own repair. |
| Put a state root in the header, so that one peer's snapshot proves itself | It hashes the state in the path of a block, and still loses what only the damaged replicas hold. |
| **Keep the damaged store readable, and rebuild beside it by the existing state transfer** | One mechanism for every kind of file, and all that is transferred is verified as before. |

**What was built.** The damaged store is renamed to `damaged-N.*` and opened read-only by a scan that skips bad frames
(`store/src/quarantine.rs`). It supplies the replica's own transfer first, answers the peers', and its manifests are trusted, as they were before the damage.
Blocks without a finality proof are copied over, since the replica may have voted for them. The replica does not restart a
stalled ledger before it has every height that it had sealed. The files go once the new store covers them, back to the retention.
The identity file holds the salt of every checksum, so it now holds two copies.

In one run on a busy machine, with three bits flipped on each of three replicas of a ledger that had pruned to height 448, each had restored the snapshot
within 0.4 s of finding its damage. The state was small: 2,000 accounts.

The scrubber checks 1 MiB a second. That rate is a choice, and its cost under full load was not measured.

**Versions.** The identity's version covers the store's folder, because no file of another folder passes its checksums.
Snapshots and the records of the engine's journal have their own, and all three are checked before anything is written.
The small files of validators and relayers share one format (`wire/src/stored.rs`). Key files name their kind, and configuration files refuse unknown keys.
A version is believed only under a valid checksum, so a flipped version byte is damage.

**Limits.** A rebuild takes the replica out even for a bit in old history, so simultaneous damage on two pauses the ledger.
A rebuild from a snapshot does not fetch acknowledged messages again. If the same block or chunk is damaged on all replicas, or the only snapshot's manifest on all but one,
the ledger waits. After four unfinished repairs the replica stops and says that its disk is failing.

**Deleted.** `Store::set_aside`, and the rule of one repair for each process.
