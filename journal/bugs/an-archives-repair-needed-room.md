# The archive's new store needed room that it had no right to

**Found by** a second reading of [the new store](../decisions/archive-store.md), on real processes, before it was released.

1. **An archive did not start on a full disk.** Each start wrote the open segment anew under another name, which took up to 32 MiB. `42474383` started. It now writes the same bytes in place, which also makes a failed sync's pages dirty again.
2. **A repair filled the disk that it shared with a replica,** which then stopped. One flipped bit in an old segment began a copy of the store, 45 times in 60 s, and each ended at 0 bytes free. A copy or a conversion now begins only with twice its source's size free beyond `min_free_bytes`. Without that, an archive with a damaged log runs on its index, and a conversion says what it needs.

**Still so.** A start that must flush a closed segment needs room for it, and so does any write on a copy-on-write file system.

**Tests.** `testing/regressions/archive/full_disk.py`, the last part of `damage.py`, and the engine's `a_store_without_room_for_a_repair_goes_on_from_its_index_and_repairs_later`.
