# The check at full size, with lost writes, a failover and a replay

**No payment was lost, repeated or reordered, and no answer was false. P4, P29 and P46 were broken, by lateness or by a proof that showed too little.**

One play of [`chaos/full`](../../testing/checker/chaos/README.md#the-check-at-full-size) on release programs of `01cbc6fd`: nine ledgers of four kinds, 40 validators of which 13 lie, and 23 faults. It carried 5,981,905 messages at 18,105 a second, and recorded 198,330 answers.
It shared its 32 cores with a build and two tests, so its times are pessimistic. It lacks the later fixes of the archive, of polls and of reopened receipts.

| promise | what happened |
| --- | --- |
| P4 | While delivery was promised, its p99 was 11.6 s. It was 12.2 s after every process was killed, and 15.6 s after the replay. |
| P29 | Two proofs lacked an outcome that the destination had already given. Both were asked for while four ledgers changed their keys. The cause is not known. |
| P46 | Seven streams fell over ten seconds behind. The three that were printed were 10.6 to 11.4 s late, after a restart of everything. |

The power cut lost 31,626 sectors, and the replay put back 13,937 sends. Of 66 promises, 57 held. Six more count as broken only through those three causes.

## A first play failed by its own fault

The SQLite example's file became unreadable as soon as the model of a disk was preloaded into its connector. After the power cut it lacked a step, and its agent refused to sign, as it should. We stopped that play without a verdict.
By reading, the model opens and closes each file that it saves, which drops the process's POSIX locks, and the application's writes bypass it. We did not force that. The example is now only killed, so its behaviour after a loss of power is still untested.

[A later check](archives-under-faults.md) forced that and mended it, and found the cause of the two proofs.
