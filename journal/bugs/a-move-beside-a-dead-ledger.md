# A move beside a dead ledger ends every database (open)

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md), in 2 of 2 runs. Its id is fix-b-3.

**How it showed.** One of three ledgers had lost its data, and was not yet marked as gone. After the move no word counted for the database, and `--gone` needs it to run.

**Cause.** A [moved agent](../decisions/moving-an-agent.md) needs every other ledger's answer, and no setting waives that.

**Fix to try.** Count a move with the word and the waiver together, if no stale copy can then sign.

**Test.** None is in the project.
