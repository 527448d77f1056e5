# Three edges of an agent's journal

**Found by** [the reading of the databases' fixes](../reviews/reading-of-the-databases-fixes.md), before any release had them. Only the first was run.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| fix-b-4 | After a replay as root, the agent could not open its journal. | The replay made the file of the lease's lock. | Only an agent makes it. |
| fix-b-7 | An intact step after a damaged one was allowed too few sends, which would stop its replay. | Its spare shares were counted by bytes only. | They are counted by sends too. |
| fix-b-8 | A journal whose segments were all deleted looked pruned, and showed no gap. | The next segment kept its higher number. | Such a journal begins anew. |

**Tests.** The agent's `journal/tests.rs` has one for each.
