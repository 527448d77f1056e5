# `restore` said "has lost nothing" of a mirror that had been given up

**Found by** the check of the operator's tools at `42474383`. A mirror's line was removed during an outage. The host was lost later, and its configuration came back from an earlier copy.

**Cause.** Only the file beside the key says which folders were used last, and it is lost with the host. Its absence passed for "no other folder was used".

**Fix.** Without that file `restore` says that it cannot tell, and why.

**Still open.** The replica still takes that mirror for current, and signs unless a validator has seen a later block. The mirror has the same bytes as one that was in use until the host was lost, and surviving that loss unaided is what a mirror is for. Its volume is away when it is given up, so the replica cannot mark it. The manual says to empty it.

**Tests.** `testing/regressions/copies/given_up_mirror.py`. With `--start` it shows what is open.
