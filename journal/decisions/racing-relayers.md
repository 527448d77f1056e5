# How relayers race without wasting the race

**Summary.** No relayer owns a lane. Every relayer delivers all live traffic, and the destination drops duplicates before any
cryptography. For a backlog, the destination hands out chunks as short claims, so that honest relayers do not all upload the same
messages and a hostile one can delay a chunk only briefly.

**The problem.** Anybody may relay, most relayers may be hostile, and one honest one must be enough. So nobody
can own a lane. Yet eight honest ones must not upload a 12-million-message backlog eight times, and on the live
path nobody may wait for anybody.

**Live traffic: everybody carries everything.** A relayer follows each source's checkpoints with their messages,
collects the votes itself, and uploads the moment a certificate forms, going on from what it last sent. The other
options were only reasoned about: reading after the certificate adds a round trip to the source, and waiting for the
cursor allows one delivery for each round trip and block. Racers cut at the same checkpoints, so a replica drops
the later copies before any hashing. Their ids differ when they summed different sets of 27 votes, which is why
replicas compare ranges and not ids. A checkpoint that got no certificate costs nothing: a range that ends where its
tree does is proven by the frontier at its start, so held excerpts are joined by copying.

A relayer that cannot reach a quorum borrows the committee's certificates, after a second without one. When readers
stopped being able to summon a collector, the test of a relayer cut off from five of seven validators failed: both collectors were
among the five. Now a validator that is asked passes the collectors' certificates on, which costs it a check for each and no votes.

**Backlogs: the destination deals.** It grants chunks of a window past the cursor, and grants a chunk again when it is
overdue. Fixed shares need to know who is honest, and random delays make a lone relayer slow; neither was built. Behind
the grants each relayer has a hedge of its own, against a replica that grants nothing. The cursor must pass a goal within
it, not merely move, or a rival could put it off for ever with single messages.

**What went wrong.** All runs shared a 32-core machine with builds, at a load of 35 to 180, so times say little and
even the bytes vary with how starved a run was. `outage-short.toml` has five honest relayers, and its blocks hold about 230 MB.

| | uploaded | recovery |
| --- | --- | --- |
| First version: a rescue grew fourfold whenever the cursor had moved since the last | 1,862 MB | 25.9 s |
| It grows only if the destination answered that it lacked the messages; claims wait for verdicts | 1,211 MB | 13.6 s |
| A destination that is down is probed with 32 messages a second, not 2,048 | 467 MB | 6.2 s |
| Only the six chunks nearest the cursor are granted twice | 437 MB | 6.0 s |

The wrong guess was that a cursor which moves slowly means bad grants. It more often means a slow destination, and every
relayer then buried it. In memory, eight couriers uploaded 3.8 million messages for a backlog of 100,000 within ten
seconds; `a_slow_destination_gets_few_duplicate_uploads` now holds them to the backlog and their probes. The probes
were the second surprise: 25 of 350 KB each second, for a minute, are twice the backlog.

**Where it stands.** Three ledgers, a backlog of 780,000 messages on two lanes, blocks of about 130 MB: one relayer uploaded
132 and 133 MB, and eight uploaded 168, 177 and 198 MB, so 1.3 to 1.5 times as much. Recovery took 1.8 to 3.2 s either way.
One relayer 110 ms from everything uploaded nothing twice. In `outage-short.toml` the drain reached about 330,000 messages a
second, and the honest relayers still uploaded 1.9 times what the blocks hold. Part of that is by design, since all five
carry the live traffic of the last ten seconds: about 130 MB. What limits the drain on a quiet machine was not measured.
[backlog.md](backlog.md) goes on from here.
