//! `tidewater settle`: the creditor sends a day's net back, once it has been paid outside Tidewater
//! (docs/building/closing.md).

use std::io::sink;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tidewater_archive::{Agreement, Archives, Day, NoFigure, Reference};
use tidewater_cli::Output;
use tidewater_ledger_state::Body;
use tidewater_protocol::Lane;

use crate::agreement::AgreedDay;
use crate::connection::with_client;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::once::{self, Due, Match};
use crate::undecided::Undecided;

#[derive(clap::Args)]
pub struct Args {
    /// Your own ledger. Only the day's creditor sends anything
    ledger: String,

    /// The other ledger
    #[arg(long, value_name = "LEDGER")]
    with: String,

    /// The day, like 2027-01-31
    #[arg(long)]
    day: Day,

    /// The asset's name or number
    #[arg(long)]
    asset: String,

    #[command(flatten)]
    once: once::Args,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

pub fn run(args: Args, out: Output) -> Result<ExitCode> {
    with_client(&args.dir_arg, async |dir, client| {
        let (register, day) = (dir.network().register(), args.day);
        let (own, peer) =
            (register.parse_ledger(&args.ledger)?, register.parse_ledger(&args.with)?);
        ensure!(own != peer, "--with must name another ledger");
        let asset = register.parse_asset(&args.asset)?;
        let terms = AgreedDay::load(dir, day)?.terms(own, peer);
        let undeclared = || {
            let file = dir.folder().join(Agreement::FILE);
            format!("list both ledgers' settlement accounts under `accounts` in {}", file.display())
        };
        terms.accounts.as_ref().with_context(undeclared)?;
        let archives = Archives::new(dir.network(), dir.dialer(), client);
        let closing = match archives.close(&terms, sink()).await {
            Err(it @ (NoFigure::NotYet(_) | NoFigure::CannotTell(_))) => {
                bail!(Undecided(format!("{day} has no figure, so nothing was sent: {it}")))
            }
            closed => closed?,
        };
        let (_, creditor, amount) = closing.net(asset);
        if amount == 0 {
            let (asset, peer) = (register.asset_name(asset), names::ledger(peer));
            let result = json!({ "state": "even", "found": [], "message": null, "sql": null });
            out.result(&result, format!("For {day}, no {asset} is owed to or by ledger {peer}."))?;
            return Ok(ExitCode::SUCCESS);
        }
        let lane = creditor.lane;
        let (from, to) = terms.accounts_on(lane).with_context(undeclared)?;
        let due = Due {
            kind: "settlement",
            lane,
            from: *from,
            to: *to,
            asset,
            amount,
            reference: Reference::Settles(day),
            since_ms: terms.period.start,
        };
        let judge = |on: Lane, body: &Body| match body.content.value() {
            Some((of, paid)) if of == asset && terms.settled_day(on, body) == Some(day) => {
                if (on, paid) == (lane, amount) { Match::Exact } else { Match::Wrong }
            }
            _ => Match::Unrelated,
        };
        args.once.run((dir, client), (own, &due), judge, out).await
    })
}
