# A faster relayer stopped every outcome (the first half of safety-5)

**How it showed.** A relayer with no key delivered all but the last message under each true certificate, ahead of the honest one. Of 899 acknowledged messages, none was settled and none confirmed. An independent review of the trusted core found it.

**Cause.** A certificate settled messages only if the cursor came to rest exactly on its head.

**Fix.** A delivery now also settles under any of the light client's last 64 certificates whose head it passes, after comparing the root at that size.

**What was left open**, and is [fixed since](bug-safety-5.md). A source confirms only an acknowledged head that is one of its own checkpoints' heads, so the same relayer still stops pruning while it stays ahead. That needs a consistency proof beside the acknowledgement.
Outcomes also still stall if the honest relayer is more than 64 checkpoints behind the attacker.

**Tests.** `a_source_settles_while_a_faster_relayer_ends_no_delivery_at_a_checkpoint`, and `a_source_learns_its_outcomes_while_a_faster_relayer_ends_no_delivery_at_a_checkpoint` on real processes.

**Cost.** A delivery that passes such a head is hashed once more, which was not measured. No format changed, but a block can have a `Settled` event that an earlier release would not compute, so a ledger's last blocks may not replay across the upgrade.
