//! `tidewater evidence`: what the ledgers have on record against validators and replicas.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use futures::future::{join, join_all};
use serde_json::json;
use tidewater_proof::{Decode, Encode, Evidence, LedgerId};
use tidewater_wire::Network;

use crate::charge::Charge;
use crate::ledgers::{Ledgers, listed};
use crate::online::with_client;
use crate::output::Output;
use crate::place::Place;
use crate::table::Table;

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
        /// What `export` wrote, or a relayer kept. Pieces given together are weighed together
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The description to trust [default: network.toml in --dir]
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
    },
}

/// All the ledgers' evidence, each piece once.
pub struct Record {
    pieces: Vec<Evidence>,
    /// What each piece proves.
    pub charges: Vec<Charge>,
    /// Who holds each piece.
    holders: Vec<Vec<LedgerId>>,
    silent: Vec<LedgerId>,
}

impl Record {
    pub async fn read(ledgers: &Ledgers) -> Result<Self> {
        let records = Vec::from_iter(ledgers.genesis.ledger_ids().zip(ledgers.evidence().await?));
        let mut pieces = Vec::new();
        for piece in records.iter().flat_map(|(_, record)| record).flatten() {
            if !pieces.contains(piece) {
                pieces.push(piece.clone());
            }
        }
        let those = |test: &dyn Fn(&Option<Vec<Evidence>>) -> bool| {
            records.iter().filter(|(_, record)| test(record)).map(|(ledger, _)| *ledger).collect()
        };
        let holders = |piece| those(&|record| record.as_ref().is_some_and(|it| it.contains(piece)));
        let charges = pieces.iter().map(|piece| Charge::new(piece, &ledgers.genesis));
        let mut charges = charges.collect::<Result<Vec<_>, _>>()?;
        Charge::weigh_together(&mut charges);
        let (holders, silent) = (pieces.iter().map(holders).collect(), those(&Option::is_none));
        Ok(Self { pieces, charges, holders, silent })
    }
}

pub fn run(Args { task, place }: Args, out: Output) -> Result<ExitCode> {
    match task {
        Task::List => with_client(&place, async |site, _| {
            list(&Ledgers::of(site.network()), &place, out).await
        }),
        Task::Export { id, out: file } => with_client(&place, async |site, _| {
            export(&Record::read(&Ledgers::of(site.network())).await?, &id, file, &place, out)
        }),
        Task::Verify { files, network: Some(file) } => verify(&files, &Network::load(file)?, out),
        Task::Verify { files, network: None } => verify(&files, place.site()?.network(), out),
    }?;
    Ok(ExitCode::SUCCESS)
}

async fn list(ledgers: &Ledgers, place: &Place, out: Output) -> Result<()> {
    let rosters =
        ledgers.genesis.ledger_ids().map(async |ledger| ledgers.roster(ledger).await.ok());
    let (record, rosters) = join(Record::read(ledgers), join_all(rosters)).await;
    let record = record?;
    let heading = ["id", "ledger", "epoch", "height", "between", "guilty", "effect", "held by"];
    let (mut table, mut rows) = (Table::new(heading).left_aligned(), Vec::new());
    for (charge, holders) in record.charges.iter().zip(&record.holders) {
        let is_overtaken = rosters[charge.source.index()].iter().any(|it| charge.is_overtaken(it));
        let effect = match charge {
            Charge { void: true, .. } => "void",
            Charge { freezes: true, .. } if is_overtaken => "recovered",
            Charge { freezes: true, .. } => "freezes",
            _ => "recorded",
        };
        let Charge { id, source, epoch, height, kind, .. } = charge;
        let place =
            [format!("{id:.16}"), source.to_string(), epoch.to_string(), height.to_string()];
        table.row(place.into_iter().chain([
            kind.to_string(),
            guilty(charge),
            effect.into(),
            listed(holders),
        ]));
        let mut row = serde_json::to_value(charge)?;
        (row["effect"], row["held_by"]) = (json!(effect), json!(holders));
        rows.push(row);
    }
    let mut text = match record.charges.first() {
        None => "There is no evidence on record.".to_owned(),
        Some(Charge { id, .. }) => {
            let export = place.suggest(&format!("evidence export {id:.16}"));
            format!("{table}\nTo have a piece that anyone can check:\n  {export}")
        }
    };
    if !record.silent.is_empty() {
        text += &format!("\nNo answer from ledger {}.", listed(&record.silent));
    }
    out.result(&json!({ "evidence": rows, "silent": record.silent }), text)
}

fn guilty(charge: &Charge) -> String {
    match &charge.validators {
        many if many.len() > NAMED => format!("{} validators", many.len()),
        few => {
            let replicas = charge.replicas.iter().map(|replica| replica.name.to_string());
            listed(few.iter().map(|culprit| culprit.name.clone()).chain(replicas))
        }
    }
}

fn export(
    record: &Record,
    id: &str,
    file: Option<PathBuf>,
    place: &Place,
    out: Output,
) -> Result<()> {
    let found = record.pieces.iter().filter(|piece| piece.id().to_string().starts_with(id));
    let (id, bytes) = match Vec::from_iter(found)[..] {
        [piece] => (piece.id(), piece.to_bytes()),
        [] => bail!("no evidence on record begins with {id}: see `tidewater evidence list`"),
        _ => bail!("several pieces begin with {id}: give more of the id"),
    };
    let path = file.unwrap_or_else(|| format!("{id:.16}.evidence").into());
    let file = path.display();
    std::fs::write(&path, &bytes).with_context(|| format!("cannot write {file}"))?;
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
        let evidence = Evidence::from_bytes(bytes.into())
            .with_context(|| format!("{file} is not evidence"))?;
        Charge::new(&evidence, network.genesis()).with_context(|| format!("{file} proves nothing"))
    };
    let mut charges = files.iter().map(|file| judge(file)).collect::<Result<Vec<_>>>()?;
    Charge::weigh_together(&mut charges);
    let text = Vec::from_iter(charges.iter().map(Charge::to_string)).join("\n");
    out.result(&json!({ "valid": true, "evidence": charges }), text)
}
