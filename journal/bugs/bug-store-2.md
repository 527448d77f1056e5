# store-2: a mirror's damage was copied onto the intact store

**How it showed.** An outside check of the store removed one file from a mirror, or zeroed one sector of a lane's offsets. The next start did the same to the store, and a final payment was never delivered.

**Cause.** Verification checked the checksums of the files that were there, and not that all were there. The mirror then won the tie, and the store's "surplus" file was removed.

**Fix.** Verification, which `backup` and `restore` share, now finds every kept block and every kept page.
No check of one copy can tell the loss of its oldest file from pruning, so the better copy first takes the files that only the other has, if both are one store on one branch and the result verifies.
Our first version took only missing files. The new test then halved `identity-0`, which left one valid frame of two, and that replaced the whole file. So it also takes each file of which it has only the beginning.
Damage to a log's last frame looks like a crash, so at equal heights the current copy wins, then the one with more voted blocks, then the one with more proofs.

Thinking through damage to both copies showed three more faults:

- Verifying a store opened it, which truncates and removes files. It now runs on a copy-on-write view, in `restore` too, so a start that refuses has changed nothing.
- Two current copies that were damaged in different files stopped the replica. They now repair each other, if the errors name the files.
- A start deleted the other copy's quarantined files, another ledger's store in the mirror's folder, and old blocks that a rebuilt store never had. It keeps the first, and refuses for the other two. No test forces these three.

**Tests.** `store_2_mirror_loss_is_copied_to_the_store.py` and `damage_to_a_store_and_its_mirror.py` in `testing/regressions/store`, and `a_store_that_has_lost_any_file_of_blocks_is_not_complete`.

**Cost.** Each verification reads the blocks and the messages once more, and a start verifies once more for each attempt to combine the copies. That was not measured.
If one file is damaged in both copies, the replica still does not start, even if the places differ.
