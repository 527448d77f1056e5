# store-6: blocks took nearly four times `keep_bytes`

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** With large notices and a `keep_bytes` of 100 MB, the blocks reached 385 MB.

**Cause.** Blocks are pruned only with their segment of history, which ended by its own size alone.

**Fix.** A segment of history also ends when its blocks reach a new segment of the block log. The same load then peaked at 138 MB.

**Test.** `large_blocks_are_pruned_although_their_history_is_small`.

**Cost, and what remains.** At most one more segment of history for each 32 MiB of blocks.
