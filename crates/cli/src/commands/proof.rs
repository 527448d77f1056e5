//! `tidewater proof`: writes one file with a message and its outcome so far, for `tidewater verify`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use serde_json::json;
use tidewater_books::OutcomeProof;
use tidewater_client::Error;
use tidewater_proof::{Encode, MessageId};
use tidewater_wire::{Dialer, Unanswered};

use crate::ledgers::Ledgers;
use crate::online::with_client;
use crate::output::Output;
use crate::place::{Place, check_message};

#[derive(clap::Args)]
pub struct Args {
    /// The message, as SOURCE/DESTINATION/SEQUENCE
    message: MessageId,

    /// The file to write [default: SOURCE-DESTINATION-SEQUENCE.proof]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,

    /// Prove only that it was sent, under one BLS aggregate of the committee's signatures
    #[arg(long)]
    aggregate: bool,

    #[command(flatten)]
    place: Place,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let message = args.message;
    let path = args.out.unwrap_or_else(|| format!("{message}.proof").replace('/', "-").into());
    with_client(&args.place, async |site, client| {
        check_message(site.network(), message)?;
        let proof = if args.aggregate {
            let roster = Ledgers::of(site.network()).roster(message.lane.source).await?;
            let (validators, dialer) = (roster.validators(roster.epoch()), Dialer::anonymous());
            let validators =
                Vec::from_iter(validators.iter().map(|it| dialer.channel(&it.contact())));
            client.prove_with_aggregate(message, &validators).await.map(OutcomeProof::Certified)
        } else {
            client.prove(message).await
        };
        let proof = proof.map_err(|error| match error {
            Error::Unanswered(Unanswered::NotYet) => anyhow!("there is no message {message} yet"),
            error => error.into(),
        })?;
        let (outcome, proof) = (proof.verify(site.network().genesis())?.outcome, proof.to_bytes());
        let (file, bytes) = (path.display(), proof.len());
        std::fs::write(&path, &proof).with_context(|| format!("cannot write {file}"))?;
        let verify = args.place.suggest(&format!("verify {file}"));
        let text = format!(
            "Wrote {file}, {bytes} bytes: {outcome}. Anyone who has network.toml can check it offline:\n  {verify}"
        );
        let outcome = outcome.to_string();
        let result =
            json!({ "message": message, "outcome": outcome, "file": path, "bytes": bytes });
        out.result(&result, text)?;
        Ok(ExitCode::SUCCESS)
    })
}
