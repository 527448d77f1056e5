# The leads and small faults of the checks of `42474383`

[The table](../bugs/open-bugs.md) has the bugs that those checks reproduced. These are what they left: each was seen once or only read, and none has been followed up unless the table says so.

## Databases and chains

- One failing return sends the others of its step to `pending_returns`, which drained at about 100 a second.
- Nothing prunes `sender_locks`, and a login could pick a name with another's hash.
- A first step without a second copy becomes visible when the next `Open` ends its session.
- Two `repeatable read` sets with respelled senders can deadlock in `key_owner`.
- A `RAISE` of class 53 in `apply` refuses nothing, and holds its lane for an hour.
- `outcomes_after` has no limit, and a long `pg_dump` may make each debit of a busy account dearer.
- In SQL, the reference `\x41` arrives as `A`. `init` accepts one database for two ledgers. With only a `.pgpass`, `install` does not name `PGPASSWORD`.
- `evm deploy` records `first_block` before that block is final.
- If a chain's node takes one waiting transaction of a sender, a quiet lane waited up to 17 s. A courier may keep its own raised price.

## Ledgers and their operators

- `check_closed_claim` pays any claim against a gone ledger, even on a lane that was never closed.
- A lane's last page is copied for each block, which is up to 63 MiB with large notices.
- A state sync through a large backlog of expired transfers was not tried.
- Each replica writes its whole snapshot every 20 s, even at a light load.
- A validator that was moved, and restarts before its next vote on an idle database, counts as lost again.
- `restore` does not put a backup's `accounts-N.opening` in place.
- `up --load` printed no result beside a gone ledger, and `up`'s faucet has the wrong keys for a successor.
- `advance` ignores the status of its range, and the assertion in the agent's `effects::execute` comes after the commit.

## Archives and webhooks

- While its archives restart, a pruned payment gets 410, where 503 would be right.
- After pruning, `receipt?confirmed=true` gives 410 although the source's archive has the bytes. So does a lane's `messages` without a cursor.
- A webhook carries under 1,000 credits a second. A new one posts the whole history, or with `after` the earlier gaps.
- A webhook's secret is refused for a line break or missing padding, without naming that cause. It cannot sign with two secrets.
- An archive reads about 115,000 rows a second, so a backlog of over 70 million can outlast the retention.
- An archive that was kept behind grew from 0.6 to 1.5 GB over 41 million rows. That was its first store.
- A page of 10,000 refused rows may exceed the limit of 10 s.
- The CSV has no byte order mark, and a reference can be too long for a spreadsheet's cell.

## The gateway, the commands and the explorer

- In one play a fifth of the requests got no answer, perhaps from a hang-up signal. Another counted three wrong answers, probably through a fault of its checker. Neither recurred.
- An empty `Last-Event-ID` gets 400, and the manual does not give the 2.6 MB of a batch's body.
- `--reference "-5% rebate"` is taken for a flag, and `--reference --csv` for a reference.
- The explorer's command for a proof fails in the folder of `up`. No front page links to a statement, Back loses the place in one, and badges have too little contrast.
- Its form takes an IBAN in groups, which is then refused. A last day before the first replaces the form with an error.
