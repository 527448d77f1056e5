# What sources share in a validator

## The problem

A review with three keys of one ledger served 98 headers with 1,024 lanes each. Validators signed them. The votes were too
large for the frames of the one vote stream, so all 30 lanes stopped, and they overflowed the write-ahead log, so a
restarted validator refused its own file.

Lists of the wrong length are now invalid everywhere, so all checkpoints of a network have one size. We then read the
validator, the aggregator and the client for everything else that one source could fill.

| shared | how one source could fill it | the bound now |
| --- | --- | --- |
| The vote stream, the signing thread, the log's syncs | Valid headers as fast as it can sign them | 25 checkpoints a second from each replica, with a burst of 200 |
| Memory | Replies of 64 MiB to any question | A limit for each kind of reply, from the number of ledgers |
| The validator's one thread | Lists of handovers, whose keys are slow to decode | Decoded on another thread, for a quarter of a core at most |
| The folder of evidence | Forks that name ever new committees, one file each | 16 files for each source's forks |
| The recent votes that answer a request to sign | Its own votes push the others' out | Each source's newest vote stays |
| An aggregator's time | A recovery that seats 1,024 members who all flood | A source's members share one budget |

## Where to limit the rate

| option | verdict |
| --- | --- |
| In the signer | Leaves the cost of verifying headers, and protects no relayer |
| Pause a stream that is over its limit | A reader that was paused itself would read its whole backlog at that rate |
| One limit for each source | One Byzantine replica could use up an honest ledger's limit |
| **One limit for each replica; over it, turn to another** | Chosen. A new stream begins at the newest checkpoint |

An honest ledger cuts 13 checkpoints a second. A captured one gets at most 100 a second through four replicas, and the
vote stream allows each source about 400. These figures are arithmetic. The test with real processes shows that other lanes
go on, and does not measure their latency.

An aggregator still opens one connection to each member that a recovery names, up to 1,024 for a source.

## The write-ahead log

A log that was zeroed, random or of another format opened as new, because a record that did not decode was empty space.
It now begins with a checksummed version, and a new log already holds a record. So there are three outcomes: it is read;
it is of another version, which stops the process and changes nothing; or it is damaged, which is logged and counted, and
the file is kept. We chose to rejoin after damage rather than to stop, because a validator with an empty disk is already
allowed for, and a stopped one costs one of the 13. Damage to the newest records alone still looks like a power cut before
they were written, and an old copy of the file cannot be told from the current one.

## A validator that stays behind

An aggregator kept each seat's last 128 votes, so a needed validator that stayed 128 checkpoints behind never completed a
quorum. A larger buffer only moves the limit. A full buffer now first loses votes that a certificate covers, and then the vote
with the greatest `age >> leading zero bits of its digest`. All seats keep the same few old checkpoints, with no
coordination. The test has a lag of 800.

## One copy of each decision

The simulation had its own voter and its own aggregator for each source, and both had drifted: they lacked the guard
against "pruned", the handling of recoveries, early votes, and the check that a certified handover names the awaited
committee. `Voting` and `SourceAggregator` now hold those decisions with no I/O, and the processes and the simulation only
carry their questions and answers. The rule for which of a replica's messages wait for a sync is a pure function too, and a
vote that does not decode now waits.

Once they ran together with the validators' own chain of committees, seed 6 stopped a lane. A validator that had learnt the
new committee from one source signed another source's next epoch, and could then no longer sign its handover. The signer
now reads a source's handovers first.
