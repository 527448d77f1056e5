> **Partly superseded** by [budgets.md](../decisions/budgets.md) and [two-listeners.md](../decisions/two-listeners.md).

# A review as a hostile user

Someone who had not written the limits attacked them for an hour, with funded accounts and any number of addresses.

## What broke

Unless the row says otherwise, the exploit was run against the code before its fix, and worked.

| exploit | what happened | fix | test |
| --- | --- | --- | --- |
| One call to a contract that loops over `table.grow` | In a release build, every replica of the destination died of a stack overflow, and again after each restart | The interpreter's portable dispatch. See below | `no_loop_overflows_the_stack_of_the_thread_that_runs_it` |
| Idle sockets from as many addresses as a server has places | A tie closed the highest address, so a validator, peer or payer there was closed as soon as it came | An address is singled out only above 1/64 of the ration. Otherwise credit and age decide | `idle_handshakes_from_many_addresses_keep_nobody_out`, `idle_connections_from_many_addresses_do_not_keep_a_newcomer_out` |
| Bad signatures on many streams of one connection | Its waiting streams were handed all the permits to check signatures while it was suspended. An honest batch had no answer in 30 s | A free slot goes to a waiter that runs. Relays wait outside the scheduler, and batches are checked in chunks | `connections_that_are_suspended_for_bad_signatures_hold_up_no_other_batch` |
| Queries and junk from ever new connections | A payer's receipts, which come on a connection without credit, were 4 s late | An address's connections share credit, a new connection keeps its address's place, and reads of old blocks are scheduled | `a_payers_other_connections_share_its_credit`, `an_address_gains_nothing_by_reconnecting_for_each_step` |
| Contracts that pass every lane's fuel on to one lane | After 3 s, 720 of 1,044 calls were applied | Fuel is limited for a whole ledger | `calls_that_contracts_pass_on_pile_up_on_no_lane` |
| The same, once forwarding had a rate that makes a lane wait | The backlog moved to the lanes before: 220 of about 500 calls came through | A contract's call that is passed on beyond that rate traps | the same |
| 200 accounts, each within its allowance of fuel | 216 million fuel a second, which is more than a destination burns | Allowances refill more slowly while together they exceed the shared rate | `the_allowances_of_many_accounts_do_not_add_up_to_unbounded_fuel` |
| Accounts that each take what is left of the mempool (found by reading) | An account that held nothing could take the last byte, and each fresh account had its own share | Shares belong to sponsors, and half is kept for those who hold little | `accounts_that_each_take_what_is_left_leave_room_for_a_payment` |

**The stack overflow.** By default `wasmi` dispatches by tail calls in builds without debug assertions, and relies on the compiler
to make them. In our release binary the handlers of `table.grow` and `memory.grow` ended in a call and not a jump, so each turn of a
loop took stack. It came to light when `hostile-users.toml` was first played with such a binary. The portable dispatch is a plain loop.
The test passes with either dispatch in the dev profile, so it guards only when run with `--release`. With the fix, a release binary
played `hostile-users.toml` to its end. We have not measured how much slower that dispatch is, nor measured the prices again.

**A payer that had stopped sending got no receipts.** On a busy machine, one of seven runs of the small test with all nine behaviours still lacked 349 receipts after 120 s. Another took 103 s in place of 16, presumably for the same reason. A payer's credit ends with its payments,
and it then had one share among some 200 addresses, which we calculate is less than following the ledger costs. A caller that has ever earned credit now has 64 shares. None of the next 24 runs waited.
An attacker that pays once from each address has as many, and so cuts the share of readers and first-time payers by up to 64 times.

**A wrong first fix.** We first counted allowances in the shared bucket of fuel. That refused honest calls at 300,000 messages a
second, which grant 150 million fuel a second. They now have a bucket of their own.

## What held

With all nine behaviours on one ledger of two, in the dev profile, every honest payment was applied and the audit was clean.

## `hostile-users.toml`

It has not passed. It was played twice at full size on a quiet machine, both times before the stack overflow was fixed, and did not
finish. With `junk`, `queries` and `connections` alone, for 27 s, the audit was clean and the rate held, in 6.1 GB, but the end-to-end p99
was 378 ms against a limit of 300. It was 203 ms before the attack began, and the machine was short of processors.

After the fix, with checkpoints every 30 ms and on a machine with a load average above 100, it finished at the full rate with a clean audit. Its p99 was 1,146 ms.

## What was left

These came from reading, and [have since been addressed](../decisions/hostile-users-at-full-rate.md).

- Accounts' own calls to a forwarding contract can exceed the forwarding rate by their allowances, and the lane then falls behind.
- Allowances of bytes have no bound together, and a small transaction counts for 48 bytes but stores several times that.
- Transactions that share a nonce all enter blocks, and only the first counts against the shared rate.
- A few sponsors can keep the first half of the mempool full, and so delay others' transactions above 128 KiB.
- A caller without credit, such as a new client or an unlisted relayer, shares 0.4 of a core with all of an attacker's addresses.
- Handshakes from ever new addresses can use up the handshake thread, which validators and peers need in order to reconnect.
- Anybody may claim a backlog's chunks, and so delay each by half a second.
