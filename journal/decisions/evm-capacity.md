# Defaults that a chain can keep up with

**The problem.** Lanes into a chain had a database's budget and window: 12 MiB a second, and 393,000 messages. That is eight minutes of a chain's work. An acknowledgement also takes over two seconds, which passed for an outage and lifted the window.

**The floor.** With blocks of 30 million gas, couriers apply about 800 transfers a second from two lanes. An acknowledgement takes two to three blocks, so about 2,000 messages must be allowed to wait.

| option | by arithmetic |
| --- | --- |
| Only a lower budget. | The least burst is 21 MiB, or 57,000 transfers at once. |
| Only a smaller window. | The budget refills it in a tenth of a second, so fair shares never come into play. It is also lifted after two seconds. |
| Count each byte 64 times. | Sources, the contracts and the audit would all need a second cost function. |
| **256 KiB a second, a base of 4 s, and a window that always binds.** | Chosen. Governors can change the first and the last by their usual orders. |

A window admits a transaction whole, and one can hold 8,192 transfers. So a transaction may cost at most 512 KiB on such a lane. The least base is 16 KiB, since 127 lanes of 1 MiB are seven minutes of work.
No earlier release has this kind of ledger, so no old block replays differently. The usual limits of an entry are covered by digests, so `init` writes the 4 s into the entry.

## Measurements

One run each, with the tests' build on a busy machine. For the flood, two ledgers offered 2,000 transfers a second for 20 s in transactions of 20, with four validators. Every audit was clean.

| | before | after |
| --- | --- | --- |
| flood: p99 from final to applied | 33.1 s, and rising with its length | 7.9 s, level |
| flood: p99 from offered to applied | 33.1 s | 64.0 s |
| `evm-inbound.toml`: rate and p99 | 499 to 501, 2.1 to 2.7 s ([earlier runs](evm-couriers.md)) | 498, 2.1 s |
| `mixed-ledgers.toml` | 594, 2.5 s (the same) | 585, 4.0 s, at a load average of 300 |

## What it costs

- Senders wait in place of their messages, also while the chain is halted.
- The flood's last sixth went at 130 to 340 a second, while the chain had room. Whether the senders' retries or their shares held it back was not found.
- A window grows only with acknowledgements. In a test with two lanes, one that began at 500 a second had 100 of its first 1,500 messages told to try later.
- A chain's own sends have no window, and replies wait for none. The documents list that as a limit.
