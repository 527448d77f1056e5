# The journal

One entry for each design decision: the problem, the options with their measurements, what failed, and the choice.
Entries are records of their time. Older ones name files and types that have since moved or been renamed, and the
[glossary](../docs/reference/glossary.md#older-names) translates them. [docs/](../docs) describes the system as it is now.

| folder | what it holds |
| --- | --- |
| [decisions](decisions) | Design decisions, with the options that were tried. |
| [measurements](measurements) | Runs, their figures and where the time went. |
| [reviews](reviews) | Attacks, second readings and checks of the promises. |
| [bugs](bugs/README.md) | One entry for each bug, with an index of its own. |

## The ten entries that explain today's design

Each begins with a summary.

| entry | status |
| --- | --- |
| [Why the committee votes once](decisions/agreement.md) | current |
| [One vote a round for all sources](decisions/votes.md) | current |
| [Range proofs, and how close hashing is to its floor](decisions/range-proofs.md) | current |
| [How relayers race without wasting the race](decisions/racing-relayers.md) | current |
| [Who decides on the next committee](decisions/committee-agreement.md) | current |
| [Evidence without chains](decisions/evidence-without-chains.md) | current |
| [Eras: one recovery for a guilty committee, a fork, a restored backup and a missed handover](decisions/eras.md) | current |
| [Caps, and no held transfers](decisions/caps.md) | current |
| [One cost and one budget](decisions/budgets.md) | current |
| [A new leader for every block](decisions/rotating-leaders.md) | current |

## Bugs

Each [bug's entry](bugs/README.md) says how one bug showed, who found it, its cause, its fix, its test and its cost. [The checks of the promises](reviews/promise-checks.md) records each check from outside, and [another page](measurements/cost-of-the-fixes.md) what the fixes have cost. [One table](bugs/open-bugs.md) has the state of every known bug.

## The checks since `42474383`

| entry | status |
| --- | --- |
| [The leads and small faults of the checks of `42474383`](reviews/leads-of-42474383.md) | current |
| [A check of clocks, forks, full disks and altered frames](reviews/check-of-faults.md) | current |
| [A check of the upgrade, standby agents and the journal](reviews/check-of-the-upgrade.md) | current |
| [The recorded check of `0fe20c73`](reviews/check-of-the-record.md) | current |
| [A reading of the fixes of the archive and the gateway](reviews/reading-of-the-archives-fixes.md) | current |
| [A reading of the fixes of databases, moves and the journal](reviews/reading-of-the-databases-fixes.md) | current |
| [The archive's store](decisions/archive-store.md) | current |
| [Filling an archive's gaps from the other copies](decisions/filling-an-archives-gaps.md) | current |
| [A moved agent needs its own proof and its operator's word](decisions/moving-an-agent.md) | current |
| [Send ids go on from the clock](decisions/send-ids.md) | current |
| [Leases for a state sync](decisions/state-sync-leases.md) | current |
| [The full runs of CI in the round for bugs](measurements/ci-runs.md) | current |
| [Timeouts, retentions and shares](reviews/timeouts-and-shares.md) | current |
| [What the fixes of sends, marks and the archive's store cost](measurements/cost-of-the-safer-sends-and-archive.md) | current |

## One history for each ledger

| entry | status |
| --- | --- |
| [A second reading of replays, successions and copies](reviews/review-replays-and-successions.md) | current |
| [A second reading of upgrades, repairs, an operator's word, and the two Python programs](reviews/review-upgrades-and-repairs.md) | current |
| [The agent's journal, and the replay](decisions/agent-journal.md) | current |
| [Two failure domains, and copies that are never mixed](decisions/failure-domains.md) | current |
| [One history for each ledger](decisions/one-history.md) | current |
| [What shows it, and three runbooks as typed](reviews/one-history-audit.md) | current |
| [Deleting the restore that lost blocks](decisions/deleting-lossy-restores.md) | current |
| [Upgrading data that holds a restore](decisions/upgrade-after-the-deletion.md) | current |
| [Telling a store's failover from its restore](decisions/failover-or-restore.md) | current |
| [A ledger proves that it is whole, or its operator vouches for it](decisions/operators-word.md) | current |
| [The gate opens only in a run of the server that the agent has checked](decisions/send-gate.md) | current |
| [The successor of a ledger that has ended](decisions/succession.md) | current |
| [Tests run the rules that ship](decisions/testing-rules-2.md) | current |
| [The time that a backlog has left](decisions/time-left.md) | current |
| [An outcome that the books cannot post stands, as an unposted entry](decisions/unposted-entries.md) | current |
| [Speed after the lossy restore was deleted](measurements/after-the-deletion.md) | current |
| [Speed after the gateway's feeds and the shorter step](measurements/after-the-feeds.md) | current |
| [Speed after the spare shares and the watermark beside the step](measurements/after-the-spare-shares.md) | current |
| [The check at full size, with lost writes, a failover and a replay](reviews/check-at-full-size.md) | current |
| [Archives under faults, SQLite in a power cut, and the weakened checks](reviews/archives-under-faults.md) | current |
| [The gateway's one layer, Python's `follow`, and two stalls](reviews/review-gateway-layers-and-stalls.md) | current |
| [Where the time goes](measurements/where-the-time-goes.md) | current |
| [What limited `banks.toml`](measurements/what-limits-banks.md) | current |
| [Sharing a round's hashes, signatures and paths](decisions/sharing-a-rounds-work.md) | current |
| [512 ledgers, and the loss of a region](measurements/wider-and-regions.md) | current |

## Restores, privacy, the checks and the next rules

| entry | status |
| --- | --- |
| [Backups of running stores, and restores from the newest copy](decisions/backup-and-restore.md) | current |
| [CI in stages](decisions/ci-stages.md) | current |
| [What a full lane may hold up](decisions/full-lanes.md) | current |
| [A transaction that was called invalid stays invalid](decisions/invalid-for-good.md) | current |
| [Keeping history by size, in place of holds](decisions/keep-by-size.md) | current |
| [A margin of validators for each source](decisions/margin-by-source.md) | current |
| [Recognising copied logs of votes](decisions/sealed-logs.md) | current |
| [A database's second copy, and the sends of a restored one](decisions/second-copy.md) | current |
| [Changing the signed bytes once](decisions/signed-bytes-2.md) | current |
| [The SQL send debits by itself](decisions/sql-send.md) | current |
| [An era and a salt in every body](decisions/stamped-bodies.md) | current |
| [Statements are CSV, and no field is guessed](decisions/statements.md) | replaced by [the deletion](decisions/deleting-lossy-restores.md) |
| [Who may read](decisions/who-may-read.md) | current |
| [Review: backups, restores, SQL sends and statements](reviews/review-restores-and-sends.md) | current |
| [Attacking rules 2 on paper](reviews/signed-bytes-2-review.md) | current |

## Rules 2, many ledgers, outages and sets of payments

| entry | status |
| --- | --- |
| [Building the committees of rules 2, and the switch](decisions/building-the-committees-of-rules-2.md) | current |
| [A change of committee among 100 validators](decisions/changes-among-many.md) | current |
| [Each destination checks what it has accepted](decisions/checkpoint-audit.md) | current |
| [Draining a backlog: flow control and the executor](decisions/drain.md) | current |
| [An archive for each inbound lane](decisions/inbox-archive.md) | replaced by [the deletion](decisions/deleting-lossy-restores.md) |
| [The last known losses around restores](decisions/last-losses.md) | replaced by [the deletion](decisions/deleting-lossy-restores.md) |
| [Relayers of many lanes](decisions/many-lanes.md) | current |
| [Validators of many sources](decisions/many-sources.md) | current |
| [The Python verifiers: two forms, native pairings and one outside checker](decisions/python-verifier-under-two-rules.md) | current |
| [Building the checkpoints of rules 2](decisions/rows-in-one-type.md) | current |
| [Sets of payments, runs of outcomes, and packed keys](decisions/sql-sets.md) | current |
| [Windows that follow the destination, and queues that the disk bounds](decisions/windows.md) | current |
| [What the work on many ledgers and on drains gained](measurements/wide-and-drains.md) | current |
| [Review: sets, windows and drains](reviews/review-sets-windows-and-drains.md) | current |
| [A recorded check of keys, leaving and restores](reviews/runbook-check.md) | current |
| [Checking rules 2 from outside](reviews/rules-2-from-outside.md) | current |

## EVM chains, keys, leaving and the target

| entry | status |
| --- | --- |
| [Five failures when keys, leaving and the EVM first met the whole suite](bugs/bug-checks-after-keys.md) | current |
| [Finding a node that has moved](decisions/address-records.md) | current |
| [Building key revisions](decisions/building-key-revisions.md) | current |
| [Closing lanes, and leaving](decisions/closing-and-leaving.md) | current |
| [Three losses of a database](decisions/database-losses.md) | current |
| [The contracts for EVM chains](decisions/evm-contracts.md) | current |
| [Reaching an EVM chain: logs, nonces, couriers and the local chain](decisions/evm-couriers.md) | current |
| [Full load over HTTP](decisions/http-batches.md) | current |
| [The replica's speed: what limits a drain, a round and the capacity](decisions/replica-speed.md) | current |
| [A backlog's messages stay in their buffers](decisions/shared-buffers.md) | current |
| [Fewer passes over a backlog](decisions/fewer-passes.md) | current |
| [Rolling upgrades](decisions/rolling-upgrades.md) | current |
| [Sealers replay the chain into the ordinary host](decisions/sealers.md) | current |
| [Cold sends, and the copies of a step](decisions/sql-cold-sends-and-drains.md) | current |
| [A database's step in one round trip](decisions/one-round-trip.md) | current |
| [The watermark beside the next step, and fewer copies in a step](decisions/watermark-beside-the-step.md) | current |
| [Busy lanes get the spare shares of a step](decisions/spare-shares.md) | current |
| [A shorter send, with its rules written once](decisions/sql-shorter-send.md) | current |
| [Review: the shorter send, and a step in one round trip](reviews/review-shorter-send-and-step.md) | current |
| [Review: spare shares, the watermark beside the step, and fewer passes](reviews/review-spare-shares-and-the-watermark.md) | current |
| [A wide network that is short of processor time](decisions/wide-overload.md) | current |
| [What each role costs from 6 to 128 ledgers](measurements/cost-by-width.md) | current |
| [`target.toml` on many machines](measurements/target-on-many-machines.md) | current |
| [Review of the EVM ledger](reviews/evm.md) | current |
| [A second review of new keys and leaving](reviews/keys-and-leaving.md) | current |
| [A home for each rule](decisions/a-home-for-each-rule.md) | current |
| [Keeping a chain's contracts and its host in agreement](decisions/evm-agreement.md) | current |
| [Defaults that a chain can keep up with](decisions/evm-capacity.md) | current |
| [The gaps that key revisions left](decisions/gaps-of-key-revisions.md) | current |
| [The cost of a sharded relayer](decisions/sharded-relayers.md) | current |
| [Planners for governors, and restores in the simulation](decisions/simulating-restores.md) | current |
| [Each feature through each interface](measurements/features.md) | current |
| [The check with every kind of ledger](reviews/every-kind.md) | current |
| [Four hosts, from the documents alone](reviews/new-operator.md) | current |
| [Review of key revisions, leaving, batches and a round of speed work](reviews/review-keys-and-leaving.md) | current |

## Votes and certificates

| entry | status |
| --- | --- |
| [A leader, or one round](decisions/leader-or-one-round.md) | current |
| [One aggregate signature, or a list](decisions/signatures.md) | superseded |
| [From votes to certificates](decisions/collector.md) | partly superseded |
| [Validators only read, sign and answer](decisions/validators-only-sign.md) | current |
| [What sources share in a validator](decisions/source-isolation.md) | current |
| [Consistency proofs after pruning](decisions/consistency-archive.md) | current |
| [A validator's log that was zeroed](decisions/zeroed-logs.md) | current |
| [One write-ahead log](decisions/one-write-ahead-log.md) | current |

## Changing the committee

| entry | status |
| --- | --- |
| [Changing the committee without stopping](decisions/rotation.md) | partly superseded |
| [Handing in a proposal, and letting it expire](decisions/proposals.md) | current |
| [A handover can be signed late](decisions/late-handovers.md) | current |
| [Nobody follows a committee that is not on its own chain](decisions/own-chain.md) | current |
| [A change of committee stopped traffic for a second](measurements/committee-changes-cost.md) | current |

## Evidence and recovery

| entry | status |
| --- | --- |
| [The rules of evidence](decisions/evidence.md) | partly superseded |
| [Four gaps in the handling of forgeries](decisions/forgery-gaps.md) | current |
| [Disputes, and time in checkpoints](decisions/disputes-and-time.md) | partly superseded |
| [How a relayer finds a forged certificate](decisions/watch.md) | partly superseded |
| [Recovering from a committee that lied](decisions/recovery.md) | superseded |
| [Adoptions list every applied leaf, and committees hold no names](decisions/adoption-in-pages.md) | current |
| [Asking the validators before a ledger starts](decisions/restores-and-clocks.md) | current |

## Delivery and backlogs

| entry | status |
| --- | --- |
| [One bundle for each destination and round](decisions/bundles.md) | partly superseded |
| [Clearing a backlog](decisions/backlog.md) | current |
| [Message bodies: inside the destination's consensus, or beside it](decisions/bodies-beside-consensus.md) | current |

## Limits on ledgers, users and callers

| entry | status |
| --- | --- |
| [Limits on what one ledger can do to another](decisions/limits.md) | partly superseded |
| [Assets without a home](decisions/assets-without-a-home.md) | current |
| [Rates and quotas for users](decisions/fair-shares.md) | superseded |
| [Hostile users at their full rate, and what the review had left](decisions/hostile-users-at-full-rate.md) | superseded |
| [Pricing contracts against their worst cases](decisions/fuel-prices.md) | current |
| [Two listeners in place of the processor scheduler](decisions/two-listeners.md) | current |
| [Sharing a replica's processor among its callers](decisions/processor-shares.md) | superseded |
| [What strangers and liars can make a node spend](decisions/strangers.md) | partly superseded |
| [One replica that sends large frames](decisions/floods.md) | current |

## The reference ledger's consensus

| entry | status |
| --- | --- |
| [The ledgers' engine: `simplex` without `marshal`, and execution after ordering](decisions/ledger-engine.md) | current |
| [The engine's journal, and the runtime under it](decisions/engine-journal.md) | current |
| [One sync a view](decisions/one-sync-a-view.md) | partly superseded |
| [Stable leaders](decisions/stable-leaders.md) | superseded |
| [How long to wait for a leader](decisions/failed-leaders.md) | superseded |
| [Finding a slow leader quickly](decisions/slow-leaders.md) | superseded |
| [Executing before the last vote](decisions/early-execution.md) | current |
| [Progress on narrow links](decisions/narrow-links.md) | current |
| [Ledgers that span regions](decisions/distance.md) | partly superseded |

## The reference ledger's state and storage

| entry | status |
| --- | --- |
| [The books](decisions/books.md) | current |
| [A failure of the host is never a verdict](decisions/host-failures.md) | current |
| [Storage](decisions/storage.md) | current |
| [Repairing damaged stores](decisions/damage.md) | current |
| [Catching up](decisions/catching-up.md) | current |
| [A replica that fell behind stayed behind](decisions/falling-behind.md) | current |

## Clients, the gateway and the transport

| entry | status |
| --- | --- |
| [The client: when to send a transaction again](decisions/client.md) | partly superseded |
| [Submitting a transaction](decisions/submitting.md) | partly superseded |
| [Answers that cannot be wrong](decisions/answers.md) | partly superseded |
| ["Cannot tell" is an answer](decisions/cannot-tell.md) | current |
| [How the explorer knows, without costing the network anything](decisions/explorer.md) | current |
| [Times for the stages that no header records](decisions/stage-times.md) | current |
| [Why the gateway's reads fell behind](decisions/gateway-lag.md) | current |
| [Admission, and repeats from memory](decisions/gateway-admission.md) | current |
| [One feed for streams and polls](decisions/gateway-feed.md) | current |
| [Lookups on threads of their own](decisions/lookups-on-their-own-threads.md) | current |
| [The archive](decisions/archive.md) | current |
| [A file of payments](decisions/files-of-payments.md) | not shipped |
| [Statements and webhooks](decisions/statements.md) | current |
| [The cut-off](decisions/cut-off.md) | not shipped |
| [An archive and a fork of its ledger](decisions/an-archive-and-a-fork.md) | current |
| [A replica's service](decisions/replica-api.md) | partly superseded |
| [The transport: gRPC, with our own dialling and our own door](decisions/transport.md) | current |

## Latency and throughput

| entry | status |
| --- | --- |
| [The baseline](measurements/baseline.md) | current |
| [When to make a block, and when to cut a checkpoint](decisions/pace.md) | partly superseded |
| [The checkpoint interval](decisions/checkpoint-interval.md) | current |
| [Where a round's time goes](measurements/round-timeline.md) | current |
| [When to check a signature](decisions/checking-late.md) | partly superseded |
| [Threads, and what waking them costs](decisions/threads.md) | current |
| [What a message costs, and the ceiling](measurements/throughput.md) | current |
| [Overload, and the cost of one more message](measurements/overload.md) | current |
| [Figures from before the bug fixes](measurements/figures-before-the-fixes.md) | superseded |
| [Figures of earlier versions](measurements/earlier-figures.md) | superseded |

## Runs on separate machines

| entry | status |
| --- | --- |
| [Separate machines, with rotating leaders](measurements/machines-with-rotating-leaders.md) | superseded |
| [Stable leaders on separate machines](measurements/separate-machines.md) | partly superseded |
| [Narrow links and power loss, with rotating leaders](measurements/narrow-links-on-machines.md) | partly superseded |
| [A congestion window for clients](decisions/congestion-window.md) | current |

## Testing

| entry | status |
| --- | --- |
| [The simulation](decisions/simulation.md) | current |
| [The load, the figures and the audit](decisions/audit.md) | current |
| [Checking from the outside](decisions/checker.md) | current |
| [A second verifier, from the documents alone](decisions/python.md) | current |
| [Processes, ports and faults, without root](decisions/processes-and-faults.md) | current |
| [A ten-minute outage, and 56 random scenarios](measurements/fault-campaign.md) | current |
| [The main job and the databases, against `5a7d5a61`](measurements/cost-of-the-first-fixes.md) | current |
| [Judging the latency of random scenarios](decisions/random-latency.md) | current |
| [Checks that can fail](decisions/checks-that-can-fail.md) | current |
| [Mutation testing](measurements/mutation-testing.md) | current |
| [Second readings of the checks that changed](reviews/changed-checks.md) | current |
| [Bugs that were found, and how](bugs/bugs.md) | current |

## Security reviews

| entry | status |
| --- | --- |
| [A security review of capture, accountability and governors](reviews/security-review.md) | current |
| [A review as a hostile user](reviews/hostile-user-review.md) | partly superseded |
| [Review: a guilty quorum](reviews/review-quorum.md) | current |
| [Review: one captured ledger with its governors](reviews/review-captured.md) | current |
| [Review: everything that the fault model allows, together](reviews/review-liars.md) | current |
| [Review: one faulty replica that leads](reviews/review-badleader.md) | current |
| [Review: a crowd of customers](reviews/review-customers.md) | current |
| [Review: an application on a PostgreSQL ledger](reviews/review-application.md) | current |
| [Review: a hostile connector](reviews/review-connector.md) | current |
| [Review: a captured ledger against joins, homes and outcomes](reviews/review-joins.md) | current |
| [Review: who may read, stamped bodies and ids](reviews/review-ids-and-privacy.md) | current |

## The code itself

| entry | status |
| --- | --- |
| [Why fewer rules did not give fewer lines](measurements/size-after-fewer-rules.md) | current |
| [Two binaries](decisions/two-binaries.md) | current |
| [A readability test](reviews/readability.md) | current |
| [Random plays of the runbooks](reviews/random-runbooks.md) | current |
| [The last recorded check of the promises](reviews/last-recorded-check.md) | current |
| [One history for each ledger, from outside](reviews/one-history-from-outside.md) | current |
| [A second reading of the round's last fixes](reviews/second-reading-of-the-last-fixes.md) | current |
| [A reading of assets without a home, the archive and statements](reviews/review-archive-and-statements.md) | current |
| [A reading of the close of a day](reviews/review-closing.md) | not shipped |
| [A reading of `send file`](reviews/review-files-of-payments.md) | not shipped |
| [A reading of the fixes of wrong answers](reviews/review-fixes-of-wrong-answers.md) | current |
| [A power cut, a failover and a replay in the recorded check](reviews/lost-data-in-the-recorded-check.md) | current |
| [PostgreSQL: a queue with a cursor of transaction ids](decisions/postgres.md) | current |
| [A SQLite ledger, written from the guide alone](decisions/sqlite-example.md) | current |
| [Running, loading and auditing databases](decisions/ledger-kinds.md) | current |
| [A bench with standbys, failovers and pipelines](decisions/bench-as-banks-run-it.md) | current |
| [Sending to a chain](decisions/sending-to-a-chain.md) | current |
| [The agent: one transaction for each block](decisions/agent.md) | current |
| [The register: a committee carries the entries added since genesis](decisions/register.md) | current |
| [Addresses, amounts and what a home has locked](decisions/addresses-and-amounts.md) | current |
| [Checking a connector, and serving clients of any kind of ledger](decisions/connector-check.md) | current |
| [The host: what a ledger embeds](decisions/host.md) | current |
| [The server and the connector: how any ledger is served and reached](decisions/server-and-connector.md) | current |
| [The reference node's parts get only what they use](decisions/node-wiring.md) | current |
| [A source learns every outcome](decisions/outcomes.md) | current |
| [How running processes learn of a ledger that joins](decisions/joining-a-running-network.md) | current |
