//! `tidewater evidence`: lists, exports, makes and verifies evidence against validators and replicas
//! (protocol.md, section 8).

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join, join_all};
use serde_json::json;
use tidewater_aggregator::anchored_genesis;
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::{EvidenceSummary, Observer};
use tidewater_ledger_state::OutcomeProof;
use tidewater_net::Network;
use tidewater_protocol::{
    Admission, BatchWithProof, Bytes, Certificate, Chain, Decode, Era, EvidenceFile, Genesis,
    Offence, WithAdmission,
};

use crate::commands::verify::{RESTS_ON_ANCHOR, certificate_in, proves_nothing, roots_of_trust};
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
    /// Make evidence from two conflicting certificates. The ledgers are asked only for handovers
    /// that the files lack
    Make {
        /// A file that `tidewater proof` wrote, or the bytes of a certificate
        first: PathBuf,
        /// Another such file
        second: PathBuf,
        /// The file to write [default: ID.evidence]
        #[arg(long, short, value_name = "FILE")]
        out: Option<PathBuf>,
        /// The network file to trust, in which case no ledger is asked [default: network.toml in --dir]
        #[arg(long, value_name = "FILE")]
        network: Option<PathBuf>,
    },
    /// As a ledger's governors, dispute the certificates of blocks that it never made
    Halt(super::halt::Args),
    /// Verify evidence offline, and name the offenders
    Verify {
        /// Files that `tidewater evidence export` or `make` wrote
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
        Subcommand::Export { id, out: file } => {
            with_observer(&dir_arg, async |network, observer| {
                write(&find(observer, &id).await?, file, network, &dir_arg, out)
            })
        }
        Subcommand::Make { first, second, out: file, network: trusted } => {
            let network = dir_arg.network(trusted.as_deref())?;
            let summary = make([&first, &second], &network, trusted.is_none().then_some(&dir_arg))?;
            write(&summary, file, &network, &dir_arg, out)
        }
        Subcommand::Halt(args) => with_client(&dir_arg, async |dir, client| {
            super::halt::run(&args, dir, client, out).await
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
    let mut retired_rows = Vec::new();
    for summary in record.summaries.iter().chain(&record.retired) {
        let is_unchecked = record.unchecked.contains_key(&summary.id);
        let history = summary.source.and_then(|it| histories.get(it.index())?.as_ref());
        let is_overtaken = history.is_some_and(|it| summary.is_overtaken(it));
        let effect = match summary {
            _ if is_unchecked => "unchecked",
            EvidenceSummary { freezes: true, .. } if is_overtaken => "recovered",
            EvidenceSummary { freezes: true, .. } => "freezes",
            _ => "recorded",
        };
        let EvidenceSummary { id, source, epoch, height, offence, held_by, .. } = summary;
        let source = source.map_or("-".into(), names::ledger);
        let height = height.map_or("-".into(), |it| it.to_string());
        let cells = [format!("{id:.16}"), source, epoch.to_string(), height];
        table.row(cells.into_iter().chain([
            format!(
                "{offence}{}",
                if summary.rests_on_retired_key { " (retired key)" } else { "" }
            ),
            offender_names(summary),
            effect.into(),
            comma_separated(held_by.iter().copied().map(names::ledger)),
        ]));
        let mut row = serde_json::to_value(summary)?;
        row["effect"] = json!(effect);
        if is_unchecked { &mut retired_rows } else { &mut rows }.push(row);
    }
    let mut text = match record.summaries.first().or(record.retired.first()) {
        None if !record.unchecked.is_empty() => {
            "None of the evidence on record could be verified.".into()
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
            "\nNot verified, for lack of time or of a valid chain to the committee, or since it rests on a retired key, with which a thief could have made it: {ids}. `evidence export` verifies evidence with no time limit."
        );
    }
    let result = json!({
        "evidence": rows, "unchecked": unchecked, "retired": retired_rows, "silent": record.silent,
    });
    out.result(&result, text)
}

fn offender_names(summary: &EvidenceSummary) -> String {
    match &summary.validators {
        none if none.is_empty() && summary.rests_on_retired_key => "cannot tell".into(),
        _ if summary.offence == Offence::Dispute => "nobody".into(),
        many if many.len() > MAX_NAMES_SHOWN => format!("{} validators", many.len()),
        few => comma_separated(
            few.iter().chain(&summary.replicas).map(|offender_names| &offender_names.name),
        ),
    }
}

/// The evidence on record whose id begins with `id`.
async fn find(observer: &Observer, id: &str) -> Result<EvidenceSummary> {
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
    summary.with_context(|| format!("{id:.16} proves nothing"))
}

/// The certificate in a file, with the chain and the message that came with it.
fn read_certificate(
    path: &Path,
    genesis: &Genesis,
) -> Result<(Certificate, Option<(Chain, BatchWithProof)>)> {
    let file = path.display();
    let bytes = Bytes::from(std::fs::read(path).with_context(|| format!("cannot read {file}"))?);
    let Ok(proof) = WithAdmission::<OutcomeProof>::from_bytes(bytes.clone()) else {
        let invalid = || format!("{file} is neither a message's proof nor a certificate");
        return Ok((Certificate::from_bytes(bytes).with_context(invalid)?, None));
    };
    let (certificate, chain, batch) =
        certificate_in(&proof.proof).with_context(|| format!("{file} holds no certificate"))?;
    // A source's receipt may begin with a later ledger's admission, which continues this one's.
    let admission = Admission::of(genesis, certificate.checkpoint.source, &chain.admission.0);
    let mut keys = proof.keys.clone();
    keys.retain(|it| it.terms().is_ok_and(|terms| terms.ledger == certificate.checkpoint.source));
    let chain = Chain { admission: admission.unwrap_or_default(), keys, ..chain.clone() };
    Ok((certificate.clone(), Some((chain, batch.clone()))))
}

/// Makes evidence from the certificates in `files`. If they do not suffice, it asks the ledgers of
/// `dir_arg` for their handovers.
fn make(
    files: [&Path; 2],
    network: &Network,
    dir_arg: Option<&NetworkDirArg>,
) -> Result<EvidenceSummary> {
    let genesis = anchored_genesis(network);
    let [first, second] = files.map(|file| read_certificate(file, &genesis));
    let ((a, with_a), (b, with_b)) = (first?, second?);
    let (mut chains, batches): (Vec<_>, Vec<_>) = with_a.into_iter().chain(with_b).unzip();
    let (of_a, of_b) = (&a.checkpoint, &b.checkpoint);
    ensure!(of_a.source == of_b.source, "the certificates are of different ledgers");
    require_one_era(of_a.era, of_b.era)?;
    let find = |chains: &[_]| EvidenceFile::from_certificates(&genesis, [&a, &b], chains, &batches);
    let mut found = find(&chains);
    if let Some(dir_arg) = dir_arg.filter(|_| found.is_none()) {
        let (to_a, to_b) = with_observer(dir_arg, async |_, observer| {
            Ok(join(observer.chains_to(of_a), observer.chains_to(of_b)).await)
        })?;
        chains.extend(to_a.into_iter().chain(to_b));
        found = find(&chains);
    }
    let found = found.context(
        "found no evidence: the certificates show no conflict, one is invalid, or no chain to its committee could be read",
    )?;
    Ok(EvidenceSummary::new(&found, &genesis)?)
}

/// Honest validators sign every era of a ledger, so only statements of one era can conflict.
fn require_one_era(first: Era, second: Era) -> Result<()> {
    ensure!(
        first == second,
        "they are of different eras, {first} and {second}, so they do not conflict and name nobody: the ledger's governors began the later era, and honest validators sign both"
    );
    Ok(())
}

fn write(
    summary: &EvidenceSummary,
    file: Option<PathBuf>,
    network: &Network,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    let EvidenceSummary { id, evidence: bytes, .. } = summary;
    let roots = roots_of_trust(network, summary.rests_on_anchor);
    let path = file.unwrap_or_else(|| format!("{id:.16}.evidence").into());
    let file = path.display();
    crate::output_file::write(&path, bytes, |old| EvidenceFile::from_bytes(old).is_ok())?;
    let (verify, bytes) = (dir_arg.suggest(&format!("evidence verify {file}")), bytes.len());
    let text = format!(
        "Wrote {file}, {bytes} bytes. Anyone who has {roots} can verify it offline:\n  {verify}"
    );
    out.result(&json!({ "id": id, "file": path, "bytes": bytes }), text)
}

fn verify(files: &[PathBuf], network: &Network, out: Output) -> Result<()> {
    let ring = network.load_ring(&network.ring_path().unwrap_or_default())?;
    let genesis = Genesis { ring, ..(*anchored_genesis(network)).clone() };
    let verify_file = |path: &Path| {
        let file = path.display();
        let bytes = std::fs::read(path).with_context(|| format!("cannot read {file}"))?;
        let evidence = EvidenceFile::from_bytes(bytes.into())
            .with_context(|| format!("{file} is not evidence"))?;
        if let EvidenceFile::Attestations(it) = &evidence {
            require_one_era(it.first.checkpoint().era, it.second.checkpoint().era)
                .with_context(|| format!("the two statements in {file} prove nothing"))?;
        }
        EvidenceSummary::new(&evidence, &genesis)
            .with_context(|| proves_nothing(path, network, evidence.is_anchored(&genesis)))
    };
    let summaries = files.iter().map(|file| verify_file(file)).collect::<Result<Vec<_>>>()?;
    let text = Vec::from_iter(summaries.iter().map(describe)).join("\n");
    out.result(&json!({ "valid": true, "evidence": summaries }), text)
}

fn describe(summary: &EvidenceSummary) -> String {
    let EvidenceSummary { id, source, epoch, height, kind, clash, .. } = summary;
    let source = source.map(names::ledger);
    let place = match source.as_ref().zip(*height) {
        Some((source, height)) => {
            format!("for ledger {source} at height {height} of epoch {epoch}")
        }
        None => format!("in epoch {epoch}"),
    };
    let anchor = if summary.rests_on_anchor { RESTS_ON_ANCHOR } else { "" };
    let mut text = format!(
        "Evidence {id:.16} is valid: {kind} contradict each other.\n\
         They show {clash}, {place}.{anchor}\n"
    );
    if summary.rests_on_retired_key {
        text += "It rests on a retired key. Whoever holds that key could have made it since, and no ledger that knows of the revision takes it.\n";
    }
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
    match source {
        Some(source) if summary.rests_on_retired_key => format!(
            "{text}It has frozen ledger {source}'s lanes only where it was recorded before the revision.\n"
        ),
        Some(source) => format!(
            "{text}{reason}. This freezes ledger {source}'s lanes until a governance recovery.\n"
        ),
        None => format!("{text}{reason}. A governance recovery must replace them.\n"),
    }
}
