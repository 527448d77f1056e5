//! `tidewater proof`: writes a proof of a message and its outcome so far, for `tidewater verify`.
//!
//! For a transaction it writes the receipt, which can also prove that the transaction failed and
//! had no effect.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::{Value, json};
use tidewater_aggregator::anchored_genesis;
use tidewater_archive::Archives;
use tidewater_cli::Output;
use tidewater_connector::LedgerError;
use tidewater_deploy::NetworkDir;
use tidewater_gateway::Observer;
use tidewater_ledger_client::{Client, Error, TransactionId, check_proof_is_of};
use tidewater_ledger_state::{OutcomeProof, ProvenOutcome, Receipt, VerifiedOutcome};
use tidewater_protocol::{Decode, Encode, MessageName, WithAdmission};

use super::verify::transaction_outcome;
use crate::commands::verify::{is_anchored, roots_of_trust};
use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::query_target::QueryTarget;

#[derive(clap::Args)]
pub struct Args {
    /// A message, as SOURCE/DESTINATION/SEQUENCE (with @ERA and ~DIGEST if its id has them), or a transaction, as LEDGER/HASH
    #[arg(value_name = "MESSAGE|TRANSACTION")]
    target: String,

    /// The file to write [default: SOURCE-DESTINATION-SEQUENCE.proof, or the start of the id]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,

    // Gives a certificate of 0.6 KB in place of 2.4. It is off because it must ask the validators,
    // and proves no outcome. Turn it on where a proof must be small. See journal/decisions/votes.md.
    /// Prove only that the message was sent, with one aggregate BLS signature of the committee
    #[arg(long)]
    aggregate: bool,

    // Proves an outcome without asking the destination. The gain was not measured. It is off
    // because that rests on the payer's own ledger, and the command falls back to it anyway. Turn
    // it on to get that proof while the destination still answers. See journal/decisions/outcomes.md.
    /// Prove the outcome from the source or its archive alone, and fail if the source cannot tell yet
    #[arg(long, conflicts_with = "aggregate")]
    from_source: bool,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        match QueryTarget::parse(&args.target, dir.network().register())? {
            QueryTarget::Message(message) => for_message(message, &args, dir, client, out).await,
            QueryTarget::Transaction(id) => for_transaction(id, &args, dir, client, out).await,
        }
    })
}

async fn for_transaction(
    id: TransactionId,
    args: &Args,
    dir: &NetworkDir,
    client: &Client,
    out: Output,
) -> Result<ExitCode> {
    ensure!(!args.aggregate, "the committee signs for messages, not for transactions");
    let path =
        args.out.clone().unwrap_or_else(|| format!("{id:.16}.proof").replace('/', "-").into());
    let proof = client.proof_file(|| client.transaction_by_id(id)).await.map_err(|error| match error {
            Error::Ledger(LedgerError::NotYet) => anyhow!(
                "transaction {} is not final yet. Send the same bytes again, as `send` advised, and sign no new one: after its deadline, that yields a receipt of its failure", names::transaction(id)
            ),
            error => error.into(),
        })?;
    let (_, outcome, _) =
        transaction_outcome(&proof.proof).context("the receipt is for something else")?;
    let roots = roots_of_trust(dir.network(), proof.admission.is_anchored(dir.network().genesis()));
    let (proof, result) = (proof.to_bytes(), json!({ "transaction": id.to_string() }));
    write(&path, (&proof, &roots), outcome, result, &args.dir_arg, out)
}

async fn for_message(
    message: MessageName,
    args: &Args,
    dir: &NetworkDir,
    client: &Client,
    out: Output,
) -> Result<ExitCode> {
    let path = args
        .out
        .clone()
        .unwrap_or_else(|| format!("{}.proof", args.target).replace('/', "-").into());
    let aggregate = async || {
        Observer::new(&dir.network().latest(), dir.dialer()).prove_with_aggregate(message).await
    };
    let archives = Archives::new(dir.network(), dir.dialer(), client);
    let proof = if args.aggregate {
        client.proof_file(aggregate).await
    } else if args.from_source {
        archives.prove_from_source(message).await
    } else {
        archives.prove(message).await
    };
    let proof = proof.map_err(|error| match error {
        Error::Ledger(LedgerError::NotYet) if args.from_source => {
            anyhow!("the source cannot tell the outcome of message {message} yet")
        }
        Error::Ledger(LedgerError::NotYet) => {
            anyhow!("there is no message {} yet", names::message(message))
        }
        error => error.into(),
    })?;
    let outcome = verify_offline(&proof, dir)?.outcome;
    // A proof that shows more may be the last one: its ledgers may be down, or have pruned.
    let is_weaker_on_purpose = args.out.is_some() && (args.aggregate || args.from_source);
    if let Some(saved) = saved_outcome(&path, message, dir).filter(|_| !is_weaker_on_purpose) {
        ensure!(
            strength(saved) <= strength(outcome),
            "{} was kept, because it shows more ({saved}) than can be proved now ({outcome}). Name another file with --out",
            path.display()
        );
    }
    let roots = roots_of_trust(dir.network(), is_anchored(&proof, dir.network().genesis()));
    write(
        &path,
        (&proof.to_bytes(), &roots),
        &outcome.to_string(),
        json!({ "message": message }),
        &args.dir_arg,
        out,
    )
}

fn verify_offline(file: &WithAdmission<OutcomeProof>, dir: &NetworkDir) -> Result<VerifiedOutcome> {
    let roots = anchored_genesis(dir.network()).with_first_keys();
    Ok(file.proof.verify(&file.genesis_for(&roots, &file.proof.ledgers())?)?)
}

/// What the file at `path` proves of `message`, if anything.
fn saved_outcome(path: &Path, message: MessageName, dir: &NetworkDir) -> Option<ProvenOutcome> {
    let bytes = path.is_file().then(|| std::fs::read(path).ok())??;
    let saved = WithAdmission::<OutcomeProof>::from_bytes(bytes.into()).ok()?;
    let proven = verify_offline(&saved, dir).ok()?;
    (proven.message.id == message.id && check_proof_is_of(message, &saved.proof).is_ok())
        .then_some(proven.outcome)
}

/// How much of a message's fate an outcome shows.
fn strength(outcome: ProvenOutcome) -> u8 {
    use ProvenOutcome::*;
    match outcome {
        Sent => 0,
        SourceSaysDelivered | SourceSaysRefused(_) => 1,
        RefundNotShown(_) => 2,
        Delivered | Refunded(_) | RefundSuspended(_) | Failed(_) | Held => 3,
    }
}

/// Writes the proof to `path`, names the files that verify it, and prints `result` with the outcome, file name and size added.
fn write(
    path: &Path,
    (proof, roots): (&[u8], &str),
    outcome: &str,
    mut result: Value,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<ExitCode> {
    let (file, bytes) = (path.display(), proof.len());
    crate::output_file::write(path, proof, |old| {
        WithAdmission::<OutcomeProof>::from_bytes(old.clone()).is_ok()
            || WithAdmission::<Receipt>::from_bytes(old).is_ok()
    })?;
    let about =
        result["transaction"].as_str().map(|id| format!(" --accept {outcome} --transaction {id}"));
    let verify = dir_arg.suggest(&format!("verify {file}{}", about.unwrap_or_default()));
    let text = format!(
        "Wrote {file}, {bytes} bytes: {outcome}. Anyone who has {roots} can verify it offline:\n  {verify}"
    );
    (result["outcome"], result["file"], result["bytes"]) =
        (json!(outcome), json!(path), json!(bytes));
    out.result(&result, text)?;
    Ok(ExitCode::SUCCESS)
}
