//! `tidewater verify`: verifies a proof of a message and its outcome, using only the network file.
//!
//! By default it succeeds only if the destination attests the delivery; `--accept` selects other outcomes. A
//! transaction's receipt proves no delivery, so it never succeeds by default. Any ledger can sign a
//! receipt for any hash, so a receipt is accepted only for the transaction id, and thus the ledger,
//! that `--transaction` names.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_aggregator::anchored_genesis;
use tidewater_archive::timestamp;
use tidewater_cli::Output;
use tidewater_gateway::Contents;
use tidewater_ledger_client::{TransactionId, era_shown_by};
use tidewater_ledger_state::{
    Attester, ExecutionError, LedgerEvent, OutcomeProof, ProvenOutcome, Receipt, TransactionEvent,
    TransactionResult, VerifiedOutcome,
};
use tidewater_net::Network;
use tidewater_protocol::{
    Admission, BatchWithProof, Bytes, Certificate, Chain, Decode, Era, Genesis, Register,
    SignedHeader, VerifyError, WithAdmission, check_file_rules,
};

use crate::connection::with_client;
use crate::governance::GovernanceClient;
use crate::message_text::describe_message;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::query_target::parse_transaction;
use crate::signing_keys::SigningKeys;

#[derive(clap::Args)]
pub struct Args {
    /// A file that `tidewater proof` wrote
    file: PathBuf,

    /// The outcomes for which the exit code is 0. Any other gives 3, and an invalid proof gives 1
    #[arg(long, value_name = "OUTCOMES", value_delimiter = ',', default_value = "delivered")]
    accept: Vec<Accept>,

    /// The transaction that the file must be about, as LEDGER/HASH
    #[arg(long, value_name = "ID", required_if_eq_any = [("accept", "accepted"), ("accept", "failed")])]
    transaction: Option<String>,

    /// The network file to trust [default: network.toml in --dir]
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Accept {
    /// The message took effect on its destination
    Delivered,
    /// The destination refused the message, and its value is back with its sender
    Refunded,
    /// The destination refused the message, with or without a refund
    Refused,
    // This and the next let a script take a proof that needs no destination. The gain was not
    // measured. They are off because the payer's ledger alone can then call a refunded payment
    // delivered. Turn them on only if you trust that ledger. See journal/bugs/bug-clients-7.md.
    /// The source says that the message was delivered. Accept this only if you trust the payer's ledger
    SourceSaysDelivered,
    /// The source says that the message was refused
    SourceSaysRefused,
    /// The message was sent, whatever its outcome
    Sent,
    /// The transaction took effect on its own ledger
    Accepted,
    /// The transaction failed on its own ledger, and will never have an effect
    Failed,
}

impl Accept {
    fn covers(self, outcome: ProvenOutcome) -> bool {
        match self {
            Self::Delivered => outcome == ProvenOutcome::Delivered,
            Self::Refunded => matches!(outcome, ProvenOutcome::Refunded(_)),
            Self::Refused => outcome.reason().is_some() && !Self::SourceSaysRefused.covers(outcome),
            Self::SourceSaysDelivered => outcome == ProvenOutcome::SourceSaysDelivered,
            Self::SourceSaysRefused => matches!(outcome, ProvenOutcome::SourceSaysRefused(_)),
            Self::Sent => true,
            Self::Accepted | Self::Failed => false,
        }
    }
}

/// The exit code for a valid proof of an outcome that was not asked for.
const OTHER_OUTCOME: u8 = 3;

/// What is said of a proof or of evidence that genesis alone does not verify.
pub const RESTS_ON_ANCHOR: &str = "\nThis rests on the trust anchor beside the network file, which an operator adopted after a recovery.";

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    let network = args.dir_arg.network(args.network.as_deref())?;
    let file = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {file}"))?;
    check_file_rules(&bytes).with_context(|| format!("{file} needs a later release"))?;
    let bytes = Bytes::from(bytes);
    let roots = anchored_genesis(&network).with_first_keys();
    // A receipt may also have been saved as a node or a gateway served it.
    let as_served = |_| {
        Receipt::from_bytes(bytes.clone()).map(|proof| WithAdmission::new(proof, Admission::NONE))
    };
    if let Ok(receipt) = WithAdmission::<Receipt>::from_bytes(bytes.clone()).or_else(as_served) {
        let is_anchored = receipt.admission.is_anchored(&roots);
        let invalid = || proves_nothing(&args.file, &network, is_anchored);
        let ledger = receipt.proof.signed_header.header.ledger;
        let mut genesis = receipt.genesis_for(&roots, &[ledger]).with_context(invalid)?;
        if receipt.keys.is_empty() && receipt.proof.verify(&genesis).is_err() {
            let signed = &receipt.proof.signed_header;
            genesis = keys_of_served(signed, genesis, &network, &args)?;
        }
        receipt.proof.verify(&genesis).with_context(invalid)?;
        names::set_register(&genesis.register);
        let keys =
            SigningKeys::of(&network, &genesis, &[ledger], |it| receipt.proof.verify(it).is_ok())?;
        return report_transaction(&receipt.proof, is_anchored, &keys, &args, out);
    }
    ensure!(args.transaction.is_none(), "{file} is not a transaction's receipt");
    let proof = WithAdmission::<OutcomeProof>::from_bytes(bytes)
        .with_context(|| format!("{file} is not a proof"))?;
    let is_anchored = is_anchored(&proof, &roots);
    let invalid = || proves_nothing(&args.file, &network, is_anchored);
    let genesis = proof.genesis_for(&roots, &proof.proof.ledgers()).with_context(invalid)?;
    let proof = proof.proof;
    let VerifiedOutcome { message, outcome, attester } =
        proof.verify(&genesis).with_context(invalid)?;

    // The proof's own committee names the ledgers and assets that were added since genesis,
    // unless one ledger's governors installed it.
    let with_keys = if genesis.ring.is_empty() { roots } else { genesis.clone() };
    let committee =
        &certificate_in(&proof).map_or(&Chain::EMPTY, |(_, chain, _)| chain).resolve(&with_keys)?;
    let is_recovered = matches!(&attester, Attester::Committee(it) if it.checkpoint().era > Era(0));
    let size = |register: &Register| register.ledger_count() + register.asset_count();
    let certified = genesis.at(committee).register;
    let is_newer = !is_recovered && size(&certified) > size(&genesis.register);
    let register = if is_newer { certified } else { genesis.register.clone() };
    names::set_register(&register);
    let keys =
        SigningKeys::of(&network, &genesis, &proof.ledgers(), |it| proof.verify(it).is_ok())?;

    let (checkpoint, signers, attestation) = match &attester {
        Attester::Committee(certified) => {
            let (checkpoint, signers) =
                (certified.checkpoint().clone(), certified.certificate().signers.count());
            let (size, epoch) = (committee.len(), checkpoint.epoch);
            let words = format!("Certified by {signers} of {size} validators (epoch {epoch})");
            (checkpoint, Some(signers), words)
        }
        Attester::Replicas(finality) => {
            (finality.header().checkpoint(), None, "Signed by a quorum of its replicas".into())
        }
    };
    let (mut contents, reason) =
        (Contents::of(message.id, &message.body, &register), outcome.reason());
    // Without its era, the id may be that of a message which a fork has abandoned.
    contents.message.era = contents.message.era.max(era_shown_by(&proof));
    let rests_on_governors = signers.is_some() && checkpoint.era > Era(0);
    let from_source = matches!(proof, OutcomeProof::FromSource(_));
    let verb = if from_source { "Applied" } else { "Sent" };
    let mut text = format!(
        "Message {}: {outcome}{}.\nIt is {}\n{verb} by ledger {} at or before height {}. {attestation}, on network {:.16}.",
        names::message(contents.message),
        reason.map(|reason| format!(" ({reason})")).unwrap_or_default(),
        describe_message(message.id, contents.body.as_ref()),
        names::ledger(checkpoint.source),
        checkpoint.height,
        checkpoint.network,
    );
    // Each time is that of a block, by the clock of the ledger that signed it.
    let applied_ms = match &proof {
        OutcomeProof::Settled { receipt, .. } => Some(receipt.signed_header.header.time_ms),
        _ => None,
    };
    text += &format!("\nThat height's time is {}.", timestamp(checkpoint.time_ms));
    text.extend(applied_ms.map(|ms| {
        let destination = names::ledger(message.id.lane.destination);
        format!(" Ledger {destination} recorded the outcome at {}.", timestamp(ms))
    }));
    if from_source {
        text += &format!(
            "\nOnly ledger {}, which sent it, attests whether a refusal came back. A proof with the destination's receipt does not rest on that.",
            names::ledger(message.id.lane.source)
        );
    }
    if rests_on_governors {
        text += &format!(
            "\nThis proof trusts ledger {}'s governors, who installed that committee in a governance recovery (era {}).",
            names::ledger(checkpoint.source),
            checkpoint.era
        );
    }
    if is_anchored {
        text += RESTS_ON_ANCHOR;
    }
    text += &keys.note();
    let result = json!({
        "revisions": keys.revisions,
        "rests_on_retired_key": !keys.retired.is_empty(),
        "outcome": outcome.to_string(),
        "reason": reason.map(|reason| reason.to_string()),
        "network": checkpoint.network,
        "height": checkpoint.height,
        "time_ms": checkpoint.time_ms,
        "applied_ms": applied_ms,
        "era": checkpoint.era,
        "rests_on_governors": rests_on_governors,
        "rests_on_anchor": is_anchored,
        "epoch": checkpoint.epoch,
        "signers": signers,
        "from_source": from_source,
        "contents": contents,
    });
    out.result(&result, text)?;
    let is_accepted = args.accept.iter().any(|accept| accept.covers(outcome));
    Ok(if is_accepted { ExitCode::SUCCESS } else { ExitCode::from(OTHER_OUTCOME) })
}

/// Returns `genesis` with the newest revision whose keys have `signed` the header of a receipt as it was
/// served, which has no proof of them. Without `--network`, the ledgers are asked for one that the folder lacks.
/// The caller must still verify the receipt.
fn keys_of_served(
    signed: &SignedHeader,
    mut genesis: Genesis,
    network: &Network,
    args: &Args,
) -> Result<Genesis> {
    let ledger = signed.header.ledger;
    let known = network.load_ring(&network.ring_path().unwrap_or_default())?;
    genesis.take_endorsed([known.revisions(ledger)]);
    let mut verified = signed.verify_since(&genesis, 0);
    if matches!(verified, Err(VerifyError::RevisionAhead { .. })) && args.network.is_none() {
        let found =
            with_client(&args.dir_arg, async |dir, _| GovernanceClient::of(dir).chain().await)?;
        genesis.take_endorsed([found.ring().revisions(ledger)]);
        verified = signed.verify_since(&genesis, 0);
    }
    match verified {
        Ok(header) => Ok(genesis.at_revision(ledger, header.revision())),
        Err(error @ VerifyError::RevisionAhead { .. }) => bail!(
            "cannot tell whether {} is valid ({error}). `tidewater proof` writes a file that has its keys",
            args.file.display()
        ),
        Err(_) => Ok(genesis),
    }
}

/// A proof's certificate, if it has one, with the chain that leads to it and the message under it.
pub fn certificate_in(proof: &OutcomeProof) -> Option<(&Certificate, &Chain, &BatchWithProof)> {
    match proof {
        OutcomeProof::Certified(it) | OutcomeProof::Settled { certified: it, .. } => {
            Some((&it.delivery.certificate, &it.chain, &it.delivery.batch))
        }
        OutcomeProof::FromSource(it) => Some((&it.certificate, &it.chain, &it.batch)),
        OutcomeProof::Sent { .. } => None,
    }
}

/// Whether a proof names a ledger that joined after a trust anchor.
pub fn is_anchored(file: &WithAdmission<OutcomeProof>, genesis: &Genesis) -> bool {
    let chain = certificate_in(&file.proof).map(|(_, chain, _)| &chain.admission);
    chain.into_iter().chain([&file.admission]).any(|it| it.is_anchored(genesis))
}

/// The files that a verifier needs.
pub fn roots_of_trust(network: &Network, is_anchored: bool) -> String {
    let anchor = network.anchor_path().filter(|_| is_anchored);
    match anchor.as_ref().and_then(|it| it.file_name()) {
        Some(name) => format!("network.toml and, beside it, the trust anchor {}", name.display()),
        None => "network.toml".into(),
    }
}

/// The error for a `file` that does not verify.
pub fn proves_nothing(file: &Path, network: &Network, is_anchored: bool) -> String {
    let needs = || format!(" as it is. It needs {}", roots_of_trust(network, true));
    format!("{} proves nothing{}", file.display(), is_anchored.then(needs).unwrap_or_default())
}

/// The transaction's id, "accepted" or "failed", and the reason for a failure. `None` if
/// `receipt` is not a transaction's.
pub fn transaction_outcome(
    receipt: &Receipt,
) -> Option<(TransactionId, &str, Option<&ExecutionError>)> {
    let id = TransactionId::in_receipt(receipt)?;
    Some(match &receipt.event {
        LedgerEvent::Transaction(TransactionEvent {
            result: TransactionResult::Failed(why),
            ..
        }) => (id, "failed", Some(why)),
        _ => (id, "accepted", None),
    })
}

fn report_transaction(
    verified: &Receipt,
    is_anchored: bool,
    keys: &SigningKeys,
    args: &Args,
    out: Output,
) -> Result<ExitCode> {
    let (id, outcome, reason) =
        transaction_outcome(verified).context("this receipt is not a transaction's")?;
    let (register, header) = (names::register(), &verified.signed_header.header);
    let (name, reason) = (names::transaction(id), reason.map(|it| it.explain(&register)));
    if let Some(asked) = &args.transaction {
        let is_same = parse_transaction(asked, &register)? == id;
        ensure!(is_same, "this receipt is about {name}, and proves nothing about {asked}");
    }
    let text = format!(
        "Transaction {name}: {outcome}{}.\nFinal on ledger {} at height {}. Signed by a quorum of its replicas, on network {:.16}.\nThat height's time is {}.",
        reason.as_ref().map(|reason| format!(" ({reason})")).unwrap_or_default(),
        names::ledger(header.ledger),
        header.height,
        header.network,
        timestamp(header.time_ms),
    ) + if is_anchored { RESTS_ON_ANCHOR } else { "" }
        + &keys.note();
    let result = json!({
        "revisions": keys.revisions,
        "rests_on_retired_key": !keys.retired.is_empty(),
        "rests_on_anchor": is_anchored,
        "transaction": id.to_string(),
        "outcome": outcome,
        "reason": reason,
        "network": header.network,
        "ledger": header.ledger,
        "height": header.height,
        "time_ms": header.time_ms,
    });
    out.result(&result, text)?;
    let shown = if reason.is_some() { Accept::Failed } else { Accept::Accepted };
    Ok(if args.accept.contains(&shown) { ExitCode::SUCCESS } else { ExitCode::from(OTHER_OUTCOME) })
}
