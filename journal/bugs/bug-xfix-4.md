# xfix-4: `restore` left out a joined ledger whose backup had no admission

**How it showed.** An outside check of the fixes damaged or removed the `admission` in a joined ledger's backup, on a host whose keys had been put back. `restore` said that the ledger "has not been admitted yet", and exited with 0.

**Cause.** The fix of [lead-8](bug-ops-12.md) took any ledger without data and without an admission for a candidate, although a given backup had its store.

**Fix.** A ledger of which any copy is given is no candidate. A copy's ledger is read from its identity file, or else its manifest, or else its folder's name. The error says where to get an admission.

**Test.** `restore_fails_if_a_joined_ledgers_backup_has_no_admission`.

**Cost.** None is known.
