# Review: a crowd of customers

The attacker has 3,000 funded accounts, any number of addresses, no listed key, and the gateway. All nodes and governors are honest, and the limits are the defaults.
The networks had two ledgers and four validators, in development builds on a busy machine, so no time here is a measure of speed.
The tests are in `crates/cli/tests/crowd.rs` and `http/budgets.rs`. Each attack was seen to work before its fix.

## What broke

**1. A payroll was finally refused for a rate.** About 90 accounts borrowed all spare state. A listed bank then had room for 58 gaps in its nonces. Its payroll had to wait for the
lane's budget, the retries came in no order, and each further gap retired the lowest: 1,608 of 2,000 transactions ended as "the nonce is retired".
Now a transaction that would open a gap for which there is no room is told to try later, and a gap is retired only once it is ten minutes old. All 2,000 are paid.

| option | why not |
| --- | --- |
| Never retire a gap | An account that has abandoned a few nonces could never skip one again. |
| Retry in order in the Rust client | It helps no other client, and not the gateway's callers. |
| A bitmap of nonces | It raises the limit 64 times, and leaves the failure. |

The ten minutes are a new timer, and replace none: only age tells an abandoned nonce from one that waits. An account that abandons nonces faster than it has room for must now fill them, or wait.

**2. A flood of handshakes shut out listed keys.** A handshake had its own queue only if it came from a node's address, or from one at which a listed key had called since the node started.
With 1,000 callers from ever new addresses, a listed key at a new address failed 20 times in 20. After a restart that is every listed relayer and client on a machine of its own.
Now a caller puts its key and a signature into its TLS server name, and each listed key has a queue. The table of addresses is gone.
The first version still failed 2 times in 20, because the node accepted hundreds of connections before it read any. It now yields after each.
The name is in the clear, so an eavesdropper learns who calls, and can fill that one key's queue. A secret from a key exchange would have hidden the key, and could have been repeated just as well.

**3. The public's memory had no bound.** A reply was counted once it was encoded. A caller that closed its window had one small reply counted, and whole blocks or thousands of refusals queued behind it.
A replica grew by 1 MiB for each `Follow` and 6 MiB for each `Submit`, until the test stopped at 768 MiB. The limits on calls allowed 16,384 of them.
An open call also kept 7.5 KiB that was not counted, which came to 940 MiB. All three now count against the public's 256 MiB.

**4. One caller stopped every payment at the gateway.** It posted 12,000 transactions with a used nonce. They held the credit of the session that all callers share, and an honest payment got 503 after 30 s.
With 4,000 it waited 10 s, or 4 s if their account did not exist. Giving credit back for each kind of refusal would have missed transactions that a replica takes and then drops.
So a transaction of under 1 KiB now waits for no credit. The gateway's count of places bounds those.

**5. The gateway repeated what it had refused.** It answered 503, kept the transaction, and sent it to every replica again for as long as any other request kept the session open.
After one round of 3,000 posts, each replica got about 1,000 a second with nobody asking. The gateway now forgets a transaction when it says to try again.

**6. Any caller could spend the share of a contract's deployer.** A hostile contract called one that only replies, and replied to the reply. The honest contract cannot tell that from a call,
and its second reply was charged to its sponsor, with nearly a million fuel. A reply to a reply now traps. This was shown with real books in one process (`crowds.rs`), and not on a network.

## What held

- **The mempool.** 3,000 accounts sent different calls to each replica for 20 s, 7,500 a second to each, so that four budgets were admitted and one executed. A listed payer's slowest of 20 payments took 207 ms.
- **Unread replies to `Read`** were already counted: 1,024 calls for 2 MiB each lost their connections.
- **Rivals for one nonce.** Each replica was sent another transaction for each nonce, 80 MB each in 20 s. Blocks took 92 MB of the 320.
- **By reading only:** the two positions of an asset add up to minus what is in flight, so a source within its room never meets a cap or the suspense account. Every reply and refund is within what its message paid for.
  A sponsor's debt grows with what it takes, so no order of sizes keeps one with less debt out. A closed listener serves nothing before the key is known to be listed.

## What is left

None of these was run.

- Each replica admits a whole budget, and a transaction that execution skips pays nothing. So different transactions for each replica, which each open one gap too many, may put up to four budgets
  into blocks. The first fix opened that way. Charging for them would let a faulty leader use up an honest sponsor's share by repeating one.
- A nonce whose gap is still unfilled after ten minutes of contention can be retired.
- At the gateway, transactions of 1 KiB and more still share one queue, and 16,384 waiting requests fill a ledger's places. Only a proxy can ration those.
- Enough connections fill the kernel's queue at a port, which listed keys share unless a firewall guards it.
- The limits in [budgets.md](../decisions/budgets.md) stand: a large transaction waits for as long as contention lasts, and a full lane rejects. One rich account can also use up an asset's room with transfers that are refunded.
