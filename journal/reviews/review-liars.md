# Review: everything that the fault model allows, together

The attacker held f validators, one replica of each ledger, all relayers but one, any number of strangers, and the timing. Its goals were to stop an honest
source's lanes for more than ten seconds after a heal, to block a change of committee or the erasure of a key, to get two successors, to frame a validator, and to deceive a client.
Misbehaving leaders have a review of their own. Unless it says otherwise, every run below was of real processes, with 2 or 3 ledgers and 4 or 7 validators, on an overloaded machine.
The times are single runs. They show whether a lane stalls, and are no measure of speed.

## What broke

All five are stalls. None needed a forged signature, and only the last sent anything that could be shown to be false.

| the attack | before | after | kept as |
| --- | --- | --- | --- |
| An outgoing validator restarts, and the replicas serve no public | never delivered (180 s) | delivered, and its key erased | `an_outgoing_validator_can_still_hand_over_and_retire_where_the_public_is_shut_out` |
| A stranger has an old checkpoint signed again | never delivered (180 s) | delivered | `votes_on_an_old_checkpoint_do_not_displace_those_on_an_idle_sources_last` |
| A replica of the source answers each read with one message | worst message 21.6 s, at 35 a second | 1.9 s | `scenarios/short-reads.toml` |
| A replica of the destination grants a backlog slowly | 38 s, and rising with the run's length | 5.5 s | `scenarios/slow-grants.toml` |
| Two listed relayers queue costly junk | 37 s after the honest relayer's return | 0.2 s | `scenarios/junk-relayers.toml` |

**A replica listed only the sitting committee, and the founders.** From the block that ends an epoch, its members were the public, though they had yet to sign that
handover and to see it final. Every earlier test retired founders, whom the network file lists for ever, or left the public listener open. Now a replica lists every
committee of its ledger's era. A limit in time would not do, because a validator that was down for longer could never learn that it must erase its key.
So the number of listed keys grows with each change, as operators approve it.

A newcomer had the opposite trouble. It connects before it has a seat, and stayed with the public for up to ten seconds after. With two changes under a flood, the worst message took 7.3 s.
Its listing is now looked at every second, and with that and the fixes below, the same scenario gave 1.1 s.

**A relayer kept each validator's latest vote for a committee that it did not know yet.** Anybody may ask for a vote on an old checkpoint, and that vote is streamed too.
A relayer that was cut off from the source then certified the old checkpoint, saw no vote above it, and waited for as long as the source stayed idle. It now keeps the highest vote.

**Any beginning of a read was an answer, and whoever answered first sent the others to the back of the line.** A near replica also withheld the messages from its checkpoints,
so everything had to be read. At 110 ms each way to the honest replicas the lane kept up, and at 250 ms it did not. Now a reply must reach the end of what was asked for, or leave no room for
the largest message. An honest replica always did so.

**One fixed replica granted each lane's backlog.** The hedge only demands 2,048 messages a second, so a replica that granted 3,000 held a busier lane behind for ever.
The replicas now take turns of five seconds by the clock, so a faulty one costs only its turns. We did not make the hedge more demanding: it cannot tell a slow destination from slow grants,
and every threshold has an attack just above it.

The turns have a price, because the next replica does not know what is on its way. Three relayers on links of 100 Mbit/s drained 600,000 messages, in pairs of runs side by side:

| turn | uploads for each byte applied: fixed replica | with turns | seconds: fixed replica | with turns |
| --- | --- | --- | --- | --- |
| 3 s | 1.39, 1.26 | 1.73, 1.50 | 15.9, 12.5 | 17.7, 14.4 |
| 5 s, chosen | 1.12, 1.19 | 1.55, 1.31 | 12.6, 11.9 | 13.1, 13.3 |

This was not measured at full size. A ledger that tolerates two faulty replicas can lose two turns in a row.

**Standing and permits belonged to a connection, and a listed key may have 256.** Each new one queued a delivery with a true certificate and 262,144 empty messages, which only hashing shows to be false.
A relayer that had just restarted waited behind all of them. Standing and permits now belong to the key.

## What held

- A change of committee and the erasure of a key, with two Byzantine validators of seven that also offer false decisions, a dead ledger, a faulty replica in each live ledger,
  a tampering relayer and a stranger's flood from 40 addresses: `a_committee_changes_and_a_key_is_erased_past_f_liars_a_dead_ledger_a_flood_and_a_bad_relayer`. It was first run after the fixes.
- Seven changes while a ledger was dead, with liars of every role, and a relayer that then lost its disk. All was applied within a second of the heal.
- Three changes among repeated kills, one-way partitions and a validator that kept losing its disk, with clients that poll, repeat and send invalid transactions. The audit was clean, and there was no evidence against a quorum.
- In one process, the agreement's own test with 3,800 new seeds: committees of 4 to 7, longer storms, and a rival that expires at any moment. None decided twice or deadlocked. The simulation passed seeds 700000 to 700149.
- **Only read, with no weak place found and so no exploit run:** the signing rules; the clients' rules for "turned away", "not yet" and a used nonce; Python's retries.

## What is left

All of these were read, and none was run.

- A relayer's first delivery still waits for one check for each hostile key. On a lane of millions of messages, one check can take most of a second.
- A faulty replica that answers in full, and ever more slowly, can raise a caller's hedge to its ceiling. That adds up to a second.
- A validator's 32 unpaced streams of votes, and its one permit for each source to sign on request, are open to the public. A relayer that connects after a stranger hears of votes up to 200 ms late.
- A lying gateway can give Python's client the second-greatest nonce. The account's next nonce is then one that counts as used, and its owner must name nonces by hand.
