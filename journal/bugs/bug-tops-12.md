# tops-12: two damaged copies do not always repair each other (open)

**How it showed.** A check of the fix of [store-2](bug-store-2.md) damaged one file of a store and another of its mirror. In 8 of 70 random pairs they did not repair each other, for example with one bit in the store's offsets and one in the mirror's snapshot. The replica stopped, and nothing was lost.

**Cause.** `combine` in `copies/mirror.rs` borrows only the file that the error names, which need not be the damaged one.

**Fix to try.** Try each file in which the copies differ. No fix was attempted, for lack of time.

**Script.** `testing/regressions/store/tops_12_two_damaged_copies.py`.
