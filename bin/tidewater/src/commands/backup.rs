//! `tidewater backup`: makes a verified copy of each of a host's ledgers, which may be running.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_ledger_node::copies::{Backup, CopyError, LedgerCopies, PARTIAL};
use tidewater_net::durable_file;
use tidewater_protocol::LedgerId;

use crate::host_ledgers::{HostLedger, HostLedgersArg};
use crate::names;

const FOR_A_DATABASE: &str = "it is a PostgreSQL database. Back it up with `pg_basebackup \
    --checkpoint=fast --pgdata=FOLDER`, and check that with `pg_verifybackup FOLDER`. A restore \
    loses nothing only with a synchronous standby, or with `pg_receivewal --synchronous`";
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
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let (mut sources, mut not_copied, mut notes) = (Vec::new(), Vec::new(), Vec::new());
    for (id, ledger) in args.ledgers.open()?.1 {
        let reason = match ledger {
            HostLedger::Replicas(replicas) => {
                let has_run = replicas.iter().any(|(_, it)| it.store_folder().exists());
                match LedgerCopies::new(replicas, &[]) {
                    Err(CopyError::NoAdmission) if !has_run => "it has not been admitted yet",
                    copies => {
                        sources.push((id, copies.with_context(|| cannot_back_up(id))?));
                        continue;
                    }
                }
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
    let copied = write_folder(&target, |folder| {
        let copy = |(ledger, copies): (LedgerId, LedgerCopies)| {
            let backup = copies.back_up(&folder.join(format!("ledger-{}", ledger.0)));
            Ok(Copied { ledger, backup: backup.with_context(|| cannot_back_up(ledger))? })
        };
        sources.into_iter().map(copy).collect::<Result<Vec<_>>>()
    })?;

    let verified = copied.iter().map(|Copied { ledger, backup }| {
        format!(
            "Ledger {} is copied and verified, up to {}.",
            names::ledger(*ledger),
            backup.newest
        )
    });
    let restore = args.ledgers.suggest(&format!("restore {}", args.target.display()));
    let last = format!("The backup holds no keys and no votes. To use it: {restore}");
    let text = Vec::from_iter(verified.chain(notes).chain([last])).join("\n");
    out.result(&json!({ "folder": target, "ledgers": copied, "not_copied": not_copied }), text)?;
    Ok(ExitCode::SUCCESS)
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
