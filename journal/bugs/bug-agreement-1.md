# A payload or a remnant passed for a record of the write-ahead log (agreement-1, agreement-5)

**How it showed.** An independent review of the validator's log let one ledger spell a whole record, checksum and all, in the heads that it signs.
After 45 of 200 clean restarts the validator then refused to start, or had forgotten its votes and could be named by evidence. The same review tore two
snapshots at the same place, so that their sectors added up to a whole one, which hid a synced vote.

**Cause.** The scan tried every block as the start of a record, and nothing in a block said which write it came from.

**Fix.** Every sector now begins with a stamp: the first 16 bytes of its record's checksum. A record's checksum is read from that place, where no payload
ever lies, so a forged record would need the same 128 bits as the record that holds it. All sectors of a record must have its stamp, so remnants of different
writes never combine. The stamp is in every sector and not every block, because the consensus log's pages of 4,096 bytes can tear between sectors.
A secret salt was the alternative. It would not have mended the torn snapshots, and a damaged header would have lost every record.

The store's logs already put a secret salt and the offset under each checksum, and truncate a torn tail, so they have neither bug.

**Tests.** `log_injection`, `a_synced_vote_survives_two_torn_snapshots` in `random_signing`, and `no_payload_passes_for_a_record_wherever_it_lies_and_however_a_write_is_torn`.

**Cost.** Records are up to 4% longer. The validator's log and the consensus log have version 4. A log of version 3 is [converted](bug-power-12.md).
