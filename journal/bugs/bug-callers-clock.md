# `health` trusts its caller's clock (open)

**Who found it.** An outside check, which listed it as a known issue.

**How it shows.** On a machine whose clock is an hour ahead, `health` says that a ledger which makes blocks is not live.

**Cause.** A block's age is the caller's time less the block's.

**Fix.** None was tried. Each replica's status has its clock, so the age could be taken from a time that f + 1 of them bracket.

**Test.** `testing/regressions/governors/health_with_a_fast_clock.py`, which is expected to fail.
