# tops-12: two damaged copies did not always repair each other

**How it showed.** A check of the fix of [store-2](bug-store-2.md) damaged one file of a store and another of its mirror. In 8 of 70 random pairs they did not repair each other, for example with one bit in the store's offsets and one in the mirror's snapshot. The replica stopped, and nothing was lost.

**Cause.** `combine` in `copies/mirror.rs` borrowed only the file that the error named, which need not be the damaged one.

**Fix.** It searches among the files in which the copies differ, and takes the error's name only as a hint.

**Test.** `testing/regressions/store/tops_12_two_damaged_copies.py`.

**Cost.** A start that cannot succeed may verify the store 64 times, and once more for each differing file, before it says so. The search is exhaustive for up to six such files.
