> **Partly superseded** by [two-listeners.md](two-listeners.md).

# What strangers and liars can make a node spend

From a review of the code by someone who did not write it. The options were reasoned about, not measured, unless a
number is given. Measurements are from small networks on a shared, busy machine.

**Rations, not budgets.** The replica had one budget of 128 MiB for submissions in hand, and answered "try later" beyond
it. Whoever filled it first kept out everybody else, including an honest relayer that had yet to prove itself, and a
connection that had proved itself was not counted at all. A share for each connection does not help, since connections
are free. So what is in hand now goes on the connection's ration, which throws out a hoarder and never refuses a newcomer.

**Count fields, then decode.** The alternative was to pack each list into one `bytes` field. That changes the protocol
for every client and must be remembered for each new list. One codec under all services covers requests and replies.

**Keys are the one thing that is slow to decode.** Checking them lazily would have changed which error the specification
and its vectors give for a bad key. A reader now takes an allowance of keys. The replica's router allows none, and
gives a frame that has some to that peer's own threads. Large frames [have since followed](floods.md).

**A lone report of an accepted certificate.** Waiting for f + 1 replicas is simplest, but a liar could then vouch for
heights and withhold the certificates while only one honest replica is in reach. Hence credit: a lone report is passed
on, and a replica runs out of credit if nobody bears it out.

**An entry for each acknowledgement.** Comparing counts alone would show that something was forged, and not where the
certificate is. An entry names the block, and it also covers a delivery whose lane is true and whose counts are not.

**The validators' 4.3 GB under two flooders.** It did not recur on small networks: with 19 validators, 6 of them lying, and
3 ledgers, the two that collected levelled off at 23 MB of heap and the others at 5 or 6. The figure was taken just before
e25528c, when any reader made a validator collect, so all 27 did. That fits, but was not run again at full size. By
calculation most of a flooded collector's memory was empty slots in maps that held one vote each; the votes are now boxed.

**Looked at and left.** Thirteen validators who pad their false votes to 1,024 lanes can fill a ledger's 8 MiB of
evidence. They are named in doing so, and evidence that freezes is kept regardless, but a later lone liar would be recorded
only by validators and relayers.

## A main job with flooders

The sample main job has no `flood` in it. With four flooding validators and two flooding relayers, a short one took 26.5 cores and had a p99 of 302 ms,
against 14 and 130. All of it stayed within the bounds above, which were too generous:

| what a flooder could have | cores | now |
| --- | --- | --- |
| Every validator checking every certificate, by asking each to pass them on | 2.7 | About one a second for each source |
| A pairing every 100 ms for each connection that had been caught | about 2.3 | All who were caught queue for one turn, which lasts through the penalty |
| A validator asking its source for heights that do not exist yet, and a quick "no" | not measured alone | It first waits for its stream to bring the height, and is slow to say no |

The first two brought it to 22.1 cores and 227 ms. With the third and a beat of 64 ms it was 25.4 cores, of which the attackers' own were 5.2,
and 207 ms. One run each, on a shared machine. We left new connections' first check alone: any pause there is also an honest relayer's wait after a restart.

Our first version of each went too far, as a review found: it starved a relayer that had been caught once, hid a newer certificate behind a late one,
and dropped a request for a height that the stream then skipped. The runs above are of that version.

A review found that each of the three also cost somebody honest. Those who were caught did not queue for their turn, so one flooder could keep it for ever
from a relayer that had slipped once; now they queue, at the same number of checks. A round kept its last certificate, which at a handover need not be its
highest. And a request to sign was dropped if its height seemed to be coming, though a stream can stop or leap; it now waits up to 0.6 s to see. None was measured again.
