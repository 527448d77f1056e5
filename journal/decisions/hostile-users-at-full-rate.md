> **Superseded** by [budgets.md](budgets.md).

# Hostile users at their full rate, and what the review had left

Every figure here is from one run on a machine that others were using, with a load average of 40 to 230. Counts and processor
times can be trusted. Latencies are upper bounds.

## What the attack cost, and why

`hostile-users.toml` had missed with a p99 of 938 ms. We played its behaviours apart on two ledgers, with a profiler.

| found | how we knew | change |
| --- | --- | --- |
| The attackers sent 4 to 25% of their rate, so the earlier figures may be of a weaker attack | Their own counts. All 27 shared six threads, where the flood's tasks delayed the rest | One thread each. They now keep 70 to 100% of it on two ledgers, on 2.5 cores with the load. A request counts only once its connection takes it |
| Handshakes used P-384 | It was 0.9 of the 2.2 cores of one ledger's handshake threads, and 1.1 of the attackers' 3.1 | X25519 alone, and 0.1 of a core for strangers' handshakes |
| Choosing a connection to close walked all of them, under a lock that peers take for each read | 0.5 of those 2.2 cores | A lock for each room, and counts that are kept as connections come and go. With the row above, the threads took 0.5 of a core |
| A plain loop took up to 6 ns for a unit of fuel, so a destination's budget was more than a core | [The prices](fuel-prices.md#after-the-change-of-dispatch) | Branches cost more |
| A transaction of 65,536 transfers holds its lane for 150 to 350 ms | A run in which none got in had a p99 of 156 ms. One in which two did had two spikes, and 283 ms | None. See below |

**A wrong guess.** We expected that receipts were late because the payer reads from replicas where it has no credit. With processor
time to spare, the p99 from applied to receipt was 15 ms under all nine behaviours.

**With and without the limits.** `experiments/hostile-users/two-ledgers.toml` has 5,000 payments a second and all nine behaviours
against one ledger. `no-limits.patch` turns off the rate limiter, the quotas and the scheduler of the public's processor time. It
leaves the prices, the destination's budget and the mempool's shares, so it is stronger than the code before these limits was.

| | end-to-end p99 | worst lane | replicas' memory | disk | at the end |
| --- | --- | --- | --- | --- | --- |
| with the limits, a third of the machine idle, 12 s | 171 ms | 160 ms | 2.9 GB | 0.6 GB | audit clean |
| with the limits, the machine full, 8 s | 568 ms | 392 ms | 3.0 GB | 0.5 GB | audit clean |
| without, the machine full, 8 s | 23,020 ms | 20,939 ms | 12.1 GB | 9.2 GB | 3.7 million messages undelivered after 20 s |

**At full size it still did not pass.** Every play shared the machine with builds. Two had the present attackers, and 20 s of attack.
Both audits were clean.

| cores for the network, the load and the attackers | end-to-end p99 | worst lane | the network's memory |
| --- | --- | --- | --- |
| 15, before we halved the bytes that strangers may hold | 23 s | 10.6 s | 20.6 GB |
| 26, with 6% of the machine idle | 868 ms | 995 ms | 15.6 GB |

In the second, the p99 was about 77 ms before the attack. Most of the wait was from final to applied (591 ms at the p99), leaders changed
about 27 times, and the attackers had 3.4 million messages applied, against the payers' 0.5 million. From two ledgers we estimate that the scenario
needs about 30 of 32 cores. So a quiet machine may not be enough, and the bulk senders' messages are the next thing to bound.

## The disk was the limit

These are single runs with 12 to 16 s of attack, on the same machine when little else ran. The disk's rate is over eight of those seconds.

| code | folders | end-to-end p99 | written, MB a second |
| --- | --- | --- | --- |
| at most 8,192 messages in a transaction | disk | 496 | about 300, by the folders' growth |
| and 0.2 of a core for callers without credit | memory | 279 | |
| and at most 1,280 KiB in a transaction | memory | 127 | |
| the same | disk | 412 | 355 |
| and a congested ledger refuses bulk, unless the reserve takes it | disk | 319 | 307 |
| and the reserve then takes only single messages | disk | **261** | 333 |

With the folders in memory the scenario passed, so the processors were not the limit, as we had estimated. Each byte that a bulk sender gets in is written twelve times: in the source's block, in its outbox and in
the destination's block, on four replicas each. All 24 replicas share one disk of about 350 MB a second here, and a payment's seven syncs wait behind those writes.

A configured rate cannot know what the disk has to spare at the moment. So a replica whose blocks take over 20 ms, and whose last transactions included a small one, now tells large ones to try later.
An occasional single large message is exempt, as it is from the shared rate. Fifty accounts that send only such messages could still take two fifths of the rate, and 128 accounts all of it; the scenario's attackers do not try that.
The last two rows differ by no more than such runs vary. [performance.md](../../docs/reference/performance.md) has full runs.

**A change that we undid.** We also had the bench size the shared rates for the busiest ledger's share of the load, and not for all of it (`543a3dc`). The p99 was then 221 ms.
A second reader objected that this weakens the attack in a failing scenario, and does not mend the system. That is right, and the bench sizes them as before.

## The review's seven findings

| finding | change | test |
| --- | --- | --- |
| Allowances of bytes had no bound together | One rule for bytes and fuel: allowances together get the shared rate once more, and beyond it their clock runs at 1/32. A transaction counts for 128 bytes beside its messages, and the allowance is doubled to make up for that | `the_allowances_of_many_accounts_do_not_add_up_to_unbounded_bytes`, `the_smallest_transaction_counts_for_no_less_than_its_size` |
| Calls to a forwarding contract held up their lane | A source now lets out at most twice its rate, so three times may be passed on. The default rate is halved, so that six ledgers stay within one destination's budget | `all_that_a_source_lets_out_can_be_passed_on_without_holding_up_its_lane` |
| Rivals for one nonce all entered blocks | The leader proposes one, and the rest leave the mempool when it is executed | `of_the_transactions_that_share_a_nonce_only_one_gets_into_a_block` |
| A few sponsors kept large transactions out of the mempool | A middle tier for one message of the largest size. It takes about 40 sponsors to fill | `a_few_sponsors_who_fill_all_they_can_leave_room_for_a_message_of_the_largest_size` |
| Many addresses starved a caller without credit | A /24 counts for at most 4 callers and a /16 for 16 (in IPv6, a /48 and a /32). The larger share of one who has paid ends after a minute | `a_stranger_is_not_starved_by_the_many_addresses_of_one_subnet`, `one_payment_does_not_buy_a_larger_share_for_ever` |
| New addresses used up the handshake thread | The same, and nodes' addresses have a queue of their own | `a_node_connects_while_strangers_have_used_up_the_time_for_handshakes` |
| Anybody's claim delayed a backlog | Strangers' claims are kept apart from those of listed relayers | `a_strangers_claims_do_not_delay_a_listed_relayer` |

The tests of the first two rows were seen to fail before the change. The scenario's attackers now use a /16 for each address, so the
grouping by prefix does not help it.

**Options not taken**, all by reasoning.

- To trap every call beyond the forwarding rate would also trap honest calls that had queued in an outage.
- To stop the allowances' clock altogether gives a hard bound, but a ledger whose honest load exceeds its configured rate would
  remember every account, and refuse each in the end.
- To charge a rival in execution would let a faulty leader drain an account's allowance by repeating its old transactions.
- To keep one transaction for each nonce in the mempool would let a user give the leader one that must wait and the followers one
  that need not, and so have an honest leader deposed.

## What is left

- An attacker with addresses in hundreds of /16 prefixes still shares 0.2 of a core equally with a caller that has not paid
  lately, and 0.1 with that caller's handshake. A relayer is such a caller until its first handshake after a replica's restart.
- Beyond 512 hostile sponsors, each adds 1/32 of an allowance to the default rates.
- A large batch waits for as long as its ledger is congested and has small senders, however honest it is.
- A bad signature suspends its connection, but in processor time it still costs us more than its sender.
- Accounts cannot be given back. Contracts and their storage can.
