//! `tidewater evidence halt`: a ledger's governors dispute the certificates of blocks that it never made
//! (docs/operating/evidence.md). The ledger itself need not run.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_ledger_client::Client;
use tidewater_net::keyfile::read_signing_key;
use tidewater_protocol::{
    Certificate, Committee, Decode, Encode, Era, Evidence, Halt, Height, LedgerId, Submission,
};
use tokio::time::timeout;

use crate::consent::ask_to_sign;
use crate::governance::{GovernanceClient, TimeoutArg};
use crate::table::comma_separated;
use crate::{names, output_file};

/// How long the ledger has to show a header that contradicts the statement. It is usually down.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The ledger that is down, has lost its keys, or has begun a new era
    ledger: String,
    /// The height of the last block that it made
    #[arg(long)]
    height: u64,
    /// That block's era
    #[arg(long)]
    era: u64,
    /// The file that collects the signatures, which the governors pass on
    #[arg(long, value_name = "FILE")]
    statement: PathBuf,
    /// The key of one of that ledger's governors. It may be repeated
    #[arg(long, value_name = "FILE", required = true)]
    key: Vec<PathBuf>,
    #[command(flatten)]
    wait: TimeoutArg,
}

/// A valid certificate of a block above the last, on which a destination relies.
struct Forgery {
    destination: LedgerId,
    certificate: Certificate,
    committee: Committee,
}

pub async fn run(args: &Args, dir: &NetworkDir, client: &Client, out: Output) -> Result<()> {
    let (governance, source) =
        (GovernanceClient::of(dir), dir.network().register().parse_ledger(&args.ledger)?);
    let (name, era, height) = (names::ledger(source), Era(args.era), Height(args.height));
    let forgeries = forgeries(&governance, source, era, height).await?;
    let genesis = dir.network().latest_genesis();
    // The statement claims no more than these forgeries need, and nothing about a time that the ledger's
    // clock may not have reached.
    let skew_ms = genesis.ledger(source)?.max_clock_skew_ms;
    let past_ms = (UNIX_EPOCH.elapsed()?.as_millis() as u64).saturating_sub(skew_ms);
    let times = forgeries.iter().map(|it| it.certificate.checkpoint.time_ms);
    let needed_ms = times.filter(|it| *it < past_ms).max().map(|it| it + 1);

    let file = args.statement.display();
    let mut halt = match args.statement.exists() {
        true => Halt::from_bytes(std::fs::read(&args.statement)?.into())
            .with_context(|| format!("{file} is not a statement of a halt"))?,
        false => {
            let until_ms = needed_ms.with_context(|| {
                format!("no ledger that answers has relied on a certificate of {name} above that block for over {skew_ms} ms, so nothing was signed")
            })?;
            Halt { network: genesis.network, source, era, height, until_ms, approvals: Vec::new() }
        }
    };
    let is_meant = (halt.network, halt.source, halt.era, halt.height)
        == (genesis.network, source, era, height);
    ensure!(
        is_meant && halt.until_ms <= past_ms,
        "{file} states something else, so nothing was signed"
    );
    if let Ok(Ok(tip)) = timeout(ANSWER_TIMEOUT, client.newest(source)).await {
        let tip = tip.header();
        ensure!(
            tip.era != era || tip.height <= height,
            "ledger {name} has signed block {}, so nothing was signed. Its own headers dispute any forgery",
            tip.height
        );
    }

    let claim = format!(
        "Ledger {name} made no block of era {era} above height {height} before the Unix time {} ms.\nEach ledger that relies on such a block will freeze its lane from {name}.",
        halt.until_ms
    );
    ask_to_sign(&claim, out)?;
    for path in &args.key {
        let key = read_signing_key(path)?;
        let mut governors = (0..).zip(&genesis.keys(source)?.governors);
        let (index, _) = governors.find(|it| *it.1 == key.verifying_key()).with_context(|| {
            format!("{} is not the key of a governor of {name}", path.display())
        })?;
        halt.approve(index, &key);
    }
    output_file::write(&args.statement, &halt.to_bytes(), |old| Halt::from_bytes(old).is_ok())?;
    if halt.verify(&genesis).is_err() {
        let text = format!("Wrote {file}. The next governor runs the same command with it.");
        return out.result(&json!({ "signed": halt.approvals.len(), "frozen": [] }), text);
    }

    let mut disputes = Vec::from_iter(forgeries.into_iter().filter_map(|it| {
        let found =
            Evidence::find(&genesis, halt.clone(), it.certificate, Some(&it.committee), &[]);
        Some((it.destination, found?.0))
    }));
    disputes.dedup_by_key(|it| it.0);
    ensure!(
        !disputes.is_empty(),
        "no ledger that answers relies on a certificate that {file} disputes"
    );
    let submit = |(destination, evidence): &(LedgerId, Evidence)| {
        governance.submit_until_executed(
            *destination,
            Submission::Evidence(evidence.clone()),
            args.wait,
        )
    };
    try_join_all(disputes.iter().map(submit)).await?;
    let frozen = Vec::from_iter(disputes.iter().map(|it| it.0));
    let text = format!(
        "The dispute is on record at ledger {}. The relayers bring it to the others.",
        comma_separated(frozen.iter().copied().map(names::ledger))
    );
    out.result(&json!({ "signed": halt.approvals.len(), "frozen": frozen }), text)
}

/// The forgeries of every destination that answers, grouped by destination.
async fn forgeries(
    governance: &GovernanceClient,
    source: LedgerId,
    era: Era,
    height: Height,
) -> Result<Vec<Forgery>> {
    let committees = governance.known_committees().await?;
    let destinations = governance.genesis.ledger_ids().filter(|it| *it != source);
    let read = async |destination| (destination, governance.relied_on(destination, source).await);
    let mut found = Vec::new();
    for (destination, certificates) in join_all(destinations.map(read)).await {
        for certificate in certificates {
            let claimed = &certificate.checkpoint;
            let is_above =
                (claimed.source, claimed.era) == (source, era) && claimed.height > height;
            let named = committees.iter().find(|it| it.digest() == claimed.committee);
            if let Some(committee) = named.filter(|it| is_above && certificate.verify(it).is_ok()) {
                found.push(Forgery { destination, certificate, committee: committee.clone() });
            }
        }
    }
    Ok(found)
}
