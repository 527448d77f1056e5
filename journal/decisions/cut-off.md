# The cut-off

**Problem.** In a trial of the product as a bank's engineer, two banks counted 443 and 433 payments for one instant, because each went by its own clock. `positions` showed only the present, and had no proof.
The options below were weighed on paper.

## Whose day

| option | why not, or why |
| --- | --- |
| Each bank sends a closing marker on its lane | A new kind of message, which every connector and the EVM contracts would have to learn, and a bank that forgets it has no day |
| The day of the block that applied it | After an outage a day's payments move to a later one, and a payer cannot know its day when it pays |
| **The day of the block that sent it** | That block's time is signed already, and two headers turn a moment into a number on each lane |

Both banks ask the same archive for each lane, the source's, and verify all that it says. Reading a lane from the destination's archive as well would cover some gaps, and would add the adoptions of that side to what must be right.
The command and a third party's `verify` run one function on the same bytes. Totals that an archive keeps would be quicker than reading the day, and would be its word. No large day has been timed.

A refund counts nowhere: a refused transfer is left out of its own day, so the figure does not wait for a refund or depend on the day of one.
The first version waited all the same, as `closing.py` showed with a paused lane: the refund is a message of the day on the other lane, and every message needed a receipt. Now only transfers do. The other messages come without one, and still have to lead to the lane's head.

## Which headers are kept

The design kept the two headers around each cut-off. Then each archive must know the time beforehand, and a bank that has mistyped it can never prove that day.
So an archive keeps the pair around every full minute, which is 2,880 headers a day, and the time is only in the asker's `settlement.toml`. A test sets the step to a second, and chooses its cut-offs afterwards.

A pair need not be adjacent if the lane has one head in both. That covers an idle database, whose agent stores no heartbeat. It does not cover the first send after a silence: the stored block before it may be hours old, and nothing showed that no block between them had sent it.
So an agent now also stores the heartbeat before each block that sends, as it did before an era's first block. That is at most one header a second. It is stored only with the next step, so the archive asks for it by height, which the agent also answers from memory.
Taking the agent's word that the skipped blocks were idle would have needed no change, and would have given a third party nothing to check.

## What is refused

A transfer whose receipt says only that it was applied earlier gives "cannot tell". A frozen lane, a silent ledger, or an archive that has not followed a recovery, gives "not yet". [The review](../reviews/review-closing.md) played each.
A day's file passes `verify` only with `--day`, since a script that checks a payment looks at the exit code alone.

The time zones are compiled in, so that two banks with one release agree whatever their machines have.

## Settlements and returns

The reference is text with one spelling for each value, because the archive finds only whole references, and SQL must be able to write one. JSON has many spellings. A settlement and a return have no further field for the same reason, so a return has no reason code.

| guard against a second one | why not, or why |
| --- | --- |
| A rule of the ledgers | Each kind of ledger would have to remember every payment for good |
| A nonce that is a hash of the reference | It would move the account's next nonce, and open a gap |
| Search the archive, then send | Two clerks both find nothing |
| Read the next nonce, then search, then send with exactly that nonce | This was built first. Nonces work in any order, so if another program used a later one while a command's transaction waited, a second command sent again |
| Refuse while the account has a gap | A gap can stay for good |
| **The same with the lowest unused nonce** | It never falls. So an earlier command's nonce is the same, or is used, and what used it is in the search |

A replica now reports that nonce, and the commands refuse a higher `--nonce`. They may take a nonce that another program's waiting transaction has, as any second signer of an account may.
A database's applications send through their owner's own function, so the commands print the call and its key, and hold no login.
