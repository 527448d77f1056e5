//! `tidewater restore`: gives a host's replicas the newest blocks that any copy has, and says whether
//! anything can be lost, and what to type next.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::Host;
use tidewater_ledger_node::Config;
use tidewater_ledger_node::copies::{
    Change, CopyError, LedgerCopies, Restored, RestoredReplica, find_stores,
};
use tidewater_net::NodeName;
use tidewater_protocol::LedgerId;

use crate::host_ledgers::{
    HostLedger, HostLedgersArg, check_not_admitted, is_candidate, is_local, running_replicas,
};
use crate::names;

const FOR_A_DATABASE: &str = "it is a PostgreSQL database. Promote its synchronous standby with \
    `pg_ctl promote`, which loses nothing. Without one, restore its newest backup, and bring that \
    forward from its agent's journal: see docs/operating/restore-a-database.md";
const FOR_A_CONNECTOR: &str = "its connector keeps its data. Restore the newest copy of that store \
    with its own tools. `tidewater health` then says whether it lacks a step";
const UNLISTED: &str = ". That copy lists no files, so nobody can tell whether it has lost its oldest \
    receipts or proofs. Its balances are verified";

#[derive(clap::Args)]
pub struct Args {
    /// Folders that hold backups, or replicas' data. The host's own stores are always considered
    #[arg(value_name = "FOLDER")]
    copies: Vec<PathBuf>,

    #[command(flatten)]
    ledgers: HostLedgersArg,
}

#[derive(Serialize)]
struct Outcome {
    ledger: LedgerId,
    #[serde(flatten)]
    restored: Restored,
    #[serde(skip)]
    copies: LedgerCopies,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let mut stores = Vec::new();
    for folder in &args.copies {
        let found = find_stores(folder)?;
        ensure!(!found.is_empty(), "{} holds no backup, so nothing was changed", folder.display());
        stores.extend(found);
    }
    let (host, ledgers) = args.ledgers.open(&stores)?;
    let (mut outcomes, mut not_restored) = (Vec::new(), Vec::new());
    let (mut lines, mut failures) = (Vec::new(), Vec::new());
    for (ledger, kind) in ledgers {
        let name = names::ledger(ledger);
        let reason = match kind {
            HostLedger::Replicas(replicas) if is_candidate(&replicas, &stores) => {
                let newest = outcomes.iter().max_by_key(|it: &&Outcome| it.restored.ledger_count);
                if replicas.iter().any(is_local)
                    && let Some(Outcome { restored, copies, .. }) = newest
                    && let Err(error) =
                        check_not_admitted(ledger, &replicas, copies, restored.ledger_count)
                {
                    failures.push(format!("cannot restore ledger {name}: {error}"));
                    continue;
                }
                "it has not been admitted yet"
            }
            HostLedger::Replicas(replicas) => {
                match restore(ledger, replicas, &stores, &args.ledgers) {
                    Ok(outcome) => {
                        lines.extend(describe(ledger, &outcome.restored));
                        outcomes.push(outcome);
                    }
                    Err(error) => failures.push(format!("cannot restore ledger {name}: {error:#}")),
                }
                continue;
            }
            HostLedger::Database => FOR_A_DATABASE,
            HostLedger::Connector => FOR_A_CONNECTOR,
            HostLedger::Sealers => {
                "its sealers rebuild their stores from its chain, which has no restore"
            }
        };
        lines.push(format!("Ledger {name} is unchanged: {reason}."));
        not_restored.push(json!({ "ledger": ledger, "reason": reason }));
    }
    ensure!(failures.is_empty(), "{}", [failures, lines].concat().join("\n"));
    ensure!(!outcomes.is_empty(), "nothing was restored.\n{}", lines.join("\n"));

    let next = next_commands(&host, &outcomes, &args.ledgers);
    lines.push("\nStart every replica, on all hosts, and see that the ledgers run:".into());
    lines.extend(next.iter().map(|command| format!("  {command}")));
    let doubtful = outcomes.iter().filter(|it| !it.restored.nothing_lost);
    lines.extend(doubtful.map(|it| if_it_waits(it.ledger, &args.ledgers)));
    let result = json!({ "ledgers": outcomes, "not_restored": not_restored, "next": next });
    out.result(&result, lines.join("\n"))?;
    Ok(ExitCode::SUCCESS)
}

fn restore(
    ledger: LedgerId,
    replicas: Vec<(u16, Config)>,
    stores: &[PathBuf],
    arg: &HostLedgersArg,
) -> Result<Outcome> {
    let (_, config) = replicas.first().cloned().ok_or(CopyError::NoStore)?;
    let copies = LedgerCopies::new(replicas, stores)?;
    let running = running_replicas(&config, copies.network())?;
    copies.lend_to_repairs(stores)?;
    let restored = copies.restore(stores, &running).map_err(|error| match error {
        CopyError::Running(indexes) => {
            let names = listed(indexes.into_iter().map(|it| NodeName::Replica(ledger, it)));
            anyhow!(
                "replicas with older data are running, so nothing was changed. Stop them, and \
                 repeat this. Under `up`: {}",
                arg.suggest(&format!("nodes stop {names}"))
            )
        }
        other => other.into(),
    })?;
    Ok(Outcome { ledger, restored, copies })
}

fn describe(ledger: LedgerId, restored: &Restored) -> Vec<String> {
    let Restored { replicas, current, needed, nothing_lost, may_be_given_up, .. } = restored;
    let (name, count) = (names::ledger(ledger), current.len());
    let verdict = if *nothing_lost {
        format!("Ledger {name} has lost nothing. Current stores: {count}, of {needed} needed.")
    } else if *may_be_given_up {
        format!(
            "Cannot tell whether ledger {name} has lost blocks: its keys were restored, so nothing \
             shows that these stores or mirrors were the last in use. If they were, it goes on by itself. \
             Do not start it from a mirror that was given up."
        )
    } else if count >= *needed {
        format!(
            "Cannot tell whether ledger {name} has lost blocks: a copy has final blocks that its \
             replicas' own disks lacked, so those disks were rolled back."
        )
    } else {
        format!(
            "Cannot tell whether ledger {name} has lost blocks. Current stores: {count}, of {needed} \
             needed. If another host's disk survives, start its replica and repeat this."
        )
    };
    let line = |RestoredReplica { replica, newest, change }: &RestoredReplica| {
        let what = match change {
            Change::Kept => format!("keeps its store, at {newest}"),
            Change::KeptDamaged => format!(
                "keeps its damaged store, which reaches {newest}. The replica will use what is intact. \
                 If no copy has a damaged block, move that store away and repeat this, to go on without its blocks"
            ),
            Change::Restored { source, earlier, is_unlisted } => {
                let mut text = format!("is restored to {newest}, from {}", source.display());
                text.extend(is_unlisted.then_some(UNLISTED));
                text.extend(
                    earlier.iter().map(|it| format!(". Its old store is {}", it.display())),
                );
                text
            }
        };
        format!("  {} {what}.", NodeName::Replica(ledger, *replica))
    };
    [verdict].into_iter().chain(replicas.iter().map(line)).collect()
}

fn next_commands(host: &Host, outcomes: &[Outcome], arg: &HostLedgersArg) -> Vec<String> {
    let is_restored = |name: &NodeName| {
        outcomes.iter().any(|it| matches!(name, NodeName::Replica(id, _) if *id == it.ledger))
    };
    let start = if host.is_running() {
        let stopped =
            host.nodes().into_iter().filter(is_restored).filter(|it| host.is_stopped(*it));
        let stopped = Some(listed(stopped)).filter(|it| !it.is_empty());
        stopped.map(|names| arg.suggest(&format!("nodes start {names}")))
    } else {
        let flag = host.name().filter(|it| it != tidewater_deploy::LOCAL);
        let flag = flag.map(|name| format!(" --host {name}")).unwrap_or_default();
        Some(arg.dir_arg.suggest(&format!("up{flag}")))
    };
    start.into_iter().chain([arg.dir_arg.suggest("health")]).collect()
}

fn if_it_waits(ledger: LedgerId, arg: &HostLedgersArg) -> String {
    let name = names::ledger(ledger);
    format!(
        "If `health` asks for your word, and this is surely the newest data of {name}:\n  {}\n\
         Otherwise find a newer copy, or end the ledger (see docs/operating/damage.md):\n  {}",
        arg.dir_arg.suggest(&format!("vouch --ledger {name}")),
        arg.dir_arg.suggest("ledger succeed --help"),
    )
}

fn listed(nodes: impl Iterator<Item = NodeName>) -> String {
    Vec::from_iter(nodes.map(|it| it.to_string())).join(" ")
}
