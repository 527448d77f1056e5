//! `tidewater verify`: checks a proof of a message and its outcome, with nothing but the network file.
//!
//! It succeeds only if the message was delivered, unless other outcomes are asked for.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_books::{Attester, OutcomeProof, ProvenOutcome, VerifiedOutcome};
use tidewater_explorer::Contents;
use tidewater_proof::{Decode, Era};

use crate::contents::described;
use crate::output::Output;
use crate::place::Place;

#[derive(clap::Args)]
pub struct Args {
    /// A file that `tidewater proof` wrote
    file: PathBuf,

    /// The outcomes for which the exit code is 0. Any other gives 3, and an invalid proof gives 1
    #[arg(long, value_name = "OUTCOMES", value_delimiter = ',', default_value = "delivered")]
    accept: Vec<Accept>,

    /// The description to trust [default: network.toml in --dir]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,

    #[command(flatten)]
    place: Place,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Accept {
    /// It took effect on its destination
    Delivered,
    /// It failed, and its value is back with its sender
    Refunded,
    /// It failed, with or without a refund
    Failed,
    /// It was sent, whatever became of it
    Sent,
}

impl Accept {
    fn covers(self, outcome: ProvenOutcome) -> bool {
        match self {
            Self::Delivered => outcome == ProvenOutcome::Delivered,
            Self::Refunded => matches!(outcome, ProvenOutcome::Refunded(_)),
            Self::Failed => outcome.reason().is_some(),
            Self::Sent => true,
        }
    }
}

/// The exit code for a valid proof of an outcome that was not asked for.
const OTHER_OUTCOME: u8 = 3;

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let network = args.place.network(args.network.as_deref())?;
    let file = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {file}"))?;
    let proof =
        OutcomeProof::from_bytes(bytes.into()).with_context(|| format!("{file} is not a proof"))?;
    let VerifiedOutcome { message, outcome, attester } =
        proof.verify(network.genesis()).with_context(|| format!("{file} proves nothing"))?;

    let (checkpoint, signers, attestation) = match &attester {
        Attester::Committee(certified) => {
            let (checkpoint, signers) =
                (certified.checkpoint().clone(), certified.certificate().signers.count());
            let words = format!("Certified by {signers} validators (epoch {})", checkpoint.epoch);
            (checkpoint, Some(signers), words)
        }
        Attester::Replicas(finality) => {
            (finality.header().checkpoint(), None, "Signed by a quorum of its replicas".into())
        }
    };
    let (contents, reason) = (Contents::of(message.id, &message.body), outcome.reason());
    let rests_on_governors = signers.is_some() && checkpoint.era > Era(0);
    let mut text = format!(
        "Message {}: {outcome}{}.\nIt is {}\nSent by ledger {} at or before height {}. {attestation}, on network {:.16}.",
        message.id,
        reason.map(|reason| format!(" ({reason})")).unwrap_or_default(),
        described(message.id, contents.body.as_ref()),
        checkpoint.source,
        checkpoint.height,
        checkpoint.network,
    );
    if rests_on_governors {
        text += &format!(
            "\nThis rests on the word of ledger {}'s governors, who named that committee in a recovery (era {}).",
            checkpoint.source, checkpoint.era
        );
    }
    let result = json!({
        "outcome": outcome.to_string(),
        "reason": reason.map(|reason| reason.to_string()),
        "network": checkpoint.network,
        "height": checkpoint.height,
        "era": checkpoint.era,
        "rests_on_governors": rests_on_governors,
        "epoch": checkpoint.epoch,
        "signers": signers,
        "contents": contents,
    });
    out.result(&result, text)?;
    let is_accepted = args.accept.iter().any(|accept| accept.covers(outcome));
    Ok(if is_accepted { ExitCode::SUCCESS } else { ExitCode::from(OTHER_OUTCOME) })
}
