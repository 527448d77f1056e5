# "Cannot tell" is an answer

[answers.md](answers.md) made "not yet" the word of a quorum. An attack on `68bfe55` still got four untrue answers, and going through every
place that turns replies into an answer found more. The rules are now in one file, `client/src/quorums.rs`, and every lookup goes through `Replicas::find`.

| the untrue answer | cause | seen at `68bfe55` as |
| --- | --- | --- |
| An applied payment was "rejected" | every ledger was asked about a bare hash, and the first receipt won | `a_captured_ledger_cannot_answer_for_another_ledgers_transaction` got `rejected` from the old binary |
| A payment that was made was "turned away" | refusals that came after a lookup began were held against its "not yet" | `a_not_yet_that_was_asked_for_before_the_refusals…` got "the nonce is retired" |
| Python paid twice | a retry took any nonce that had been called invalid | the new test's steps, with the old client and binary, took 14 for a fee of 7 |
| A settled payment was "certified", and a final transaction had a status that waits | silence was reported as the last stage that could be shown | `a_settled_payment_is_unknown…` got `certified`, and `a_final_transaction_is_never_told_as_waiting…` got 200 |
| A balance from before a payment | a liar and a stale replica are f + 1 | `a_liar_and_a_stale_replica_cannot_show_the_balance…` failed |
| A new account's transaction was "invalid" | the same two; answers.md called it a known weakness | `a_liar_and_a_stale_replica_cannot_call_a_new_accounts…` fails if its replicas refuse as they did then |
| A message that was never sent was "final" while its source was down; a refunded one went back to "refused"; a lane's list ended early | the same as the fourth | read in the code |

## An id that names its ledger

| option | why not, or why |
| --- | --- |
| Put the ledger into the hash's first two bytes | A forged receipt would not verify at all, and no route would change. But it shortens the hash that a block's digest rests on, and changes signed bytes |
| **Write an id as `LEDGER/HASH`** | It reads like an account's or a message's name, and no signed byte changes. The search of all ledgers and its budget are deleted |

A captured ledger can still sign an entry with any hash, and that receipt is valid: it is about another id. So `verify --accept rejected` now needs `--transaction ID`.

## Reads of state

A read first takes a quorum's newest header, and then f + 1 equal answers at that height or above. It costs one more round trip, and a ledger without a quorum
shows no balance. Two readers keep the weaker rule: the faucet, which only needs a nonce to try, and the warning of a scheduled recovery.

"Unknown account" is now a refusal of its own. The session treats it as "try later" until such a read confirms it. Asking a quorum to confirm every invalid
transaction would not have helped, since stale replicas answer at different times. The other causes of "invalid" do not depend on the height.

## A retry in Python

A retry passes `replaces=`, and takes that transaction's nonce. That alone would have made a careless retry worse than before, when it got the freed nonce by luck.
Refusing only an equal action would miss a corrected one. So an account signs nothing new while it has an invalid transaction that is neither replaced nor abandoned.

## What remains

- `certified` is the validators' word. While too many are silent, a message that a quorum of its destination calls pending is shown as `final`.
- `acknowledged: false` and the figures of `health` are the word of f + 1, and may be stale.
- A transaction for an account that does not exist yet is called invalid, though a faulty replica could keep it until the account is opened with that key.

The code was meant to shrink, and grew. `size` went from 39,982 to 40,016 for the rules, and to 40,090 for ids and `unknown`; one function for all lookups took 29 off again.
