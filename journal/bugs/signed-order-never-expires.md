# A signed pay-out never expired

**Symptom.** An order that governors had signed and thought better of stayed valid until another took its number, which on a quiet lane is for ever. The known issues listed it.

**Fix.** The signed bytes of both kinds of limit order have a deadline, a day by default, and no node admits an order without one. Recorded blocks keep their bytes, since an absent deadline takes none.

- It is compared with the *previous* block's time. An agent tells its connector to credit a pay-out before the block is executed, and the two must not disagree.
- A ledger remembers an order's digest without its deadline. Otherwise a command that is typed again after "cannot tell" would be told that its order had no effect, although the first had paid.

**What remains.** A Byzantine leader can still put into a block an order that was signed before deadlines existed, until any order takes its number.

**Tests.** `host/deadlines.rs`, and `succession/closed_claims.py` on real processes.
