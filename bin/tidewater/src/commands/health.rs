//! `tidewater health`: reports how many more validators the network can lose, and any problems.
//!
//! The exit code is 1 if some lane is stalled or late, so that a script can act on it.

use std::io::{Write, read_to_string};
use std::net::TcpStream;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join;
use indicatif::HumanDuration;
use serde::Serialize;
use tidewater_cli::Output;
use tidewater_gateway::{Health, Reach, Verdict};
use tidewater_net::NodeName;
use tidewater_protocol::{LedgerId, LedgerKind};

use super::lane_history;
use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::comma_separated;

/// The most ledgers whose history is shown.
const MAX_REACHES: usize = 8;
const READINESS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Show only how far back one lane's messages reach, and which were skipped
    #[arg(long, value_name = "SOURCE/DESTINATION")]
    lane: Option<String>,

    #[command(flatten)]
    dir_arg: NetworkDirArg,
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    health: &'a Health,
    reach: Vec<Reach>,
}

pub fn run(Args { lane, dir_arg }: Args, out: Output) -> Result<ExitCode> {
    if let Some(lane) = lane {
        return lane_history::show(&lane, &dir_arg, out).map(|()| ExitCode::SUCCESS);
    }
    with_observer(&dir_arg, async |network, observer| {
        let (health, reach) = join(observer.health(), observer.reach()).await;
        let (mut health, mut agents) = (Health::clone(&health), Vec::new());
        for ledger in &mut health.ledgers {
            let id = LedgerId(ledger.ledger);
            if network.ledger(id).is_some_and(|it| it.kind == LedgerKind::Connector) {
                let node = ledger.not_ready.first().map(|index| NodeName::Replica(id, *index));
                ledger.agent_problem = node.and_then(|it| agent_problem(it, &dir_arg));
                agents.extend(ledger.unready_agent());
            }
        }
        ensure!(
            health.ledgers.iter().any(|it| it.height.is_some()) || !health.conditions.is_empty(),
            "no ledger answers. {NETWORK_DOWN_HINT}{}",
            String::from_iter(agents.iter().map(|line| format!("\n{line}")))
        );
        // The findings now give the agents' own reasons.
        health.verdict = Verdict::of(&health, network.register());
        let Verdict { healthy, findings, .. } = &health.verdict;
        let mut lines = Vec::from_iter(findings.iter().map(|it| it.text.clone()));
        lines.extend(
            healthy.then(|| "Every ledger is producing blocks, and no lane is late.".into()),
        );
        lines.extend(history(&reach));
        out.result(&Report { health: &health, reach }, lines.join("\n"))?;
        Ok(if *healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

fn history(reach: &[Reach]) -> Option<String> {
    let mut reach = reach.to_vec();
    if reach.len() > MAX_REACHES {
        reach.sort_by_key(|it| it.age_ms);
    }
    let heading = if reach.len() > MAX_REACHES {
        "The shortest histories reach back"
    } else {
        "History reaches back"
    };
    let ages =
        reach.iter().take(MAX_REACHES).map(|Reach { ledger, height, age_ms, has_all_lanes }| {
            let age = HumanDuration(Duration::from_millis(*age_ms));
            let doubt =
                if *has_all_lanes { "" } else { ", or less on a lane that could not be read" };
            format!("{} {age} (to block {height}{doubt})", names::ledger(*ledger))
        });
    (!reach.is_empty()).then(|| format!("{heading}: {}.", comma_separated(ages)))
}

/// The reason that an agent on this host gives at `/readyz`. An agent tells it to nobody else,
/// since it may name private paths and addresses.
fn agent_problem(node: NodeName, dir_arg: &NetworkDirArg) -> Option<String> {
    let address = dir_arg.open().ok()?.own_host().ok()?.metrics(node)?;
    let mut socket = TcpStream::connect_timeout(&address, READINESS_TIMEOUT).ok()?;
    socket.set_read_timeout(Some(READINESS_TIMEOUT)).ok()?;
    socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").ok()?;
    Some(read_to_string(socket).ok()?.split_once("not ready: ")?.1.trim_end().into())
}
