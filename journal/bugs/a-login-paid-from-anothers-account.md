# A login paid from another's account

**Found by** the check of the connectors at `42474383`.

**How it showed.** An application kept `ledger.pay_many` waiting on a key of its own, with a row from an account that did not exist. The owner opened that account for another login, and the call paid all of its 5,000 USD. A `repeatable read` transaction also emptied an account that had been closed and assigned to somebody else since its snapshot.

**Cause.** The example ledger checked the login once, at the start of the call, and let a sender without an account pass. The debit came after any number of waits.

**Fix.** A sender without an account is refused. After the debit, the account's row is locked, and its login and `closed` are checked on that version. A set whose account has changed hands is undone and made again, so that only that account's rows fail. `install` replaces each of the six functions that is as a release left it, and names the others.

| not chosen | why |
| --- | --- |
| Check the login in `debit` | The owner's own wrappers of `tidewater.pay` reach it too, under logins that have no account. |
| Check again without a lock | An old snapshot passes, and so does a payment that commits after the owner's change. |
| Lock `for share` in the first check | Payers who queue for an account's totals would all hold it. PostgreSQL lets new sharers pass a waiting update, so the owner could never close a busy account. |
| Lock `for share` after the debit | Built first, on the guess that the lock of the totals leaves gaps. [It does not](an-owner-could-not-close-a-busy-account.md). |
| Lock `for no key update` | An account's notices, repeats and other assets would wait for each other's commits, and sets could deadlock. |

**Cost.** A payment reads its account twice more, and locks it. In four alternating runs on a busy machine, a single payment took 310 to 412 µs of the server's processor against 270 to 386 at `42474383`. A row of a set took 28 to 35 against 29 to 31 with one sender, and 59 to 72 against 42 to 48 with a sender for each row.

The owner's change of an account waits for the open transactions that have sent from it, and new ones fail meanwhile. The repeat of a send from an account whose row was deleted now fails.

**Tests.** `edges/permissions.rs` tries five ways to send at three isolation levels. `an_upgrade_from_22_keeps_keys_and_waiting_sends_and_names_the_functions_that_it_cannot_mend` tests `install`.
