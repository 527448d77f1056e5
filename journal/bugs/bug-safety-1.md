# safety-1: one notice crashed every replica of an honest ledger

**How it showed.** A newcomer's public file said `max_payload = 2000000`, and the committee admitted it. A user of another ledger then sent it a notice of
1,100,000 bytes. The block became final, and all four replicas panicked each time they executed it. An independent review of the trusted core found it.

**Cause.** The range of `max_payload` was checked only when a network file was read. A join and a recovery used `Register::check`, which did not know it.
The host trusted the entry, and the builder of a batch asserts that a body fits.

**Fix.** The range is now a part of `Register::check`, which genesis, joins and recoveries all use, in Rust and in Python. The same function now bounds a ledger's replicas
and governors to the 1,024 that a list of signatures can hold. The host also limits a payload to `MAX_DATA`, whatever a stored entry says.

**The other fields and assertions.** We read every assertion, index and sum that input can reach in the protocol, the host and the ledger's state, and found no second panic.
A name is checked. No rule depends on `kind`. `max_clock_skew_ms` is only compared or added with saturation, and affects only the newcomer's own lanes. The refusal's root is computed from a block's own copy of
a delivery, which is safe only because a replica replaces that copy with the proven one before it votes.

**Tests.** `a_source_sends_no_body_that_cannot_be_delivered_whatever_a_newcomers_entry_says` and `no_way_into_the_register_admits_an_entry_that_genesis_would_refuse` in `trusted_host`,
`no_newcomers_entry_lets_one_notice_stop_another_ledger` in `trusted_core`, and three new cases in `vectors/committee_changes.json`.

**Cost.** No layout changed. A network that has already admitted such an entry cannot use this release: the admission no longer verifies, and no later register is sound.
Speed was not measured.
