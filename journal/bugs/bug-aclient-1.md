# aclient-1: after a revision, an account that the owner's function rejected could pay

**How it showed.** An owner's function `account` raised an error for a frozen account, which stopped its `tidewater.pay`. After `install` had added revision 1, a new payment from that account was delivered. No release of schema 21 had this bug.

**Who found it.** An outside check of the clients, first by reading.

**Cause.** The fix of [wclient-6](bug-wclient-6.md) made `tidewater.pay` take that error for "no account", so that a repeat would pass. Only the example's `ledger.pay` still stopped a new send.

**Fix.** Before it debits a new send, `tidewater.pay` calls `account` directly, with the address that its caller gave.

**Test.** `an_error_of_the_owners_account_stops_a_new_send_before_and_after_an_upgrade`.

**Cost and limits.** A new send calls `account` once more, which was not measured. `pay_many` has always taken the error for "no account", and still does. Only `debit` stops both, and the guide now says so.
