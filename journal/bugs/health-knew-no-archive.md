# With under 2 GiB free, a network archived nothing, and no command said so

**How it showed.** The check of a bank's daily use ran a default network on a disk of 1.5 GiB. `health` had no finding, and `statement` said "No message matches" with no cause. An archive that was stopped, and a webhook that failed, were as silent.

**Cause.** The archive was a new role, and the verdict and the alerts had not been told of it.

**Fix.** An archive answers `Condition` to anybody, with counts and no names. The one verdict that `health`, HTTP and the explorer share has six findings from it, and five alerts are shipped. They are warnings, as a replica's damage is: the exit code of `health` says whether payments wait, and a gap that nobody can fill would fail it for ever. `statement` names a short disk.

**Cost.** A reading of the health makes one more request for each archive.

**Tests.** `testing/regressions/archive/health.py`, `an_archive_is_behind_only_while_its_ledger_answers`, and `packaging/prometheus/alerts_test.yml`.
