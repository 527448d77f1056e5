# core-4: lanes between newcomers depended on a founder

**Found by.** An outside check of `5a7d5a61`.

**How it showed.** With both founders down, a restarted relayer delivered nothing between two ledgers that had joined, and `send` did not find them.

**Cause.** A relayer asked the validators for a change only once a ledger that it knew had carried out the one before. Commands, gateways and new validators asked only ledgers.
And the network file names only founders, so nothing led to today's nodes once the founding validators had left too.

**Fix.** While no known ledger answers, a process reads ahead on a copy of its chain, and keeps that copy only up to the last change that admits a ledger. It reads first from `network-ID.changes`,
in which every command, gateway, relayer and validator stores the changes that it has verified. It then asks the validators.

| option | why not |
| --- | --- |
| Let a relayer's chain run 16,384 members ahead of the ledgers (`550f9d13`, undone) | Guilty validators lengthened it by 75 changes in three seconds, in place of one. Now they can only do so by admitting a ledger, and a ledger of theirs could always report any number of changes. |
| Read ahead at the ledgers' own rate | A change of 40 members would take 211 s. |
| Start every process from the stored changes | A branch that guilty validators had shown to one process would outlast its restart, and spread to the others in its folder. |
| Read ahead only if a validator says that it watches more ledgers | That question costs as much as asking for a change, and a guilty one would say yes. |
| Dial the addresses that validators name, without a proof | One liar would choose whom every client dials. |

**What remains.** A folder that has only the network file finds nothing once all founding ledgers and all members of some earlier committee have gone. It has no address that answers, so it needs a copy of the stored changes.
One search reads at most 400 changes from the validators.

**Tests.** `newcomers_are_served_while_the_founders_are_down` and `joined_ledgers_go_on_after_every_founder_has_left`.
