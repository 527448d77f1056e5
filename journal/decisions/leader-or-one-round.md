# A leader, or one round

## The problem

The committee [votes once](agreement.md), on each source apart. We chose that from a test of a bare engine and from arithmetic, and it has
a price: each beat, a validator signs six times and a replica checks five certificates. Those were [six cores of 22](pace.md) in the first
profile. A leader can put all sources into one value, to be signed and checked once. So we built that too ([experiments/leader](../../experiments/leader)).

## The two designs

**One round.** A validator sees a final checkpoint, journals it and signs it. A relayer adds up 27 votes.

**A leader.** The 40 validators run the ledgers' engine, `simplex`, over the ledgers' kind of links and journal.

1. The leader waits for this beat's checkpoints, and proposes a *slate*: each source's height, with a finality proof for each that rose.
2. The others check the proofs and that no height falls, and vote twice, all to all, with Ed25519.
3. Each signs the decided slate once, with BLS. The engine's own votes would convict nobody, so this round cannot be left out.
4. A relayer adds up 27 votes. The sum certifies every source in the slate, and a replica checks it once.

It runs in two ways. A **rotating** leader has one slate, as on the ledgers. A **stable** one stays until it fails, or for a quarter of an hour.

We gave it what help we could. A leader proposes before the last slate is decided. Checkpoints are journalled during the vote, and slates
not at all. The engine's certificates go to 3 peers, not 39. Neighbouring seats never lead in a row. Its timeouts are set for each setting, where
the one round has none to set. It lacks changes of committee and recovery from a lost disk, and met no attackers but those below.

## The numbers

The whole network under `tidewater bench`: 40 validators, six ledgers, 20,000 messages a second for 12 s, of which the last 8 or 9 are measured.
One binary, 69f99aa with the patch, plays all three sides, on the same seed and in an order that changes each time.
**The 32-core machine was shared** with builds and tests. The same work varied by a quarter in cores and up to 80% in p99, so only large differences count.

Every run of the series is listed, as p50/p99 in milliseconds.

| | | send to receipt | final to applied | cores | audit |
| --- | --- | --- | --- | --- | --- |
| healthy | one round | 112/182, 103/235, 111/185 | 58/114, 43/121, 55/117 | 17.3, 13.8, 14.5 | all clean |
| | stable | 137/231, 143/223, 116/184 | 80/153, 82/144, 74/103 | 17.7, 15.2, 15.8 | all clean |
| | rotating | 159/312, 119/188, 113/174 | 89/192, 74/107, 76/101 | 18.2, 14.1, 15.3 | all clean |
| 13 mute | one round | 119/191, 119/189, 97/159 | 75/115, 74/115, 39/94 | 17.4, 17.9, 15.0 | all clean |
| | stable | 151/408, 122/421, 122/371 | 87/319, 78/331, 79/287 | 17.9, 14.5, 17.1 | all clean |
| | rotating | 246/488, 262/511, 213/428 | 178/427, 197/435, 157/362 | 14.8, 14.7, 13.2 | all clean |
| 13 mute in a row | one round | 120/192, 100/164, 125/204 | 76/121, 42/93, 76/127 | 18.5, 14.5, 16.2 | all clean |
| | stable | 152/4069, 443/4755, 230/4219 | 94/3994, 365/4334†, 151/4145 | 15.3, 15.4, 15.8 | all clean |
| | rotating | 322/4149, 293/4198, 827/4252 | 244/4088, 215/4112, 773/4174 | 15.9, 15.1, 15.0 | all clean |
| 13 silent | one round | 124/193, 104/169, 106/231 | 76/113, 49/95, 51/109 | 15.9, 13.8, 15.5 | all clean |
| | stable | 147/232, 147/739, 121/178 | 85/165, 85/550†, 77/102 | 16.6, 15.9, 16.6 | all clean |
| | rotating | 190/299, 147/226, 169/245 | 117/212, 85/155, 101/176 | 17.2, 17.0, 19.2 | all clean |
| three continents | one round | 272/375, 312/428, 286/397 | 227/322, 255/360, 239/335 | 17.2, 15.7, 16.2 | all clean |
| | stable | 639/826, 710/879, 726/976 | 577/758, 649/803, 661/898 | 19.7, 19.8, 18.5 | all clean |
| | rotating | 761/1060, 798/1136, 752/1037 | 691/983, 737/1071, 688/979 | 13.0, 12.6, 12.5 | all clean |

† Something else probably held the machine up: the source ledgers, which do not wait for the committee, had over three times their usual p99.

*Mute* validators vote and sign, but from second 4 never propose, and the sitting leader is one of them. They have every third turn, or 13 turns in a row.
With no leader, mute is the same as honest, but for a restart. *Silent* ones do nothing from the start. *Three continents* has the links of
`three-continents.toml`, and its silent region.

- **Healthy, the tail is a draw.** The one round is 20 to 40 ms quicker from final to applied at the median, in each run. At p99 **each kind of leader
  won two runs of three** from send to receipt, by 1 to 47 ms, and lost the other by 49 or 130.
- **Mute leaders cost a timeout each.** Rotating leaders pay it on every lap, which doubles the median. A stable leader pays once and is then as quick
  as before, so its p99 here overstates a long run: it is one stall in 9 s. But that stall is 4 s if the 13 are in a row.
- **Silent ones** are skipped after a second, and cost either kind of leader little more than a healthy committee does.
- **Across continents it takes 2.2 to 3.1 times as long** from final to applied at p99, and misses the target of 400 ms in every run. The one round met it in every run.
- **The leader wins on the replicas' cores**, everywhere: 8 to 10 against 10 to 12 in the median runs. On a healthy network its validators
  spend that and a little more. Where rotating leaders stall or are far apart **it wins on all cores too**, 12.6 against 16.2 across continents, but by certifying less often.

## What failed, and the wrong guesses

- We expected one signature for six to make the leader cheaper. A slate is over 3,000 votes between 40 processes, and the healthy validators took
  8 to 11 cores where the one round's take 4 (single runs, before the tuning). Passing each certificate to all 39 took perhaps one more.
- We had reckoned 550 ms to a certificate across continents, and measured a p99 of 760 to 900 until applied. A stable leader's slate was decided 310 ms after its proposal in its own
  region and 422 in the far one, where light needs 220 and 330. With 13 silent, each step waits for the slowest of 27, and for its sync.
- We took that delay for too short a pipeline. Going from 8 slates in flight to 32 changed nothing: 697/848 against 704/870, final to applied.
- The first series used that depth on one site too, and a wait of 30 ms for late sources. Two stable runs went badly, one with a median of 1.8 s.
  We suspect that a busy machine splits beats into more slates, which make it busier. We broke off, shortened the pipeline and lengthened the wait.
  That is not proven: a trial of the short pipeline also had a median of 1.4 s, with cores to spare and slow ledgers. No run of the one round did that.
- At first the validators deposed the first leader while they were starting, so that the mute ones would have missed it. They now wait for each other.

## The choice

One round. It is about as quick at p99 when all is well, quicker at the median everywhere, and far quicker with mute leaders or long links.
It needs no timeout that suits the distance, no links between all validators, and some 800 lines fewer.

The leader's one real gain, fewer pairings, does not need a leader: since 321a2bc, which these runs predate, a replica checks a block's
certificates together. We only reasoned about a stable leader that proposes just before each timeout. It could add
nearly 300 ms to every message for its whole term, and never be deposed.
