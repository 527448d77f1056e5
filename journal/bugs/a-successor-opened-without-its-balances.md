# A successor without `accounts-N.opening` started with every balance at 0

**Found by** the check of the operator's tools at `42474383`, which did not copy that file to the replicas.

**How it showed.** The replicas signed, and `health` and `ledger check` passed. With the file back, they refused their own stores.

**Cause.** A missing file meant "no successor", and nothing else said that the ledger was one.

**Fix.** `ledger candidate` writes the file's digest into each replica's configuration, as `opening`. A replica checks it before it waits for its admission, and so do `backup` and `restore`.
The register's entry would be the stronger place, but changing it needs new rules. An earlier release's successor lacks the line, and its stores are bound to their genesis anyway.

**Test.** `testing/regressions/succession/missing_opening.py`.
