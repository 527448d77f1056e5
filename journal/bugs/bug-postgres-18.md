# postgres-18, known-7 and database-11: a repeat after or beside pruning

**How it showed.** A repeat of a pruned send paid again. Beside `prune`, an exact repeat was told that its key had been used for a different send.

**Who found it.** The guide admitted the first, and an independent review of the PostgreSQL ledger reproduced it. A check of databases from outside found the second.

**Cause.** `prune` deleted the only record of a key, and `send` took a missing row for a different one.

**Fix.** `prune` keeps the send's id, and hashes of its key and its contents, until the owner deletes them. `send` looks there after its insert, which has waited for any `prune`. So a repeat returns the first id, before, beside and after pruning.
A transaction with an older snapshot would see neither the send nor its hash. It therefore probes with an insert, which raises a serialization failure on a hidden row.

**Tests.** `a_repeat_after_pruning_does_not_pay_twice`, `a_pruned_key_returns_its_id_and_refuses_other_contents_until_the_owner_drops_it`, and `testing/regressions/database/repeat_beside_prune.py`.

**Cost.** A hash and two lookups for each send, and about 130 bytes for each pruned one. Not measured.
