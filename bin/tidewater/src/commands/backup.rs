//! `tidewater backup`: makes a verified copy of each of a host's ledgers, which may be running.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_cli::{Output, block_on};
use tidewater_ledger_node::Config;
use tidewater_ledger_node::copies::{
    Backup, LedgerCopies, PARTIAL, Position, backup_folder, is_mount_point,
};
use tidewater_ledger_rpc::pb::ConditionReply;
use tidewater_net::{Network, durable_file};
use tidewater_protocol::{Era, Height, LedgerId, quorum};

use crate::governance::GovernanceClient;
use crate::host_ledgers::{
    HostLedger, HostLedgersArg, check_not_admitted, conditions, is_candidate, is_local,
};
use crate::names;

const FOR_A_DATABASE: &str = "it is a PostgreSQL database. Back it up with `pg_basebackup \
    --checkpoint=fast --pgdata=FOLDER`, and check that with `pg_verifybackup FOLDER`. Keep its \
    agent's journal, which brings that backup forward";
const FOR_A_CONNECTOR: &str =
    "its connector keeps its data. Make one consistent copy of that store with its own tools";

#[derive(clap::Args)]
pub struct Args {
    /// The folder to create, which should be on another disk
    #[arg(value_name = "FOLDER")]
    target: PathBuf,

    #[command(flatten)]
    ledgers: HostLedgersArg,
}

#[derive(Serialize)]
struct Copied {
    ledger: LedgerId,
    #[serde(flatten)]
    backup: Backup,
    /// How many blocks it lacks that other stores had before it began, if that is known. Heights fall
    /// back in a new era, so across eras it is a lower bound.
    blocks_behind: Option<u64>,
    /// Whether its replicas know of a block that they lack, or cannot rule one out.
    refuses_to_sign: bool,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let (mut sources, mut not_copied, mut notes) = (Vec::new(), Vec::new(), Vec::new());
    let mut candidates = Vec::new();
    for (id, ledger) in args.ledgers.open(&[])?.1 {
        let reason = match ledger {
            HostLedger::Replicas(replicas) if is_candidate(&replicas, &[]) => {
                candidates.extend(replicas.iter().any(is_local).then_some((id, replicas)));
                "it has not been admitted yet"
            }
            HostLedger::Replicas(replicas) if is_gone(&args.ledgers, id, &replicas) => {
                "it is marked as gone, and this host has no current store of it"
            }
            HostLedger::Replicas(replicas) => {
                let copies =
                    LedgerCopies::new(replicas.clone(), &[]).with_context(|| cannot_back_up(id))?;
                let reached = position_elsewhere(&replicas, copies.network(), id);
                if reached.is_none() {
                    let name = names::ledger(id);
                    notes.push(format!("Cannot tell whether ledger {name} has later blocks: no other host answered."));
                }
                sources.push((id, replicas, copies, reached));
                continue;
            }
            HostLedger::Database => FOR_A_DATABASE,
            HostLedger::Connector => FOR_A_CONNECTOR,
            HostLedger::Sealers => "its chain keeps its data, and its sealers' stores are caches",
        };
        notes.push(format!("Ledger {} is not in this backup: {reason}.", names::ledger(id)));
        not_copied.push(json!({ "ledger": id, "reason": reason }));
    }
    ensure!(!sources.is_empty(), "nothing was copied.\n{}", notes.join("\n"));

    let target = PathBuf::from_iter(std::path::absolute(&args.target)?.components());
    // A mount point cannot be renamed, so the backup is a folder in it.
    let target = if is_mount_point(&target) { target.join("backup") } else { target };
    let copied = write_folder(&target, |folder| {
        let copy =
            |(ledger, replicas, copies, reached): (_, Vec<_>, LedgerCopies, Option<Position>)| {
                let target = folder.join(backup_folder(ledger));
                let ask = || backfilled(&replicas, copies.network());
                let backup = copies.back_up(&target, reached.unwrap_or_default(), ask);
                let backup = backup.with_context(|| cannot_back_up(ledger))?;
                for (id, replicas) in &candidates {
                    check_not_admitted(*id, replicas, &copies, backup.ledger_count)
                        .with_context(|| cannot_back_up(*id))?;
                }
                let Backup { newest, wanted, .. } = backup;
                let blocks_behind = match newest < wanted {
                    true => Some(wanted.height.0.saturating_sub(newest.height.0).max(1)),
                    false => reached.map(|_| 0),
                };
                let refuses_to_sign = refuses_to_sign(&replicas, copies.network());
                Ok(Copied { ledger, backup, blocks_behind, refuses_to_sign })
            };
        sources.into_iter().map(copy).collect::<Result<Vec<_>>>()
    })?;

    let verified = copied.iter().map(|Copied { ledger, backup, blocks_behind, refuses_to_sign }| {
        let (name, newest) = (names::ledger(*ledger), backup.newest);
        match blocks_behind {
            _ if *refuses_to_sign => format!(
                "Ledger {name} is copied up to {newest}, but refuses to sign, since that data may \
                 lack blocks. Keep the older backups, and see `tidewater health`."
            ),
            Some(1..) => format!(
                "Ledger {name} is copied only up to {newest}, and has reached {}. Let this host's \
                 replica catch up, or back up another host.",
                backup.wanted
            ),
            _ if backup.lacks_history => format!(
                "Ledger {name} is copied up to {newest}, but its store has yet to fetch older \
                 history or receipts. Let this host's replica run until it is ready, or back up another host."
            ),
            _ if !backup.damaged_files.is_empty() => format!(
                "Ledger {name} is copied up to {newest}, and verified back to a gap in its history. \
                 These files from before the gap are damaged: {}. Keep the older backups.",
                backup.damaged_files.join(", ")
            ),
            _ => format!("Ledger {name} is copied and verified, up to {newest}."),
        }
    });
    let restore = args.ledgers.suggest(&format!("restore {}", args.target.display()));
    let last = format!("The backup holds no keys and no votes. To use it: {restore}");
    let text = Vec::from_iter(verified.chain(notes).chain([last])).join("\n");
    out.result(&json!({ "folder": target, "ledgers": copied, "not_copied": not_copied }), text)?;
    let is_partial = copied
        .iter()
        .any(|it| it.blocks_behind > Some(0) || it.backup.lacks_history || it.refuses_to_sign);
    Ok(if is_partial { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}

/// Whether a ledger is to be passed over. Only one without a sealed store has the committee asked, so a
/// backup of a stopped network waits for nobody.
fn is_gone(ledgers: &HostLedgersArg, id: LedgerId, replicas: &[(u16, Config)]) -> bool {
    let is_marked = || {
        let dir = ledgers.dir_arg.open()?;
        block_on(async { GovernanceClient::of(&dir).is_gone(id).await })
    };
    !replicas.iter().any(|(_, it)| it.has_sealed_store()) && is_marked().unwrap_or(false)
}

/// Whether one of these replicas runs, and says that its data lacks a block or may lack one.
fn refuses_to_sign(replicas: &[(u16, Config)], network: &Network) -> bool {
    own_conditions(replicas, network).iter().any(|(_, it)| it.lost.is_some() || it.unproven)
}

fn own_conditions(replicas: &[(u16, Config)], network: &Network) -> Vec<(u16, ConditionReply)> {
    let is_own = |index| replicas.iter().any(|(it, _)| *it == index);
    let running = replicas.first().and_then(|(_, it)| conditions(it, network, is_own).ok());
    running.unwrap_or_default()
}

/// A block that the ledger has reached on other hosts, which is 0 if it has none, and `None` if none
/// answers. Of f + 1 answers or more, f false ones cannot raise it.
fn position_elsewhere(
    replicas: &[(u16, Config)],
    network: &Network,
    ledger: LedgerId,
) -> Option<Position> {
    let local = Vec::from_iter(replicas.iter().filter(|it| is_local(it)));
    let count = network.replica_contacts(ledger).len();
    if local.len() == count {
        return Some(Position::default());
    }
    let is_remote = |index| local.iter().all(|(it, _)| *it != index);
    let running = conditions(&local.first()?.1, network, is_remote);
    let running = running.inspect_err(|error| tracing::warn!("{error:#}")).ok()?;
    let current = running.iter().filter(|(_, it)| it.has_current_store);
    let mut reached = Vec::from_iter(
        current.map(|(_, it)| Position { era: Era(it.era), height: Height(it.height) }),
    );
    reached.sort_unstable();
    reached.get(reached.len().saturating_sub(count - quorum(count) + 1)).copied()
}

/// The newest block of each of these replicas that votes, and has fetched all that its peers retain.
fn backfilled(replicas: &[(u16, Config)], network: &Network) -> BTreeMap<u16, Position> {
    let finished = own_conditions(replicas, network)
        .into_iter()
        .filter(|(_, it)| it.voting && !it.backfilling && !it.awaits_peer);
    finished
        .map(|(index, it)| (index, Position { era: Era(it.era), height: Height(it.height) }))
        .collect()
}

fn cannot_back_up(ledger: LedgerId) -> String {
    format!("cannot back up ledger {}, so no backup was made", names::ledger(ledger))
}

/// Has `fill` write a private folder, which gets the name `target` only once it is complete.
fn write_folder<T>(target: &Path, fill: impl FnOnce(&Path) -> Result<T>) -> Result<T> {
    let cannot_write = || format!("cannot write {}", target.display());
    match fs::read_dir(target).map(|mut entries| entries.next()) {
        Ok(Some(_)) => bail!("{} is not empty: give each backup a new folder", target.display()),
        Err(error) if error.kind() != ErrorKind::NotFound => {
            return Err(error).with_context(cannot_write);
        }
        _ => {}
    }
    let partial = target.with_added_extension(PARTIAL);
    durable_file::create_private_folder(&partial).with_context(cannot_write)?;
    let lock = File::open(&partial).with_context(cannot_write)?;
    ensure!(lock.try_lock().is_ok(), "another backup is writing {}", target.display());
    for left_over in fs::read_dir(&partial)? {
        fs::remove_dir_all(left_over?.path()).with_context(cannot_write)?;
    }
    let filled = fill(&partial).and_then(|filled| {
        durable_file::rename(&partial, target).with_context(cannot_write).map(|()| filled)
    });
    filled.inspect_err(|_| drop(fs::remove_dir_all(&partial)))
}
