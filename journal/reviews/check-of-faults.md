# A check of clocks, forks, full disks and altered frames

**It found five bugs, and no lost or repeated payment.** It ran the unchanged programs of `0fe20c73`, in the parts that the checks of `42474383` had not tried. Each find has a script, which passes without its trigger. [The table](../bugs/open-bugs.md) has their present states.

## Finds

| id | what happened | runs |
| --- | --- | --- |
| faults-1 | A standby agent of `42474383` exited when it took over from a new one, after a burst on one lane. | 3 of 3 |
| faults-2 | An agent of `42474383` accepted the changed schema 22, and returned every valid transfer as `invalid`. | 4 of 4 |
| faults-3 | A sealer's fast clock made `health` pass for a halted chain, and a chain's slow clock for a lane that stood. | 3 of 3, and 2 of 2 |
| faults-4 | A chain that was 70 s slow got none of 116 payments from a busy source. | 2 of 2 |
| faults-5 | A lane that a chain's owner had stopped was shown as open. | 3 of 3 |

## What held

Random runs had a replica that sends altered frames, a chain's orders, forks and forgeries, wrong clocks, and full disks. They showed nothing else.

## Leads

- A full disk during `nodes stop chain/N` lost a local chain for good, in 2 of 2 runs. The command said only that it did not stop in time.
- After a change of keys or committee beside kills, an archive logged "a certificate that does not verify". Nobody checked that its rows got their proofs later.
- A sealer with a damaged record stays ready, warns, and never rebuilds. A damaged page of an undelivered message was not tried.
- The log of a full disk names no folder, so it does not tell a store from its mirror.
