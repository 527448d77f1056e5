# Four hosts, from the documents alone

A model that had written none of Tidewater scripted this trial from the README, docs/operating and `--help`, before it read any source. It ran a debug build of `74513913`.

## The set-up

Four network namespaces on one bridge, each with a folder of its own, and a fifth for `init` and the governors. Each host made its own keys with `keys host`, and ran a replica of each of three ledgers, two of eight validators and a relayer.
The network was private, with `retention_s = 5` and the default `keep_bytes`. Each governor had a folder with only `network.toml` and one key.

| step | result |
| --- | --- |
| `keys host`, `init`, copy, `up`, a payment | Worked as written. |
| `backup` on one running host, and the runbook's `rsync` on each | Worked as written. Six payments followed. |
| One host's folder is deleted, put back and restored | `restore` said that nothing was lost. Its validators could not start. |
| They are replaced by committee.md | Worked as written. |
| All four of london's data folders are deleted, and restored | `restore` could not tell, and `health` named the loss. The governors were stopped at step 3. |
| With that passed by a `client.key` | The three lost payments were debited again, and the three inbound ones credited again. `positions` was as before, and agreed. Nobody typed a statement. |

## What got in the way

| what happened | the remedy |
| --- | --- |
| `recovery order` began the era, and then `reconcile` and `adopt` were "not allowed to read". They called as the public, although the `--key` in their hands may read. The error advised editing and restarting every node. The test of this case had copied a governor's key to `client.key`, which no page mentions. | `recovery` and `limits` call with the governor's key if the folder has no other. The test's governors now have only the network file. |
| The runbook's backup leaves out vote keys. So `up` restarted the lost host's validators every second, and the network had no margin. Nothing said that losing a second host first would cost a recovery's delay. | backups.md says both, and what to delete. |
| `status` was refused on a host. A reader is easy to list before `init`, and takes a restart of every node afterwards. | deploy.md says so. |
| deploy.md ended without a check or a backup, and said that a move needs every `network.toml` edited. | Corrected. |
| `load` wanted six ledgers, so this trial ran without load. | deploy.md names the key. |

## The commands, when no current copy is left

| who | commands | count |
| --- | --- | --- |
| each host | `restore`, and `up` or `nodes start` | 2 |
| anybody | `recovery propose` | 1 |
| each of two governors | `recovery order`, `recovery reconcile` | 2 |

That is five different commands that change anything. With four hosts and two governors they are typed 13 times, of which the recovery takes five.
The runbook also has two that only read: `health`, and `limits claims` for each other ledger. Replicas that still run must first be stopped. Each other ledger's two governors type `recovery adopt`.

A database was not tried here. By its runbook it needs PostgreSQL's own restore, the same three `recovery` commands, and `debit_lost_payments()`.
