//! `tidewater evidence`: lists, exports and verifies evidence against validators and replicas
//! (protocol.md, section 8).

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use futures::future::{join, join_all};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::{EvidenceSummary, Observer};
use tidewater_net::Network;
use tidewater_protocol::{Decode, Offence, OfflineEvidence};

use crate::connection::{with_client, with_observer};
use crate::governance::GovernanceClient;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::{Table, comma_separated};

/// The list shows a count in place of more names than this.
const MAX_NAMES_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subcommand: Subcommand,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(clap::Subcommand)]
enum Subcommand {
    /// List the evidence that the ledgers have recorded
    List,
    /// Write one piece of evidence to a file
    Export {
        /// The evidence's id, or a unique prefix of it
        id: String,
        /// The file to write [default: ID.evidence]
        #[arg(long, short, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Verify evidence offline, and name the offenders
    Verify {
        /// Files that `tidewater evidence export` wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The network file to trust [default: network.toml in --dir]
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
    },
}

pub fn run(Args { subcommand, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    match subcommand {
        Subcommand::List => with_client(&dir_arg, async |dir, _| list(dir, &dir_arg, out).await),
        Subcommand::Export { id, out: file } => with_observer(&dir_arg, async |_, observer| {
            export(observer, &id, file, &dir_arg, out).await
        }),
        Subcommand::Verify { files, network } => {
            verify(&files, &dir_arg.network(network.as_deref())?, out)
        }
    }?;
    Ok(ExitCode::SUCCESS)
}

async fn list(dir: &NetworkDir, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    let (ledgers, observer) =
        (GovernanceClient::of(dir), Observer::new(dir.network(), dir.dialer()));
    let histories =
        ledgers.genesis.ledger_ids().map(async |ledger| ledgers.history(ledger).await.ok());
    let (record, histories) = join(observer.evidence(), join_all(histories)).await;
    let record = record?;
    let heading = ["id", "ledger", "epoch", "height", "offence", "offenders", "effect", "held by"];
    let (mut table, mut rows) = (Table::new(heading).left_aligned(), Vec::new());
    for summary in &record.summaries {
        let is_overtaken = histories
            .get(summary.source.index())
            .into_iter()
            .flatten()
            .any(|it| summary.is_overtaken(it));
        let effect = match summary {
            EvidenceSummary { freezes: true, .. } if is_overtaken => "recovered",
            EvidenceSummary { freezes: true, .. } => "freezes",
            _ => "recorded",
        };
        let EvidenceSummary { id, source, epoch, height, offence, held_by, .. } = summary;
        let cells =
            [format!("{id:.16}"), names::ledger(*source), epoch.to_string(), height.to_string()];
        table.row(cells.into_iter().chain([
            offence.to_string(),
            offender_names(summary),
            effect.into(),
            comma_separated(held_by.iter().copied().map(names::ledger)),
        ]));
        let mut row = serde_json::to_value(summary)?;
        row["effect"] = json!(effect);
        rows.push(row);
    }
    let mut text = match record.summaries.first() {
        None if !record.unchecked.is_empty() => {
            "None of the evidence on record could be verified in time.".into()
        }
        None if !record.silent.is_empty() => "The ledgers that answered have no evidence.".into(),
        None => "There is no evidence on record.".to_owned(),
        Some(EvidenceSummary { id, .. }) => {
            let export = dir_arg.suggest(&format!("evidence export {id:.16}"));
            format!("{table}\nTo export evidence that anyone can verify:\n  {export}")
        }
    };
    if !record.silent.is_empty() {
        text += &format!(
            "\nNo complete answer from ledger {}.",
            comma_separated(record.silent.iter().copied().map(names::ledger))
        );
    }
    let unchecked = Vec::from_iter(record.unchecked.keys());
    if !unchecked.is_empty() {
        let ids = comma_separated(unchecked.iter().map(|id| format!("{id:.16}")));
        text += &format!(
            "\nNot verified in time: {ids}. `evidence export` verifies evidence with no time limit."
        );
    }
    out.result(&json!({ "evidence": rows, "unchecked": unchecked, "silent": record.silent }), text)
}

fn offender_names(summary: &EvidenceSummary) -> String {
    match &summary.validators {
        _ if summary.offence == Offence::Dispute => "nobody".into(),
        many if many.len() > MAX_NAMES_SHOWN => format!("{} validators", many.len()),
        few => comma_separated(
            few.iter().chain(&summary.replicas).map(|offender_names| &offender_names.name),
        ),
    }
}

async fn export(
    observer: &Observer,
    id: &str,
    file: Option<PathBuf>,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let record = observer.evidence().await?;
    let ids = record.summaries.iter().map(|summary| &summary.id).chain(record.unchecked.keys());
    let id = match Vec::from_iter(ids.filter(|it| it.to_string().starts_with(id)))[..] {
        [&id] => id,
        [] if !record.silent.is_empty() => bail!(
            "cannot tell whether evidence {id} is on record: no complete answer from ledger {}",
            comma_separated(record.silent.iter().copied().map(names::ledger))
        ),
        [] => bail!("no evidence on record begins with {id}: see `tidewater evidence list`"),
        _ => bail!("several evidence ids begin with {id}: give a longer prefix"),
    };
    let summary = match record.unchecked.get(&id) {
        Some(&holder) => observer.check_evidence(holder, id).await?,
        None => record.summaries.iter().find(|summary| summary.id == id).cloned(),
    };
    let bytes = &summary.with_context(|| format!("{id:.16} proves nothing"))?.evidence;
    let path = file.unwrap_or_else(|| format!("{id:.16}.evidence").into());
    let file = path.display();
    tidewater_net::durable_file::create(&path, bytes)
        .with_context(|| format!("cannot write {file}"))?;
    let (verify, bytes) = (dir_arg.suggest(&format!("evidence verify {file}")), bytes.len());
    let text = format!(
        "Wrote {file}, {bytes} bytes. Anyone who has network.toml can verify it offline:\n  {verify}"
    );
    out.result(&json!({ "id": id, "file": path, "bytes": bytes }), text)
}

fn verify(files: &[PathBuf], network: &Network, out: Output) -> Result<()> {
    let verify_file = |path: &Path| {
        let file = path.display();
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {file}"))?;
        let evidence = OfflineEvidence::from_bytes(bytes.into())
            .with_context(|| format!("{file} is not evidence"))?;
        EvidenceSummary::new(&evidence, network.genesis())
            .with_context(|| format!("{file} proves nothing"))
    };
    let summaries = files.iter().map(|file| verify_file(file)).collect::<Result<Vec<_>>>()?;
    let text = Vec::from_iter(summaries.iter().map(describe)).join("\n");
    out.result(&json!({ "valid": true, "evidence": summaries }), text)
}

fn describe(summary: &EvidenceSummary) -> String {
    let EvidenceSummary { id, source, epoch, height, kind, clash, .. } = summary;
    let source = names::ledger(*source);
    let mut text = format!(
        "Evidence {id:.16} is valid: {kind} contradict each other.\n\
         They show {clash}, for ledger {source} at height {height} of epoch {epoch}.\n"
    );
    if summary.offence != Offence::Dispute {
        let mut table = Table::new(["offender", "key"]).left_aligned();
        let offender_names = summary.validators.iter().chain(&summary.replicas);
        offender_names.for_each(|it| table.row([&it.name, &it.key]));
        text += &format!("\n{table}\n");
    }
    let reason = match summary.offence {
        Offence::Equivocation => return text + "It freezes nothing.\n",
        Offence::Dispute => {
            "Either the ledger or the validators are Byzantine, so this dispute names nobody"
        }
        Offence::Fork => "The ledger has forked",
        Offence::GuiltyCommittee => "That is more faulty validators than the committee tolerates",
    };
    format!("{text}{reason}. This freezes ledger {source}'s lanes until a governance recovery.\n")
}
