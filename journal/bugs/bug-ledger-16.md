# `health` advised a recovery while a running replica had every block (ledger-16)

**How it showed.** A tester who attacked the fix of ledger-1 wiped three replicas, and let them download from the fourth over a slow link. After 6 s, `health` said
that the data was lost and that the governors must order a recovery. It later offered `--vote-without-log`. The ledger then went on by itself.

**Cause.** That fix reported a refusal 6 s after the replica had reached the height of f + 1 peers, which here were wiped too. It did not ask whether blocks were arriving.

**Fix.** A replica that is provably behind reports no refusal while its executed height advances, nor for 6 s afterwards. While a peer claims more blocks, it allows
30 s between two of them, which is the longest timeout of a request for blocks. A false claim therefore delays the report and cannot suppress it.

**Test.** `plain/false_recovery_advice.py`.

**Cost.** If a peer claims blocks that it cannot deliver, the advice comes up to 36 s later. No rule for voting has changed. A link on which no block arrives
for 36 s still counts as a peer that lacks the blocks.
