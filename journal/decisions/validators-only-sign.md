# Validators only read, sign and answer

The runs here had 2 or 3 ledgers and 4 or 7 validators, on a machine that other work overloaded. No time in them is a figure.

## The problem

At `68bfe55` a validator did most of a relayer's work as well. Two at a time collected BLS votes, the others stood by to replace them,
any would forward certificates on request, and each watched for forks, stored evidence and submitted it. A relayer that lacked votes
borrowed those certificates. Each part had its own timers, and its own limits against strangers.

The BLS certificates that all this served could also stop altogether. Validators chose what to sign without talking: the first checkpoint of each
half second. One that heard of blocks in bursts signed only a burst's newest choice, and nobody could ask for another.

## The options for BLS votes

| | result |
| --- | --- |
| keep the schedule, and queue up to eight choices | Not built here. It moves the limit to longer bursts, and every validator still signs twice a second for each source, wanted or not. |
| sign every checkpoint with BLS | Not built: [votes.md](votes.md) has its cost. |
| **sign when asked** | Whoever wants an aggregate names the height, so all sign the same one. The schedule and its stream go. |

A validator makes a BLS vote only from a vote that has already left it, so no signing rule and no write is involved. It keeps the result beside that
vote. So however many ask, it makes at most one BLS signature for each vote that it has cast, on another thread. A checkpoint that it skipped is
first signed in the ordinary way, one at a time for each source. Strangers compete for that one permit, as they did before.

The caller (`request_aggregate`) asks a slow member again for the same height, and adds the newest checkpoint once a second, since a fast member
forgets old heights. It gives up after ten seconds. That timer replaces the schedule's pass and window.

## What went

The validator's `turns`, `standby`, `passing` and `dossier`, its use of the fork detector, and its `Destination`s. `bls_schedule` and the paced
follower. The calls `Certificates` and `Evidence`. The relayer's `borrowing` and its visits to validators. Five named timers. `size` fell from 40,736 to
40,109 with `b52bb8f`, which also adds the request for an aggregate and the gateway's `?aggregate=true`.

## What it costs

- A relayer that cannot reach a quorum of validators delivers nothing until it can. Promise 4 needs a healed network anyway.
- If no relayer watches while a source forks, nobody gets the two headers that name its replicas. Validators still keep to one branch, and a relayer that
  returns froze the lanes in our test, by the certificate that a destination had accepted.
- The gateway can no longer be shown an old certificate. If validators stop after they voted, it says that a waiting message lacks votes.
- An aggregate needs a quorum to be running at the time of the request.

## How we know

`an_aggregate_is_made_though_needed_validators_hear_of_blocks_in_bursts` stops one of four validators, and lets two others run in turn for 0.4 s of every
1.6 s. Copied into a checkout of `68bfe55`, it got no aggregate. Now it gets all three that it asks for.

## Wrong guesses

- The request first asked for a checkpoint at or above the source's newest block. On an idle source that block lies above the last checkpoint, so the
  request waited in vain. The gateway's test found it. It now asks for a checkpoint that includes the message.
- The `frame` attacker first made its certificate when its turn came. After a fork there was sometimes none to make, and the bench reported that it did
  nothing. With a certificate for the tip itself its two headers were equal, and all 86 offers were refused. It now follows the votes from the start, and changes the time.
