//! `tidewater evidence`: what the ledgers have on record against validators and replicas.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use futures::future::{join, join_all};
use serde_json::json;
use tidewater_gateway::{EvidenceSummary, Observer};
use tidewater_net::Network;
use tidewater_protocol::{Decode, Offence, OfflineEvidence};

use crate::ledgers::Ledgers;
use crate::online::with_observer;
use crate::place::Place;
use crate::table::{Table, listed};
use tidewater_cli::Output;

/// More names than this would not fit on a line of the list.
const NAMED: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    task: Task,

    #[command(flatten)]
    place: Place,
}

#[derive(clap::Subcommand)]
enum Task {
    /// List the evidence that the ledgers have recorded
    List,
    /// Write one piece to a file
    Export {
        /// Its id, or enough of the start to tell it from the others
        id: String,
        /// The file to write [default: ID.evidence]
        #[arg(long, short, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Check evidence offline, and name the guilty
    Verify {
        /// What `export` wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The description to trust [default: network.toml in --dir]
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
    },
}

pub fn run(Args { task, place }: Args, out: Output) -> Result<ExitCode> {
    match task {
        Task::List => with_observer(&place, async |_, observer| list(observer, &place, out).await),
        Task::Export { id, out: file } => with_observer(&place, async |_, observer| {
            export(observer, &id, file, &place, out).await
        }),
        Task::Verify { files, network } => verify(&files, &place.network(network.as_deref())?, out),
    }?;
    Ok(ExitCode::SUCCESS)
}

async fn list(observer: &Observer, place: &Place, out: Output) -> Result<()> {
    let ledgers = Ledgers::of(&place.site()?);
    let rosters =
        ledgers.genesis.ledger_ids().map(async |ledger| ledgers.roster(ledger).await.ok());
    let (record, rosters) = join(observer.evidence(), join_all(rosters)).await;
    let record = record?;
    let heading = ["id", "ledger", "epoch", "height", "offence", "guilty", "effect", "held by"];
    let (mut table, mut rows) = (Table::new(heading).left_aligned(), Vec::new());
    for charge in &record.summaries {
        let is_overtaken = rosters[charge.source.index()].iter().any(|it| charge.is_overtaken(it));
        let effect = match charge {
            EvidenceSummary { freezes: true, .. } if is_overtaken => "recovered",
            EvidenceSummary { freezes: true, .. } => "freezes",
            _ => "recorded",
        };
        let EvidenceSummary { id, source, epoch, height, offence, held_by, .. } = charge;
        let place =
            [format!("{id:.16}"), source.to_string(), epoch.to_string(), height.to_string()];
        table.row(place.into_iter().chain([
            offence.to_string(),
            guilty(charge),
            effect.into(),
            listed(held_by),
        ]));
        let mut row = serde_json::to_value(charge)?;
        row["effect"] = json!(effect);
        rows.push(row);
    }
    let mut text = match record.summaries.first() {
        None if !record.unchecked.is_empty() => "No evidence on record has been checked.".into(),
        None => "There is no evidence on record.".to_owned(),
        Some(EvidenceSummary { id, .. }) => {
            let export = place.suggest(&format!("evidence export {id:.16}"));
            format!("{table}\nTo have a piece that anyone can check:\n  {export}")
        }
    };
    if !record.silent.is_empty() {
        text += &format!("\nNo full answer from ledger {}.", listed(&record.silent));
    }
    let unchecked = Vec::from_iter(record.unchecked.keys());
    if !unchecked.is_empty() {
        let ids = listed(unchecked.iter().map(|id| format!("{id:.16}")));
        text += &format!(
            "\nNot checked in time: {ids}. `evidence export` checks a piece however long that takes."
        );
    }
    out.result(&json!({ "evidence": rows, "unchecked": unchecked, "silent": record.silent }), text)
}

fn guilty(charge: &EvidenceSummary) -> String {
    match &charge.validators {
        _ if charge.offence == Offence::Dispute => "nobody".into(),
        many if many.len() > NAMED => format!("{} validators", many.len()),
        few => listed(few.iter().chain(&charge.replicas).map(|guilty| &guilty.name)),
    }
}

async fn export(
    observer: &Observer,
    id: &str,
    file: Option<PathBuf>,
    place: &Place,
    out: Output,
) -> Result<()> {
    let record = observer.evidence().await?;
    let ids = record.summaries.iter().map(|charge| &charge.id).chain(record.unchecked.keys());
    let id = match Vec::from_iter(ids.filter(|it| it.to_string().starts_with(id)))[..] {
        [&id] => id,
        [] => bail!("no evidence on record begins with {id}: see `tidewater evidence list`"),
        _ => bail!("several pieces begin with {id}: give more of the id"),
    };
    let charge = match record.unchecked.get(&id) {
        Some(&holder) => observer.check_evidence(holder, id).await?,
        None => record.summaries.iter().find(|charge| charge.id == id).cloned(),
    };
    let bytes = &charge.with_context(|| format!("{id:.16} proves nothing"))?.evidence;
    let path = file.unwrap_or_else(|| format!("{id:.16}.evidence").into());
    let file = path.display();
    std::fs::write(&path, bytes).with_context(|| format!("cannot write {file}"))?;
    let (verify, bytes) = (place.suggest(&format!("evidence verify {file}")), bytes.len());
    let text = format!(
        "Wrote {file}, {bytes} bytes. Anyone who has network.toml can check it offline:\n  {verify}"
    );
    out.result(&json!({ "id": id, "file": path, "bytes": bytes }), text)
}

fn verify(files: &[PathBuf], network: &Network, out: Output) -> Result<()> {
    let judge = |path: &Path| {
        let file = path.display();
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {file}"))?;
        let evidence = OfflineEvidence::from_bytes(bytes.into())
            .with_context(|| format!("{file} is not evidence"))?;
        EvidenceSummary::new(&evidence, network.genesis())
            .with_context(|| format!("{file} proves nothing"))
    };
    let summaries = files.iter().map(|file| judge(file)).collect::<Result<Vec<_>>>()?;
    let text = Vec::from_iter(summaries.iter().map(in_words)).join("\n");
    out.result(&json!({ "valid": true, "evidence": summaries }), text)
}

fn in_words(charge: &EvidenceSummary) -> String {
    let EvidenceSummary { id, source, epoch, height, kind, clash, .. } = charge;
    let mut text = format!(
        "Evidence {id:.16} is valid: {kind} contradict each other.\n\
         They show {clash}, for ledger {source} at height {height} of epoch {epoch}.\n"
    );
    if charge.offence != Offence::Dispute {
        let mut table = Table::new(["guilty", "key"]).left_aligned();
        let guilty = charge.validators.iter().chain(&charge.replicas);
        guilty.for_each(|it| table.row([&it.name, &it.key]));
        text += &format!("\n{table}\n");
    }
    let reason = match charge.offence {
        Offence::Equivocation => return text + "It freezes nothing.\n",
        Offence::Dispute => {
            "Either the ledger or the validators lied, so this dispute names nobody"
        }
        Offence::Fork => "The ledger has forked",
        Offence::GuiltyCommittee => "That is more than may be faulty",
    };
    format!("{text}{reason}: it freezes ledger {source}'s lanes, until they are recovered.\n")
}
