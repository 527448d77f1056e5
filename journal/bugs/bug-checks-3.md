# Checks that could not fail (part of checks-3)

**How it showed.** An independent review of stalls found that two attackers had stopped attacking. The `junk` relayer sent 262,144 messages, which a ledger refuses before it hashes
any, and the `replay` and `misroute` relayers aborted once a ledger had joined. A reading of the tests found that two tests of `long_chains` were ignored.

**Cause.** The limit on a delivery's weight, and joins, came after the attackers. The two tests were ignored for their length, and nothing ran them.

**Fix.** The junk has 190,000 messages. An attacking relayer leaves alone the ledgers that joined after it started. The two tests run with the others.

**Tests.** `the_largest_junk_is_light_enough_to_be_hashed` and `relayers_that_replay_and_misroute_go_on_attacking_after_a_join`.

**Cost.** The scenarios with a `junk` relayer are harder again, and their recorded figures were taken with the harmless one.

`forged_acknowledgement.rs` passed without its guard, which was mended with [safety-4](bug-safety-4.md).

A scenario's load now waits for the nodes that are Byzantine from the start. Hostile users [deploy their contracts before it](bug-checks-on-busy-cores.md).
