# A second reading of upgrades, repairs, an operator's word, and the two Python programs

This is a reading of commit `3c2386ef`. Nothing was built or run, so no find has been reproduced. "Sure" means that the code shows every step of the sequence.
Line numbers are those of that commit. `node/` is `crates/ledgers/reference/node/src/`.

I found no sequence that forks a ledger or leaks a payment. Only find 1 can pay twice, and it needs a second payment by other means.

## Finds that are sure, worst first

### 1. On an EVM ledger an expired order is still executed

`crates/ledgers/evm/contracts/src/Council.sol:41`, and `crates/relay/host/src/execution/recorded_actions.rs:26`, against `docs/operating/limits.md:42` and `161`.

1. Governors sign a pay-out that is valid for a day. The sealers vote for its action.
2. The owner, such as a slow multisig, has not voted when the day ends. The order is void by the guide, and the sealers no longer propose it.
3. The governors settle with the payee outside, or decide not to pay, and give no other order on that lane.
4. The owner's vote arrives a week later. Any account that has the action calls `execute`, and the claim is paid.

An action has no deadline, and a vote neither expires nor can be withdrawn. The sealers' replay then records the order, with a warning in its log.
Any other executed action on that lane voids the votes, so a second order cannot pay the claim again.
**Fix:** begin each order's action with a call that reverts after the deadline. This release upgrades the gateway anyway. Until then, list it as a known issue, and say that a rival action cancels it.

### 2. One Byzantine replica defeats `tidewater vouch`, which reports success

`bin/tidewater/src/commands/vouch.rs:63`, and `66` to `77`.

The command asks every replica of the ledger, also those of other hosts, and believes each answer.

1. Three honest replicas of four have a cold backup, and wait for a word.
2. The fourth tells the command that its store is current, and tells its peers that it is not.
3. The command counts it, gives the word to one replica, and prints "The ledger goes on". The ledger needs two, and stands.
4. Each repeat, on any host, counts two already, and gives no further word.

The liar can also answer `unproven` with another height. Every run then fails with "still catching up". The only way on is to stop the liar, or to cut the command off from it, and nothing names it.
**Fix:** offer the word to every waiting replica of this host, and compare only their heights. A replica checks the height itself. Print "goes on" only when this host's replicas vote, and else say how many have the word.

### 3. One Byzantine replica can stall the collection of missing proofs for hours

`node/sync/missing_proofs.rs:81` to `85`, and `106` to `130`.

1. A replica lacks a run of proofs, as after an upgrade from a release that skipped some. It has a million later blocks.
2. A peer claims a huge `sealed`, and answers "not mine" until the search has reached the newest block.
3. It then answers each piece with random signatures, just within the timeout of 2 s. They are verified only at the end.
4. The walk down takes 16,000 pieces, or nine hours. `join_all` waits for it, although the honest peers have answered.

That repeats for each round of 4,096 heights. Meanwhile those blocks have no receipts, and a repair cannot end (`quarantine.rs:249`).
If the sealer waits for such a proof, the replica does not vote, since `may_skip_proof` is gone. The liar's silence then stops a ledger of four for that round, which is shorter because the store has stopped growing.
**Fix:** verify the lowest signature of each piece before the next request. Assemble as soon as enough peers have given valid signatures, and drop the other requests.

### 4. The SQLite example answers a key with another payment's id

`crates/ledgers/sqlite-example/ledger.py:114`.

`send alice london bob EUR 100 "" K` is followed by `send alice london carol EUR 5 "" K`. The second exits with 0 and prints the first id, whose status becomes `delivered`. Carol is never paid.
PostgreSQL refuses the same key with other contents. Owners copy this example.
**Fix:** compare the stored send with the new one, and fail if they differ.

### 5. The SQLite example gives out an id twice after a restore that needs no replay

`crates/ledgers/sqlite-example/ledger.py:336` and `378`.

1. The agent is stopped, and the gate stays open. The owner takes a backup.
2. An application sends, and gets id 7.
3. The file is lost and restored. It lacks no step, so there is no `Replay`, and only `Replay` skips ids.
4. The next send gets id 7. The first application asks for `status 7`, and is told that its payment was delivered.

PostgreSQL skips ids at every restart. The guide's "Skip ids" stands only under the calls of a replay, so other connectors will do the same.
**Fix:** call `skip_ids` where `serve` draws its new run, and say so in `connectors.md`.

### 6. A word can go unrecorded, or be recorded with another height

`docs/concepts/trust.md:33` and `damage.md` promise that the chain keeps it.

- **Under rules 1** the event is dropped (`crates/relay/host/src/execution/header.rs:73`). The command still prints "its next block records your word". Only the block's flag remains. **Fix:** say so in the command and in both pages.
- **One Byzantine replica** makes the command give one word, as in find 2. It claims a current store to that replica alone, which starts, and then tells the others that it votes. They start behind two voting peers, see only one word, and refuse each block with the flag (`node/consensus/driver.rs:535`). After 64 blocks the word is dropped (`node/progress.rs:367`), and the stores are sealed. The fix of find 2 mends this where a host has two replicas.
- **The event's height** is that of the block before the record (`header.rs:31`). If a faulty leader makes the first block, the event says that the operator vouched for height 813, although the word named 812. **Fix:** describe `after` as the place of the record, or put the vouched height into the block.

### 7. The steps of the upgrade can leave the earlier release unable to start

`docs/operating/upgrade.md`, its third line and step 3, and `bin/tidewater/src/commands/upgrade.rs:87`.

- The page says to make the changelog's changes to configurations first. One of them is `single_copy = true`, which the earlier release refuses, so a running replica does not survive its next restart. `upgrade --check` cannot pass without that line or a mirror. If it then fails elsewhere, "start the earlier release again" fails too. Only the check's own message warns of this.
- For a network of `up`, `upgrade` writes that line before it converts the databases. Those come first because they are the likeliest to fail, and after such a failure the earlier release now refuses replicas whose data is unchanged.

Removing the line mends both, and nothing is lost.
**Fix:** tell operators to write it after step 2, and to remove it before going back. Call `declare_local_network` after the databases.

## Suspected

- **Python can take a replaced receipt if two events share a block.** `client.py:643` takes a receipt's era from its block's header. If one block applies a forgery and then adopts the recovery, the forgery's receipt counts as one of the new era. `adoptions.py:40` likewise goes from an adoption straight to the era of the parent block, so a gateway can hide the first of two adoptions in one block. I saw no rule in the host against either block, and did not read whether a leader can build one. **Fix:** ask for the adoption of the receipt's own era too, and compare places within a block.
- **A read-only folder of keys passes `upgrade --check`.** The changelog lists it, but a node only warns and starts. If that first start durably marks the logs as copies, no word counts afterwards. A store without a seal then has no proof either, even once the folder is writable. **Fix:** let the check refuse such a folder.
- **A forked ledger has a way on only if its own state holds the evidence** (`node/validator_reports.rs:93`). If its replicas stop before a block has recorded it, the other branch's header bars them, and `skip_validator_checks` no longer helps. At that commit a waiting recovery passes through `permit_recovery`. The deletion of the lossy procedure must keep that, or count evidence in the mempool.
- **A faulty sealer can log an order that has no deadline.** `agenda.rs:121` accepts it, since only the intake refuses one. It is the known issue of the faulty leader, on another kind of ledger, and needs the owner's vote too.

## Smaller ones

- The comment at `missing_proofs.rs:37` says that no header of an abandoned era counts. One does once the store has pruned past its height. The replica then signs only that header's true ancestors, and I found no harm in that.
- `evm upgrade` says that it is safe to run again. Without `--code` that deploys the code anew and loses the votes so far, also after a finished upgrade. A run that times out prints no hash. Print it when the deployment is mined, and compare the installed code first.

## What held

- **Upgrades.** Old orders, blocks, steps and results keep their bytes and digests, and no list can begin with a new marker byte. No new check applies to a recorded order. A kill between a store and its mirror, or between two nodes, is mended by a repeat. An old `last_signed` reads as synced. The new gateway deploys its own `Actions`, appends its one variable, and the sealers' replay ignores the call that installs it.
- **Repairs.** The file list is replaced by a rename, and a file leaves it before it is removed. A start that is killed while it copies a source completes that copy before it overwrites the other store. `sign_ancestors` signs nothing that is not linked by hashes to a header of the replica's own.
- **Rejoining.** f validators can neither permit a word nor bar one beside an honest quorum. A Byzantine replica cannot take a word, or record one that nobody gave. `skip_validator_checks` overrides no header, and replaces no proof.
- **The SQLite replay** is atomic for each step, names conflicts, and posts an unposted credit once.

The changelog has a step for each break that I saw, except for the order in find 7. I compared the HTTP guide, the connector's protocol, the SQL views and the Python client, and not the text or JSON of every command.
I did not read the migrations from schemas 6, 19 and 20 beyond this change, the backfill, or the earlier generations' share of the disk.
