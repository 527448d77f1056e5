# store-5: a slow mirror was called corrupt

**How it showed.** An outside check of the store made each rename on the mirror take 0.3 s. The replica kept exiting with "it is missing".

**Cause.** Files are listed on the first disk and opened on both. The scrubber met a name that the mirror did not have yet.

**Fix.** An open that fails waits for the renames and creations under way, and is tried once more.

**Test.** `testing/regressions/store/store_5_slow_mirror_is_called_corrupt.py`.

**Cost.** Such a reader waits for the slow rename, and so does any other rename that begins meanwhile.
