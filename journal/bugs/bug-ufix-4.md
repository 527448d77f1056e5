# ufix-4: `limits pay-out` paid an address with a wrong checksum

**How it showed.** A claim of 100 EUR was paid to a mistyped EVM address.

**Who found it.** An outside check of recent fixes.

**Cause.** `--to` was parsed as a plain address.

**Fix.** It is checked as the other commands' addresses are, at no cost.

**Test.** `ufix_4_*.py`.
