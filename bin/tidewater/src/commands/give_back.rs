//! `tidewater return`: the payee sends a delivered transfer back, once (docs/building/closing.md).

use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use tidewater_aggregator::anchored_genesis;
use tidewater_archive::{Archives, Reference};
use tidewater_cli::Output;
use tidewater_ledger_state::{Body, Content, OutcomeProof, ProvenOutcome};
use tidewater_protocol::{AccountAddress, Lane, LedgerId};

use crate::address::Address;
use crate::agreement::AgreedDay;
use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::once::{self, Due, Match};

#[derive(clap::Args)]
pub struct Args {
    /// The transfer's id, like london/frankfurt/17
    message: String,

    /// Search the payer's archive for its return, and not the payee's
    #[arg(long, requires = "check")]
    as_payer: bool,

    #[command(flatten)]
    once: once::Args,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let (network, register) = (dir.network(), dir.network().register());
        let name = register.parse_message(&args.message)?;
        let (shown, lane) = (names::message(name), name.id.lane.reverse());
        let file = Archives::new(network, dir.dialer(), client).prove(name).await?;
        let roots = anchored_genesis(&network.latest()).with_first_keys();
        let original = file.proof.verify(&file.genesis_for(&roots, &file.proof.ledgers())?)?;
        let (OutcomeProof::Settled { certified, receipt, .. }, ProvenOutcome::Delivered) =
            (&file.proof, original.outcome)
        else {
            bail!("only a delivered transfer can be returned, and {shown} is: {}", original.outcome)
        };
        let bytes = &original.message.body;
        let Some(body @ Body { content: Content::Transfer { asset, amount, reference }, .. }) =
            Body::parse(bytes)
        else {
            bail!("{shown} is no transfer")
        };
        if let Some(Reference::Settles(day)) = Reference::parse(reference) {
            let terms = AgreedDay::load(dir, day)?.terms(lane.source, lane.destination);
            ensure!(
                terms.settled_day(name.id.lane, &body).is_none(),
                "{shown} is a settlement, whose return would count in a day's figure"
            );
        }
        // A reference ledger's account receives under its name too, and sends under its number.
        let account = |ledger: LedgerId, address: &[u8]| {
            let address = AccountAddress::new(address).ok()?;
            let named = Address::resolve(ledger, &address, network).ok();
            let named = named.filter(|_| register.is_reference(ledger));
            Some(named.map_or(address, |it| it.account.address()))
        };
        let parties = account(lane.source, body.to).zip(account(lane.destination, body.from));
        let (from, to) = parties.context("its addresses are malformed")?;
        // Each ledger's blocks have that ledger's time.
        let (own, since_ms) = match args.as_payer {
            true => (lane.destination, certified.delivery.certificate.checkpoint.time_ms),
            false => (lane.source, receipt.signed_header.header.time_ms),
        };
        let due = Due {
            kind: "return",
            lane,
            from,
            to,
            asset,
            amount,
            // Of the ids that one message may have, only this follows from its bytes.
            reference: Reference::Returns(name.id.in_era(Body::era(bytes))),
            since_ms,
        };
        let judge = |on: Lane, body: &Body| {
            let reverses = on == lane
                && account(lane.source, body.from).as_ref() == Some(&due.from)
                && account(lane.destination, body.to).as_ref() == Some(&due.to)
                && body.content.value() == Some((asset, amount));
            if reverses { Match::Exact } else { Match::Unrelated }
        };
        args.once.run((dir, client), (own, &due), judge, out).await
    })
}
