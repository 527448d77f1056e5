# Review: one faulty replica that leads

Somebody who did not write [the rotation of leaders](../decisions/rotating-leaders.md) attacked it for an hour, as one replica of four with a relayer of its own.
Each exploit failed as a test before its fix. The simulated ones are in `crates/replica/tests/ledger/bad_leader.rs`, where real replicas run on simulated time.
The figures from processes are single runs of a development build on an overloaded machine, with two ledgers and 300 messages a second.

## What broke

| | the attack | before | the fix | after |
| --- | --- | --- | --- | --- |
| 1 | **A relayer alone grows the timeout.** It gives each leader a large delivery that begins one message earlier than the others' do. Nobody can fill in the outline, so every view waits for half a timeout, and the next timeout is three times that. | No block for 3.4 s within 20 s, and growing | The wait before asking for a block is at most 100 ms and half of a usual view | 0.32 s |
| 2 | **A leader grows the timeout.** It has its view both notarized and given up, and shows one replica the first. That replica skips another leader than its peers do, so the next view lacks a vote and lasts as long as it may. Two slow views are more than f. | The liar's delay doubled in each round, to a stall of 2.8 s | A usual view is at most 200 ms longer than that of the (f + 1)th quickest leader | 1.5 s, for two views |
| 3 | **A leader stops the inbound lanes.** Its blocks seem to deliver the next messages, under false certificates that are slow to check. Honest leaders continued after whatever the unexecuted blocks held. Forged transactions used up a sponsor's share in the same way, and a true certificate with another lane's messages had the true delivery dropped. | 5.4 s on processes (`forge`) | A leader counts only verified certificates for its own ledger, and only transactions that its mempool has checked | The next leader proposes them |
| 4 | **A leader fills every disk.** It pads each block by a few megabytes, which is too little to be late. No budget counts what execution skips. | 25 MB a second on each replica; on processes 0.7 GB from 78 blocks (`garbage`) | A rate limit for each leader on bytes without effect: the ledger's own budget and 1 MiB a second | 55 blocks passed in 40 s, of about 500 turns |
| 5 | **A peer keeps a replica from catching up.** A download never asked a peer again that had failed once, and lasted while anybody supplied a block before each timeout. | One block a second | A download ends once more than f peers have failed and it has gained a block | Ready within 8 s |
| 6 | **A peer keeps a replica from restoring.** It answers for each chunk after 1.9 s. That allows 0.7 MB a second, and peers keep a snapshot only until they have made two more. | A snapshot of 3.5 MB was not restored in 10 s | Each question goes to the peer that has taken least time | Restored |

The first two have one cause: the timeout follows the views, so nothing that an attacker can add to a view may follow the timeout as fast.

The fourth adds a rule, and replaces none. We considered checking every item before voting, which puts signatures on the path to finality, and still admits a true delivery that was applied long ago.
A bound on the size of one block cannot do it either, since a backlog needs large blocks. The limit does not try to recognise a bad leader: it is the same for all, and an honest one stays below it.

## What held

- **Making a replica fetch each block**, so that the next view waits. We expected this to grow the timeout. It does not, because the replica that waits measures only one slow view, and its own timeout sets the wait. The test is kept.
- By reading only: a block cannot differ from its digest, and one with an absurd height is never stored. Blocks on trial are bounded for each peer. A block that is dated ahead gains no budget, and delays a checkpoint by a second at most.

## What is left

None of these has an exploit, unless it says so.

- Attack 2 still costs two views of about 0.75 s in each round, and can shrink the successor's blocks. In theory a leader could keep two replicas skipping two different leaders, and so slow three views, until the lists are cleared.
  Deriving the list from the final chain would remove the cause.
- Only final blocks count as waste. A block that gets a vote and never becomes final is stored too, but its leader is then usually skipped.
- The limit counts bytes, not work. The false certificates of attack 3 still cost each replica a few tenths of a second for each block.
- A guilty quorum's delivery that does not continue the applied messages passes the mempool, and counts against the honest leader who proposes it, until the lane is frozen.
- A peer that forwards an honest proposal first owns its place on trial, and can push it out again.

## What the fixes cost

We played two scaled-down copies of `narrow-links.toml`, with and without fixes 1 and 2, once each at a load average near 180. No difference stands out from the noise.

| messages a second; answers, p99 (2 s allowed) | without | with |
| --- | --- | --- |
| 25 Mbit/s and 8,000 a second | 1,473; 2.0 s | 1,548; 2.3 s |
| 9 Mbit/s and 3,000 a second | 666; 3.4 s | 775; 2.6 s |

An earlier run at 9 Mbit/s, with all the fixes and a failed leader skipped for 20 s, fell from 700 messages a second to under 10, and recovered when the links healed. We did not find the cause.
Our guess is that the client's window filled with transactions which only the skipped leader held.
In that run, and in a drain of about 240,000 messages past three lying relayers, no replica logged a refused proposal. Nothing was measured at full size.
