# A reading of the fixes of the archive and the gateway

**It found eight bugs, most of which came from the fixes.** A check that had no part in writing them read the changes, and ran the programs beside those of `42474383`. Each find has a script with a control. [The table](../bugs/open-bugs.md) has their present states.

## Finds

| id | what happened |
| --- | --- |
| fix-a-1 | A webhook with `account = "frankfurt/2"` dropped every credit in silence. The fix of filters had missed it. |
| fix-a-2 | Cursors of `42474383` were refused, and one in a webhook's `after` stopped its archive. |
| fix-a-3 | The new store did not start on a full disk. |
| fix-a-4 | Its repair filled the disk that it shared with a replica, at every restart. |
| fix-a-5 | With more than eight large downloads, the oldest were cut although they were being read. |
| fix-a-6 | No statement worked between the two releases, in either direction. |
| fix-a-7 | The conversion of a damaged store kept its loss, and showed no gap. |
| fix-a-8 | An idle ledger's archive grew by about 100 KiB a minute. |

## What held

Random damage to the new store, power cuts during its repairs, and random outages that leave gaps to fill, also of both ends and across the upgrade.

## Leads

- The tests' receiver of webhooks had begun to accept any `credits.missed`, so a false one would pass.
- By reading, a refund inside a later day's gap leaves the earlier, complete statement at `refused`.
- By reading, a new webhook gets every old `credits.missed`, even for gaps that were filled.
