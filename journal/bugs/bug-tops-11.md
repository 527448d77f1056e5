# tops-11: damage to the inbox archive's last record was copied onto the mirror

**How it showed.** A check of the fix of [store-2](bug-store-2.md) flipped a bit in the last record of a store's inbox archive. After the next start, neither copy had that record.

**Cause.** Such damage looks like a torn write, so the store verified and won the tie. The ranking sees a lost last frame of the blocks and the history, but not of this archive.

**Fix.** Before the source is copied, it takes each file of the archive whose end is damaged, if the other copy has its intact frames and more.

**Test.** `testing/regressions/ops/tops_11_damaged_tail_overwrites_mirror.py`.

**Cost.** A start with a mirror reads the archive once more.
