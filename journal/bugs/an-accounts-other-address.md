# A complete statement lacked the payments to an account's other address

**How it showed.** [A reading of the archive](../reviews/review-archive-and-statements.md) found it. An account of a successor was paid by its number and by its IBAN, and each address had a complete statement with one payment. So had a database whose `apply` ignores case. A webhook's `account` passed over the other credit for good.

**Cause.** The archive took the names from `network.toml`, which has none of a successor's, and took every other address for an account.

**Fix.** The archive asks its ledger, through `Accounts/Names`, and stores the answer before the rows that depend on it. So it still answers after its ledger has ended.

| ledger | its answer | when it is asked |
| --- | --- | --- |
| reference | all its names, on which f + 1 replicas agree | once, since names are part of genesis |
| EVM | none is needed: an account is 20 bytes, and hex is parsed in either case | never |
| behind a connector | whether each account has one address | after each reading of blocks |

If a connector does not vouch for that, an account's statement is not complete, and says why. Its webhook waits with its cursor in place. PostgreSQL vouches only while `account` is the default, and a comment on `apply` has the digest of its body. The example ledger writes that comment, and an owner writes it with one call.

**Designs that lost,** on paper.

| design | why not |
| --- | --- |
| Index each row under what `account` returns | The function can change, and returns null for an account that opens later. And `apply` need not call it. |
| Resolve every known address at each search | Other ledgers' users choose how many there are. |
| Believe every database whose `account` is the default | An `apply` that ignores case would still get a wrong answer. The test has one. |
| Call every database's statement one of an address | The example ledger's would never be complete. |
| Read a successor's opening file | An archive's host need not have it, and a missing file looks like a ledger without names. |

**Other spellings.** No ledger that ships folds an IBAN's case or spaces: it refuses the payment, which is listed under the address as it was written. A database's text for an address stands for one string of bytes, since a sender may not begin with `\x`.

**Tests.** `testing/regressions/archive/addresses.py` has one for each ledger. Both fail on `42474383`.

**Limits.** The owner's word covers the whole past. An owner who accepts other spellings for a while, and then restores both functions to the letter, must remove the comment.
