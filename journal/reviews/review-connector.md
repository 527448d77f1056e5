# Review: a hostile connector

The attacker controls every reply and stored record behind one ledger's connector socket, and their timing, but lacks the agent's key.
Its goals were to get two conflicting headers signed, to pass a cap, to stall other lanes or a change of committee, to have a validator named, to crash the agent, and to make a command say something untrue.
The exploits are in [`hostile_connector.rs`](../../testing/e2e/tests/agent/hostile_connector.rs) and [`connector_check.rs`](../../testing/e2e/tests/connector_check.rs). Each was run on the real binary before its fix.

## What broke

| attack | before | the fix |
| --- | --- | --- |
| Commit two steps and lose both replies. The second request holds the first step's header, with a valid HMAC. Roll the store back, let the agent sign another header at that height, and then serve the old record | The agent signs stored headers on demand, so it signed both, although `last_signed` was intact | A session signs the last step's header, and writes it to `last_signed`, before it sends any record that builds on it |
| Lose replies until that branch holds a snapshot, which takes about 17 steps. Roll back, have a payment certified and applied, and then present the branch without its old headers | The restore check takes a header below the snapshot for pruned, and so for present. The agent signed a lane of two messages with two different roots | The same. No snapshot can now be later than the agent's last signed header |
| Make the active agent exit, and give its standby a store that lacks the last heartbeats | The standby had read `last_signed` only when its process started, and signed a second header | The file is read in each session, so two agents on one machine can share it |
| Fail the step on a notice or a refund for an unknown account, or on an amount of zero. Any user of another ledger could stop such a ledger with a notice | `connector check` passed all three | It presents each |
| Credit every asset as EUR | It passed | The check's network has a second asset |
| Store `numbered` after the outcomes of the same step, which leaves those sends pending for ever | It passed | One step numbers sends and settles them |

## Why this fix

The HMAC was treated as proof that a record belongs to the ledger's history. It proves only that the agent once proposed it. The new rule makes the two the same for everything that is signed later.
It costs one signature in each session. Its price is that a store which loses a step after a restart, even one that nobody saw, now needs a recovery.

Two other fixes were considered, and not built. Refusing every header that cannot be found would let one Byzantine validator stop a ledger with a header that is rightly pruned.
Storing each header's signature would not help, since the connector would then hold both signatures.

## What held

- **Run:** amounts up to 2¹²⁸ - 1, extreme expiries, empty senders and undefined reasons for refusals caused no panic, and passed no cap. While the connector held its reply, the committee changed, the other lanes went on, and no evidence appeared.
- **Read, and not run:** a record cannot be moved to another key, ledger or network, and a step from another history fails the check of its parent. The codec counts a reply's fields before it decodes them.
  Refusals only leave more room in the second pass, so its assertion holds. Addresses are escaped when printed. The gateway has a bulkhead for each ledger, and clients verify what they read.

## What is left

[agent.md](../../docs/operating/agent.md#the-restore-check) and [connectors.md](../../docs/building/connectors.md#what-the-promises-rest-on) state these limits.

- A connector can still fork its own ledger if `last_signed` is absent or stale, if a standby has its own file, or during a recovery. Closing the first two needs a synced write for each step, in a store that the agents share and the connector does not control.
- It can acknowledge what it did not credit, and send what it did not debit. Only the caps bound the second, and nothing but the senders' own choice of ledger bounds the first.
- A reply may be 256 MiB, and a held send keeps its whole reply in memory. That was read, and not run. The connector shares the agent's machine, and can stop the agent more simply by replying `FAILED_PRECONDITION`.
- A connector's error text reaches the operator's log as it is, so it can forge lines there.
- The gateway and the commands were not attacked by running them, and no delay to other lanes was measured.
