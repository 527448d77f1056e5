//! `tidewater limits open`: one order that sets the caps of many lanes into a ledger, and resumes them.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_cli::Output;
use tidewater_governance::Order;
use tidewater_ledger_client::Error;
use tidewater_protocol::{Lane, LaneOrder, LimitChange, Register, Rules, Versioned};

use super::order::{self, SigningArgs};
use crate::connection::{retry, with_client};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;

#[derive(clap::Args)]
pub struct OpenArgs {
    /// The ledger that you govern
    ledger: String,
    /// The ledgers whose lanes into it are opened
    #[arg(long, value_name = "LEDGERS", num_args = 1.., required_unless_present = "from_all")]
    from: Vec<String>,
    /// Open the lanes from all other ledgers that are not gone, also those that were paused on purpose
    #[arg(long, conflicts_with = "from")]
    from_all: bool,
    /// The cap of an asset on each of those lanes, like EUR=50000.00
    #[arg(long, value_name = "ASSET=AMOUNT", num_args = 1..)]
    cap: Vec<String>,
    /// Write the order to this new file, for other governors to approve
    #[arg(long, value_name = "FILE")]
    order: Option<PathBuf>,
    #[command(flatten)]
    signing: SigningArgs,
}

pub fn run(args: OpenArgs, dir_arg: &NetworkDirArg, out: Output) -> Result<()> {
    let (file, signing) = (args.order.as_deref(), &args.signing);
    order::check_is_new(file)?;
    with_client(&signing.caller(dir_arg), async |dir, client| {
        let register = dir.network().register();
        let destination = register.parse_ledger(&args.ledger)?;
        let name = names::ledger(destination);
        let mut sources: BTreeSet<_> = match args.from_all {
            true => register.ledger_ids().filter(|it| *it != destination).collect(),
            false => {
                args.from.iter().map(|it| register.parse_ledger(it)).collect::<Result<_, _>>()?
            }
        };
        ensure!(!sources.contains(&destination), "there is no lane from ledger {name} to itself");
        let caps = args.cap.iter().map(|it| parse_cap(it, register));
        let changes = caps.chain([Ok(LimitChange::Resume)]).collect::<Result<_>>()?;

        let read = async || {
            Ok::<_, Error>((client.newest(destination).await?, client.inbound(destination).await?))
        };
        let (newest, inbound) = retry(signing.wait.timeout, is_transient, read).await?;
        for closed in inbound.iter().filter(|it| it.is_closed()).map(|it| it.source) {
            ensure!(
                !sources.remove(&closed) || args.from_all,
                "ledger {} is gone, or its lanes with {name} are closed for good, so nothing was signed",
                names::ledger(closed)
            );
        }
        ensure!(
            newest.header().rules() != Rules::ONE,
            "ledger {name} is under rules 1, which have no such order: use `limits set` and `limits resume` for each lane"
        );
        let lanes = Vec::from_iter(sources.iter().map(|&source| Lane { source, destination }));
        let lanes =
            sources.into_iter().zip(order::next_numbers(&lanes, client, signing).await?).collect();
        let revision = dir.network().genesis().ring.number(destination);
        let (deadline, approvals) = (signing.deadline(client, destination).await?, Vec::new());
        let order = LaneOrder { destination, lanes, deadline, changes, revision, approvals };
        order.check().context("one order cannot make so many changes: name fewer lanes or caps")?;
        order::sign(Order::Lanes(order), file, signing, dir, client, dir_arg, out).await
    })
}

fn parse_cap(text: &str, register: &Register) -> Result<LimitChange> {
    let (asset, cap) = text
        .split_once('=')
        .with_context(|| format!("write a cap like EUR=50000.00, not as {text}"))?;
    let asset = register.parse_asset(asset)?;
    Ok(LimitChange::SetCap { asset, cap: register.parse_amount(asset, cap)? })
}
