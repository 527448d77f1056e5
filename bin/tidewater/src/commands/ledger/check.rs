//! `tidewater ledger check`: compares a succession's file with the peers' own records.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use tidewater_cli::Output;
use tidewater_deploy::NetworkDir;
use tidewater_governance::succession::{LaneEnd, LaneStatement, Witness};
use tidewater_ledger_client::{Client, Error};
use tidewater_protocol::{Lane, Register};

use super::{report, succession_file};
use crate::connection::retry;
use crate::governance::GovernanceClient;
use crate::sender::is_transient;
use crate::table::comma_separated;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    /// Your ledger's extract, or the whole folder that `ledger succeed` wrote
    file: PathBuf,
    /// Your governor's key, with which to read your ledger if the directory has no client key
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
}

pub async fn run(args: Args, dir: &NetworkDir, client: &Client, out: Output) -> Result<ExitCode> {
    let (file, _) = succession_file::read(&args.file)?;
    ensure!(file.network == dir.network().id(), "the file is of another network");
    let (register, governance) = (dir.network().register(), GovernanceClient::of(dir));
    let (ended, sitting) = (register.parse_ledger(&file.ended)?, governance.chain().await?);
    ensure!(sitting.current().is_gone(ended), "ledger {} is not marked as gone", file.ended);
    let mut checked = Vec::new();
    for statement in &file.lanes {
        let lane = Lane { source: ended, destination: register.parse_ledger(&statement.peer)? };
        if statement.witness == Witness::Peer || !sitting.current().is_gone(lane.destination) {
            let read = async || client.lane_end(lane).await;
            let (end, awaits_page) = retry::<_, Error>(ANSWER_TIMEOUT, is_transient, read).await?;
            compare(statement, &end, awaits_page, register)?;
            checked.push(&statement.peer);
        }
    }
    ensure!(!checked.is_empty(), "the file names no ledger that runs, so nothing was compared");
    let text = format!(
        "{}\nThe file adds up, and agrees with the records of {}. Open lanes to no other successor of {} than {}.",
        report::figures(&file),
        comma_separated(&checked),
        file.ended,
        file.successor,
    );
    let mut value = report::summary(&file);
    value["checked"] = serde_json::json!(checked);
    out.result(&value, text).map(|()| ExitCode::SUCCESS)
}

fn compare(
    LaneStatement { peer, peer_sent, peer_applied, positions, .. }: &LaneStatement,
    end: &LaneEnd,
    awaits_page: bool,
    register: &Register,
) -> Result<()> {
    ensure!(
        end.is_closed && !awaits_page && end.claims.is_empty(),
        "ledger {peer} has not closed its lanes and decided its claims, so the file cannot be final"
    );
    ensure!(
        (*peer_sent, *peer_applied) == (end.sent, end.applied),
        "ledger {peer} has sent {} messages and applied {}, and the file says {peer_sent} and {peer_applied}",
        end.sent,
        end.applied
    );
    for (asset, info) in register.asset_ids().zip(register.assets()) {
        let stated = positions.get(&info.name).map_or(0, |it| it.at_end);
        let owed = end.gain(asset).saturating_neg();
        let [stated_text, owed_text] = [stated, owed]
            .map(|it| register.signed_decimal(asset, it).expect("the register lists it"));
        ensure!(
            stated == owed,
            "ledger {peer} owes {owed_text} {} by its own position, and the file says {stated_text}",
            info.name
        );
    }
    Ok(())
}
