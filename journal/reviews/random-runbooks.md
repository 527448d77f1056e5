# The runbooks of a restore, played at random

An outside check of the operator's tools wrote `testing/regressions/record/random_runbooks.py`, which takes a seed. It played 72 seeds on `bb0e995c`, of which 14 began on `5a7d5a61` and upgraded.
The script grew meanwhile, so only seeds 60 to 72 had its present form.

| result | seeds |
| --- | --- |
| Passed | 58 of them |
| A known bug | 10 (a lost account's debt bars others' claims), 17 ([uops-1](../bugs/bug-uops-1.md)) |
| A new bug | 55 ([yops-4](../bugs/bug-yops-4.md)) |
| A fault of the script, since mended | 2, 3, 6, 11, 12, 18, 48 |
| The earlier release never became ready with one replica | 5, 15, 20 |
| A database's send read `delivered`, but the balances did not show it paid. The script was wrong: two sets of payments explained the balances, and it tried only the first | 65, with `--upgrade` |

It does not play pruning, statements, wrong clocks, prepared transactions, contracts, mirrors or connector ledgers. It has not been tried with fixes taken out, and CI plays no seed, since a seed's course depends on timing and can meet a known bug.
