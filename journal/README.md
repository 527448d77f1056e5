# The journal

One entry for each design decision: the problem, the options with their measurements, what failed, and the choice.
Entries are records of their time. Older ones name files and types that have since moved or been renamed, and the
[glossary](../docs/glossary.md#older-names) translates them. [docs/](../docs) describes the system as it is now.

## The ten entries that explain today's design

Each begins with a summary.

| entry | status |
| --- | --- |
| [Why the committee votes once](agreement.md) | current |
| [One vote a round for all sources](votes.md) | current |
| [Range proofs, and how close hashing is to its floor](range-proofs.md) | current |
| [How relayers race without wasting the race](racing-relayers.md) | current |
| [Who decides on the next committee](committee-agreement.md) | current |
| [Evidence without chains](evidence-without-chains.md) | current |
| [Eras: one recovery for a guilty committee, a fork, a restored backup and a missed handover](eras.md) | current |
| [Caps, and no held transfers](caps.md) | current |
| [One cost and one budget](budgets.md) | current |
| [A new leader for every block](rotating-leaders.md) | current |

## Bugs

Each file `bug-ID.md` says how one bug showed, who found it, its cause, its fix, its test and its cost. [The checks of the promises](promise-checks.md) records each check from outside, and [another page](cost-of-the-fixes.md) what the fixes have cost. [The open bugs](open-bugs.md) has the causes of new ones that are not fixed.

## Votes and certificates

| entry | status |
| --- | --- |
| [A leader, or one round](leader-or-one-round.md) | current |
| [One aggregate signature, or a list](signatures.md) | superseded |
| [From votes to certificates](collector.md) | partly superseded |
| [Validators only read, sign and answer](validators-only-sign.md) | current |
| [What sources share in a validator](source-isolation.md) | current |
| [Consistency proofs after pruning](consistency-archive.md) | current |
| [A validator's log that was zeroed](zeroed-logs.md) | current |
| [One write-ahead log](one-write-ahead-log.md) | current |

## Changing the committee

| entry | status |
| --- | --- |
| [Changing the committee without stopping](rotation.md) | partly superseded |
| [Handing in a proposal, and letting it expire](proposals.md) | current |
| [A handover can be signed late](late-handovers.md) | current |
| [Nobody follows a committee that is not on its own chain](own-chain.md) | current |
| [A change of committee stopped traffic for a second](committee-changes-cost.md) | current |

## Evidence and recovery

| entry | status |
| --- | --- |
| [The rules of evidence](evidence.md) | partly superseded |
| [Four gaps in the handling of forgeries](forgery-gaps.md) | current |
| [Disputes, and time in checkpoints](disputes-and-time.md) | partly superseded |
| [How a relayer finds a forged certificate](watch.md) | partly superseded |
| [Recovering from a committee that lied](recovery.md) | superseded |
| [Adoptions list every applied leaf, and committees hold no names](adoption-in-pages.md) | current |
| [Asking the validators before a ledger starts](restores-and-clocks.md) | current |

## Delivery and backlogs

| entry | status |
| --- | --- |
| [One bundle for each destination and round](bundles.md) | partly superseded |
| [Clearing a backlog](backlog.md) | current |
| [Message bodies: inside the destination's consensus, or beside it](bodies-beside-consensus.md) | current |

## Limits on ledgers, users and callers

| entry | status |
| --- | --- |
| [Limits on what one ledger can do to another](limits.md) | partly superseded |
| [Rates and quotas for users](fair-shares.md) | superseded |
| [Hostile users at their full rate, and what the review had left](hostile-users-at-full-rate.md) | superseded |
| [Pricing contracts against their worst cases](fuel-prices.md) | current |
| [Two listeners in place of the processor scheduler](two-listeners.md) | current |
| [Sharing a replica's processor among its callers](processor-shares.md) | superseded |
| [What strangers and liars can make a node spend](strangers.md) | partly superseded |
| [One replica that sends large frames](floods.md) | current |

## The reference ledger's consensus

| entry | status |
| --- | --- |
| [The ledgers' engine: `simplex` without `marshal`, and execution after ordering](ledger-engine.md) | current |
| [The engine's journal, and the runtime under it](engine-journal.md) | current |
| [One sync a view](one-sync-a-view.md) | partly superseded |
| [Stable leaders](stable-leaders.md) | superseded |
| [How long to wait for a leader](failed-leaders.md) | superseded |
| [Finding a slow leader quickly](slow-leaders.md) | superseded |
| [Executing before the last vote](early-execution.md) | current |
| [Progress on narrow links](narrow-links.md) | current |
| [Ledgers that span regions](distance.md) | partly superseded |

## The reference ledger's state and storage

| entry | status |
| --- | --- |
| [The books](books.md) | current |
| [A failure of the host is never a verdict](host-failures.md) | current |
| [Storage](storage.md) | current |
| [Repairing damaged stores](damage.md) | current |
| [Catching up](catching-up.md) | current |
| [A replica that fell behind stayed behind](falling-behind.md) | current |

## Clients, the gateway and the transport

| entry | status |
| --- | --- |
| [The client: when to send a transaction again](client.md) | partly superseded |
| [Submitting a transaction](submitting.md) | partly superseded |
| [Answers that cannot be wrong](answers.md) | partly superseded |
| ["Cannot tell" is an answer](cannot-tell.md) | current |
| [How the explorer knows, without costing the network anything](explorer.md) | current |
| [Times for the stages that no header records](stage-times.md) | current |
| [Why the gateway's reads fell behind](gateway-lag.md) | current |
| [A replica's service](replica-api.md) | partly superseded |
| [The transport: gRPC, with our own dialling and our own door](transport.md) | current |

## Latency and throughput

| entry | status |
| --- | --- |
| [The baseline](baseline.md) | current |
| [When to make a block, and when to cut a checkpoint](pace.md) | partly superseded |
| [The checkpoint interval](checkpoint-interval.md) | current |
| [Where a round's time goes](round-timeline.md) | current |
| [When to check a signature](checking-late.md) | partly superseded |
| [Threads, and what waking them costs](threads.md) | current |
| [What a message costs, and the ceiling](throughput.md) | current |
| [Overload, and the cost of one more message](overload.md) | current |
| [Figures of earlier versions](earlier-figures.md) | superseded |

## Runs on separate machines

| entry | status |
| --- | --- |
| [Separate machines, with rotating leaders](machines-with-rotating-leaders.md) | superseded |
| [Stable leaders on separate machines](separate-machines.md) | partly superseded |
| [Narrow links and power loss, with rotating leaders](narrow-links-on-machines.md) | partly superseded |
| [A congestion window for clients](congestion-window.md) | current |

## Testing

| entry | status |
| --- | --- |
| [The simulation](simulation.md) | current |
| [The load, the figures and the audit](audit.md) | current |
| [Checking from the outside](checker.md) | current |
| [A second verifier, from the documents alone](python.md) | current |
| [Processes, ports and faults, without root](processes-and-faults.md) | current |
| [A ten-minute outage, and 56 random scenarios](fault-campaign.md) | current |
| [Judging the latency of random scenarios](random-latency.md) | current |
| [Checks that can fail](checks-that-can-fail.md) | current |
| [Mutation testing](mutation-testing.md) | current |
| [Second readings of the checks that changed](changed-checks.md) | current |
| [Bugs that were found, and how](bugs.md) | current |

## Security reviews

| entry | status |
| --- | --- |
| [A security review of capture, accountability and governors](security-review.md) | current |
| [A review as a hostile user](hostile-user-review.md) | partly superseded |
| [Review: a guilty quorum](review-quorum.md) | current |
| [Review: one captured ledger with its governors](review-captured.md) | current |
| [Review: everything that the fault model allows, together](review-liars.md) | current |
| [Review: one faulty replica that leads](review-badleader.md) | current |
| [Review: a crowd of customers](review-customers.md) | current |
| [Review: an application on a PostgreSQL ledger](review-application.md) | current |
| [Review: a hostile connector](review-connector.md) | current |
| [Review: a captured ledger against joins, homes and outcomes](review-joins.md) | current |

## The code itself

| entry | status |
| --- | --- |
| [Why fewer rules did not give fewer lines](size-after-fewer-rules.md) | current |
| [Two binaries](two-binaries.md) | current |
| [A readability test](readability.md) | current |
| [PostgreSQL: a queue with a cursor of transaction ids](postgres.md) | current |
| [A SQLite ledger, written from the guide alone](sqlite-example.md) | current |
| [Running, loading and auditing databases](ledger-kinds.md) | current |
| [The agent: one transaction for each block](agent.md) | current |
| [The register: a committee carries the entries added since genesis](register.md) | current |
| [Addresses, amounts and what a home has locked](addresses-and-amounts.md) | current |
| [Checking a connector, and serving clients of any kind of ledger](connector-check.md) | current |
| [The host: what a ledger embeds](host.md) | current |
| [The server and the connector: how any ledger is served and reached](server-and-connector.md) | current |
| [The reference node's parts get only what they use](node-wiring.md) | current |
| [A source learns every outcome](outcomes.md) | current |
| [How running processes learn of a ledger that joins](joining-a-running-network.md) | current |
