# Review: a guilty quorum

The attacker holds the vote keys of a quorum, of every committee that it goes on to seat, and listed relayers. The ledgers, their
governors and one relayer are honest. Everything ran on real processes, with 3 ledgers and 4 validators, at a load average of 50 to 80
on 32 cores, so no time here is a figure for speed. The tests are in `crates/cli/tests/accountability`.

## What broke

| | what happened | the cause, and the fix | test |
| --- | --- | --- | --- |
| 1 | **A true payment was lost through two honest recoveries.** The quorum forged the same message in both eras. The second time it was passed over, and took the payment's number all the same. The balance ended 10 short | A message that is passed over left no entry, and the lane resumed at the first forgery in a list made from entries. Now every delivery leaves an entry that ends at the cursor, and the lane resumes where the two trees part (`e61edd6`) | `repeated_forgery.rs`, first |
| 2 | **The governors could not adopt in any useful time.** A forgery of 20,000 messages repeated every other one of an earlier forgery. We stopped `recovery adopt` after well over a minute; the first adoption had taken a second | It fetched and hashed the block once for each entry. Now it does so once for each block (`5a2e132`) | `repeated_forgery.rs`, second |
| 3 | **Two false certificates of one height, at two destinations, named nobody** in three minutes | The monitor compared a suspect only with true certificates. Now it compares suspects with each other, and takes a true certificate from any destination while a dispute is open (`bff1cea`) | `escapes.rs`, first; the relayer's `a_true_certificate_that_only…` |
| 4 | **Every ledger dropped two conflicting certificates.** The quorum handed over, filled the log with its successors' equivocations, and froze the lane with a dispute | A full log took the conviction of the sitting committee only. Now it takes the first of each committee that the ledger has followed, and so keeps already (`bff1cea`) | `escapes.rs`, second |
| 5 | **Evidence could be neither listed nor exported** behind 14 true handovers, 13 of them to new committees of 1,024 | Checking the chain took longer than a listing's 20 s, every time. A listing now gives the ids that it could not check, `export` has no time limit, and `recovery propose` warns (`66fa7a5`) | `long_chains.rs`, first |
| 6 | **A relayer that started took 19 s to freeze a recovered source**, behind 12 such handovers. The quorum chooses the number | The monitor learnt the era from the roster, which first verifies every change. It now reads the recovery itself, as rule 8 says. It took 0.2 s behind 14 (`e85c32d`) | `long_chains.rs`, second |
| 7 | **True handovers filled every ledger.** In one minute 95, among 1,024 keys, took a replica of each ledger from 30 MB to about 150 MB. Nothing froze, and a recovery waits for a day | Nothing bounded their rate. A ledger now takes on 16,384 seats a day (`230c038`) | `true_handovers.rs`, `a_quorum_cannot_fill…` |
| 8 | **`recovery examine`, which an adoption needs, failed** after two deliveries of 3.1 million empty messages. By arithmetic a block with both, and its entries, exceeds a frame | `4e96198`, from the review of a captured ledger, refuses such a delivery. We checked that it does | that review's |
| 9 | **A forged handover at height 0 froze nothing** in three minutes. The quorum had given two ledgers rival decisions, so the relayer kept none of the source's handovers | Only the true end of its epoch contradicts it. The monitor now asks the source for that header when its roster lacks it | `true_handovers.rs`, `a_forged_handover_at_height_zero…` |

Rows 1, 3, 4, 5 and 9 failed as the tests stand before their fixes. Rows 2, 6 and 7 were measured with earlier forms of their tests, which
printed the figures above. The two tests of `long_chains.rs` take two minutes, so they run only with `--ignored`.

Row 9's test was wrong twice. With one true payment before it, the old code froze the lane too, by that payment's certificate. And a version that restarted the
whole source failed with and without the fix: with every validator silent, the source did not answer again, we think because a restart needs the validators' word.

Row 7 is a new rule, and replaces none. [evidence-without-chains.md](../decisions/evidence-without-chains.md) rejected a limit on handovers because a quorum
could use it up. This one is a rate, so it returns by itself, and a recovery starts a new count. A quorum that uses it up could refuse to rotate anyway.
We did not lower `MAX_MEMBERS`: that slows the growth and does not bound it.

Two of the monitor's tests used decoys of one height, which now convict their signers. Each decoy has a height of its own now, and the assertions are the same.
The fixes of rows 1 to 7 added 320 lines to the product's sources and removed 131.

## What held

- **A forgery behind four large true handovers, with two rival decisions given to two ledgers**, froze after 9.5 s. We did not find out where the time went.
- **A flood of true evidence that freezes nothing**, from 12 connections with three listed keys, competed for the pool's eight places. The lane froze 1.4 to 1.8 s after the
  forgery, in three runs. Each piece that is recorded uses up the log's budget, so the flood ends.
- **One delivery of 4.1 million empty messages**, before `4e96198`, was applied in 5 s and frozen within 2 s of the relayer's start. The report on it took 1 GB.
- **Framing** was only read. An honest source's checkpoints never clash, so it needs a forged signature. Proofs of possession bind both keys, and the memo compares every byte.
- **Applying a true message twice**: we found no way, by reading, but the one that `protocol.md` states.

## What is left

All of these were read and not run. [forgery-gaps.md](../decisions/forgery-gaps.md) says what became of the first four.

- For a source that is off its chain, the monitor sees only a destination's last handover and the first beyond that chain. It misses a forged one at a pruned height
  between them, if a true one follows. Any false message or count still freezes.
- A forged acknowledgement stands after the freeze. A day later its messages are pruned, and a forgery that ends among them cannot be disputed.
- Guilty validators can show a relayer any number of changes that no ledger has, and it keeps them in memory.
- `recovery examine` took a delivery's era from the first copy in its block. A faulty leader could put a copy with another era before it, and the lane would resume too late.
  It now prefers the copy of the era that the block's header shows. No test plays that attack.
- `recovery examine` holds every forged message in memory, and no command makes evidence from two certificates that an operator holds.
- While a roster lags, a captured destination can make the monitor ask for endings, which shares a rate limit with the reading of that roster.
