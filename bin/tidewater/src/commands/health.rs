//! `tidewater health`: reports how many more validators the network can lose, and any problems.
//!
//! The exit code is 1 if some lane is stalled or late, so that a script can act on it.

use std::collections::BTreeMap;
use std::io::{Write, read_to_string};
use std::net::TcpStream;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join;
use indicatif::HumanDuration;
use serde::Serialize;
use tidewater_cli::Output;
use tidewater_gateway::{
    Health, LaneHealth, LedgerHealth, OutgoingCommittee, Reach, ReplicaCondition,
};
use tidewater_net::NodeName;
use tidewater_protocol::{LedgerId, LedgerKind};

use super::lane_history;
use crate::connection::{NETWORK_DOWN_HINT, with_observer};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::table::abridged;

/// A lane is late if its oldest message has waited longer than the 10 s of promise 4.
const LATE_MS: u64 = 10_000;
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
        let has_replicas = |it: &&LedgerHealth| {
            network.ledger(LedgerId(it.ledger)).is_some_and(|it| it.kind != LedgerKind::Connector)
        };
        let (replicated, with_agents): (Vec<_>, Vec<_>) =
            health.ledgers.iter().partition(has_replicas);
        let agents = Vec::from_iter(with_agents.into_iter().filter_map(|it| agent(it, &dir_arg)));
        ensure!(
            health.ledgers.iter().any(|it| it.height.is_some()) || !health.conditions.is_empty(),
            "no ledger answers. {NETWORK_DOWN_HINT}{}",
            String::from_iter(agents.iter().map(|line| format!("\n{line}")))
        );
        let (notes, problems) =
            (committee(&health), [problems(&health), overloads(&health)].concat());
        let is_healthy = least_margin(&health) >= 0 && problems.is_empty();
        let verdict =
            is_healthy.then(|| "Every ledger is producing blocks, and no lane is late.".to_owned());
        let replica_margins = replicated.into_iter().filter_map(replica_margin);
        let lines = Vec::from_iter(
            notes
                .into_iter()
                .chain(recoveries(&health))
                .chain(problems)
                .chain(conditions(&health))
                .chain(verdict)
                .chain(agents)
                .chain(replica_margins)
                .chain(history(&reach)),
        );
        out.result(&Report { health: &health, reach }, lines.join("\n"))?;
        Ok(if is_healthy { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

/// How many more validators can be lost before some lane stands still.
fn least_margin(health: &Health) -> i64 {
    let present = health.source_margins.iter().zip(&health.ledgers).filter(|(_, it)| !it.gone);
    present.map(|(margin, _)| *margin).fold(health.margin, i64::min)
}

fn committee(health: &Health) -> Vec<String> {
    let Health { validators, quorum, source_margins, outgoing, ledgers, .. } = health;
    let ledgers = &Vec::from_iter(ledgers.iter().filter(|it| !it.gone).cloned());
    let margin = least_margin(health);
    let voters = |it: &LedgerHealth| {
        quorum.saturating_add_signed(source_margins[usize::from(it.ledger)] as isize)
    };
    let (voting, all) = (ledgers.iter().map(voters).min().unwrap_or(0), validators.len());
    let stalled =
        Vec::from_iter(ledgers.iter().filter(|it| voters(it) < *quorum).map(|it| &it.name));
    let margin_text = match margin {
        1.. => format!("the network can lose {margin} more"),
        0 => "the network can lose no more".to_owned(),
        _ if voting >= *quorum => "an outgoing committee has lost its quorum".to_owned(),
        _ if stalled.len() < ledgers.len() => {
            format!(
                "the lanes from {} are stalled until {} more can vote",
                abridged(stalled),
                -margin
            )
        }
        _ => format!("every lane is stalled until {} more can vote", -margin),
    };
    let silent = validators.iter().filter(|it| it.lag_ms.is_none()).map(|it| &it.name);
    let behind = validators.iter().filter(|it| !it.voting).filter_map(|it| {
        let on = it.stuck_on.map(|ledger| format!(", on ledger {} only", names::ledger(ledger)));
        Some(format!("{} ({} s{})", it.name, it.lag_ms? / 1000, on.unwrap_or_default()))
    });
    let count =
        format!("{voting} of {all} validators are voting, and {quorum} must: {margin_text}.");
    let lists = [line("Silent", abridged(silent)), line("Behind", abridged(behind))];
    let outgoing = outgoing.iter().map(|OutgoingCommittee { epoch, ledgers, margin, silent }| {
        let state = match margin {
            0.. => format!("can lose {margin} more"),
            _ => format!("their lanes are stalled until {} more can vote", -margin),
        };
        format!(
            "The committee of epoch {epoch} has yet to hand over ledger {}, and {state}. Its silent members: {}.",
            abridged(ledgers.iter().map(|it| names::ledger(*it))),
            abridged(silent)
        )
    });
    [count].into_iter().chain(lists.into_iter().flatten()).chain(outgoing).collect()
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
    line(heading, abridged(ages))
}

fn recoveries(health: &Health) -> impl Iterator<Item = String> {
    health.pending_recoveries.iter().map(|it| {
        format!(
            "Ledger {}'s governors have ordered era {} with committee {:.16}, which begins in {} s.",
            names::ledger(it.ledger), it.era, it.committee, it.due_ms.saturating_sub(health.time_ms) / 1000
        )
    })
}

/// A line for a ledger whose agent is not ready.
fn agent(health: &LedgerHealth, dir_arg: &NetworkDirArg) -> Option<String> {
    let node = NodeName::Replica(LedgerId(health.ledger), *health.not_ready.first()?);
    let why = agent_problem(node, dir_arg).unwrap_or_else(|| {
        "it is down, cannot reach its connector or database, or has not passed its restore check"
            .into()
    });
    Some(format!("The agent of ledger {} is not ready: {why}. See the log of {node}.", health.name))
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

fn replica_margin(
    LedgerHealth { ledger, name, not_ready, margin, .. }: &LedgerHealth,
) -> Option<String> {
    let margin_text = match margin {
        1.. => format!("can lose {margin} more"),
        0 => "has no spare replica".to_owned(),
        _ => "has too few replicas".to_owned(),
    };
    let names = not_ready.iter().map(|replica| format!("ledger/{ledger}/{replica}"));
    line(&format!("Ledger {name} {margin_text}. Not ready"), abridged(names))
}

fn problems(Health { ledgers, lanes, unknown_ledgers, rules, .. }: &Health) -> Vec<String> {
    let lanes = &Vec::from_iter(lanes.iter().filter(|it| !it.closed).cloned());
    let down = ledgers.iter().filter(|it| !it.live && !it.gone).map(|it| &it.name);
    let behind =
        ledgers.iter().filter(|it| it.rules.is_some_and(|it| it < *rules)).map(|it| &it.name);
    let unswitched = format!("Ledgers that have not switched to rules {rules}, whose lanes wait");
    let paused = lanes.iter().filter_map(|it| {
        Some(format!("{} ({})", names::lane(it.source, it.destination), it.paused.as_ref()?.reason))
    });
    let unclosed = lanes
        .iter()
        .filter(|it| it.sent.is_some() && !it.closing && ledgers[usize::from(it.destination)].gone);
    let unclosed = unclosed.map(|it| names::lane(it.destination, it.source));
    let unadopted = lanes.iter().filter(|it| it.unadopted_era.is_some());
    let unadopted = unadopted.map(|it| names::lane(it.source, it.destination));
    let late = lanes.iter().filter(|it| it.paused.is_none()).filter_map(|it| {
        let lags = [it.source, it.destination].map(|end| ledgers[usize::from(end)].finality_lag_ms);
        let late_ms = lags.into_iter().fold(LATE_MS, u64::saturating_add);
        let waited = match it.oldest_ms {
            Some(waited) if waited > late_ms => format!("{} s", waited / 1000),
            None if it.backlog > Some(0) => "age unknown".to_owned(),
            _ => return None,
        };
        Some(format!("{} ({waited})", names::lane(it.source, it.destination)))
    });
    let lines = [
        line("Ledgers that are unreachable or produce no blocks", abridged(down)),
        line("Lanes whose destination has not yet adopted a recovery", abridged(unadopted)),
        (*unknown_ledgers > 0).then(|| {
            format!("Cannot tell the health of {unknown_ledgers} more ledgers, whose admission could not be read.")
        }),
        line(&unswitched, abridged(behind)),
        line("Lanes from ledgers that are gone, which `tidewater limits close` ends", abridged(unclosed)),
        line("Paused lanes", abridged(paused)),
        line("Late lanes", abridged(late)),
    ];
    let gone = lanes.iter().filter_map(|it| {
        Some(format!("The {}.", it.gone?.explain(&names::lane(it.source, it.destination))))
    });
    frozen(lanes).into_iter().chain(gone).chain(lines.into_iter().flatten()).collect()
}

/// A line for each overloaded ledger. A ledger counts as overloaded if more replicas report it than
/// the ledger could still lose.
fn overloads(Health { conditions, ledgers, .. }: &Health) -> Vec<String> {
    let line = |LedgerHealth { ledger, margin, not_ready, .. }: &LedgerHealth| {
        // A partitioned replica also sees no blocks, so only ready replicas count.
        let is_ready =
            |name: &str| not_ready.iter().all(|it| name != format!("ledger/{ledger}/{it}"));
        let mut reports = conditions
            .iter()
            .filter(|it| it.ledger == *ledger && it.overloaded && is_ready(&it.name));
        let ReplicaCondition { name, leader, failed_views, skipped_leaders, .. } =
            reports.nth(usize::try_from(*margin).unwrap_or(0))?;
        let ledger = names::ledger(*ledger);
        Some(format!(
            "Ledger {ledger} cannot keep up: its load exceeds the capacity of its links, disks or processors. \
             {name} reports that replica {leader} is the leader, that {failed_views} views have timed out, \
             and that it is skipping the leaders {skipped_leaders:?}."
        ))
    };
    ledgers.iter().filter_map(line).collect()
}

/// A line for each cause of a freeze, with the lanes that it froze.
fn frozen(lanes: &[LaneHealth]) -> Vec<String> {
    let mut by_cause = BTreeMap::<_, Vec<_>>::new();
    for lane in lanes.iter().filter(|it| it.is_frozen()) {
        let unnamed = "evidence. If `tidewater evidence list` has none, the cause is the refusal of a \
                       message that a certificate had settled as delivered";
        let cause = lane.freeze.as_ref().map_or(unnamed, |freeze| &freeze.cause);
        by_cause.entry(cause).or_default().push(names::lane(lane.source, lane.destination));
    }
    let line = |(cause, lanes)| format!("Frozen lanes: {}, by {cause}.", abridged(lanes));
    by_cause.into_iter().map(line).collect()
}

/// Conditions that single replicas report. They are unverified, so they may explain a failure but
/// never set the exit code.
fn conditions(Health { conditions, ledgers, .. }: &Health) -> Vec<String> {
    let names = |holds: fn(&ReplicaCondition) -> bool| {
        abridged(conditions.iter().filter(|it| holds(it)).map(|it| &it.name))
    };
    let restored = ledgers.iter().filter(|it| !it.live).filter_map(|LedgerHealth { ledger, .. }| {
        let own = conditions.iter().filter(|it| it.ledger == *ledger);
        let lacks = own.filter_map(|it| Some((!it.lost_by_certificate, it.lost_height?, it.height)));
        let (has_header, lost, held) = lacks.max()?;
        let doubt = if has_header {
            ""
        } else {
            " Only a certificate that another ledger has accepted shows this. If no backup was restored \
             and no disk was lost, it is forged: start the ledger once with `skip_validator_checks = true`."
        };
        let others = ledgers.iter().filter(|it| !it.live && it.ledger != *ledger);
        let others = line(
            " If validators have lost their votes too, the order also waits for these ledgers' replicas",
            abridged(others.map(|it| names::ledger(it.ledger))),
        ).unwrap_or_default();
        let ledger = names::ledger(*ledger);
        Some(format!(
            "Ledger {ledger} was restored from an old backup, or wiped, and refuses to sign: it made \
             height {lost} final, and its data ends at {held}. Start it from a replica or a copy that has \
             the newer data. If that is not enough, its governors must order a recovery: see `tidewater recovery --help`.{others}{doubt}"
        ))
    });
    let unproven = ledgers.iter().filter(|it| !it.live).filter_map(|LedgerHealth { ledger, .. }| {
        let waiting = conditions.iter().filter(|it| it.ledger == *ledger && it.unproven);
        let kind = names::register().ledgers().get(usize::from(*ledger)).map(|it| it.kind);
        let (held, ledger) = (waiting.map(|it| it.height).max()?, names::ledger(*ledger));
        if kind == Some(LedgerKind::Connector) {
            return Some(format!(
                "Ledger {ledger} refuses to sign: its data ends at {held}, and its agent cannot tell what it last signed. \
                 If its store is current, `health` on the agent's host shows how to say so. If the store was restored, \
                 its governors must order a recovery: see `tidewater recovery --help`."
            ));
        }
        Some(format!(
            "Ledger {ledger} was restored from an old backup, or has lost most of its disks, and refuses to sign: \
             its data ends at {held}, and too few replicas have their own data to show that no later block was final. \
             Start those that are down. If that is not enough, its governors must order a recovery: see `tidewater recovery --help`."
        ))
    });
    let without_witnesses = ledgers.iter().filter_map(|LedgerHealth { ledger, .. }| {
        let waiting = conditions.iter().find(|it| it.ledger == *ledger && !it.awaits_ledgers.is_empty())?;
        let silent = abridged(waiting.awaits_ledgers.iter().map(|it| names::ledger(*it)));
        Some(format!(
            "Ledger {} cannot tell whether its data is current: too many validators have lost their votes, and \
             these ledgers have not said what they accepted from it: {silent}. Start them, or the validators \
             that are down. Only if they are gone for good, and this ledger's data is surely its newest, \
             start it once with `skip_validator_checks = true`.",
            names::ledger(*ledger)
        ))
    });
    let without_votes = conditions.iter().filter(|it| it.awaits_operator).map(|it| {
        format!(
            "{} has lost its log of votes, and waits for the other replicas to decide a block without it. \
             Start those that are down. Only if one is gone for good or faulty, run \
             `tidewater replica --config {}.toml --vote-without-log` in its host's directory: blocks that \
             only the missing replica holds may then be lost. For a faulty one that still answers, add \
             `--faulty` and its number.",
            it.name,
            it.name.replace('/', "-")
        )
    });
    let without_blocks = ledgers.iter().filter(|it| !it.live).filter_map(|LedgerHealth { ledger, .. }| {
        let lacking = conditions.iter().filter(|it| it.ledger == *ledger && it.lacks_voted_block);
        let lacking = Some(abridged(lacking.map(|it| &it.name))).filter(|it| !it.is_empty())?;
        Some(format!(
            "Ledger {} waits for a block that these replicas voted to finalize, and that their stores have lost: {lacking}. \
             Start a replica or a copy that has the newer data. Only if there is none, its governors order a \
             recovery: see `tidewater recovery --help`. That needs a quorum of replicas in this list. With fewer, stop all \
             its replicas, and move each one's `engine` folder away. Either way the transactions of the lost blocks are \
             undone, even confirmed ones.",
            names::ledger(*ledger)
        ))
    });
    let clocks = conditions.iter().filter(|it| it.clock_error_ms != 0).map(|it| {
        let direction = if it.clock_error_ms > 0 { "fast" } else { "slow" };
        format!(
            "{} ({} s {direction})",
            it.name,
            it.clock_error_ms.unsigned_abs().saturating_add(500) / 1000
        )
    });
    let unserved = ledgers.iter().filter(|it| it.relayers == Some(0)).map(|it| &it.name);
    let lines = [
        line("Ledgers that no relayer serves, so that nothing reaches them", abridged(unserved)),
        line(
            "Waiting for a quorum of validators to confirm their data",
            names(|it| it.awaits_validators),
        ),
        line("Wrong clocks, for which the validators' time is used", abridged(clocks)),
        line("Rebuilding a damaged store", names(|it| it.repairing)),
        line("Fetching history, so replace no other disk yet", names(|it| it.backfilling)),
        line(
            "Missing receipts or proofs that no other replica has either",
            names(|it| it.history_gap),
        ),
    ];
    restored
        .chain(unproven)
        .chain(without_witnesses)
        .chain(without_votes)
        .chain(without_blocks)
        .chain(lines.into_iter().flatten())
        .collect()
}

fn line(heading: &str, list: String) -> Option<String> {
    (!list.is_empty()).then(|| format!("{heading}: {list}."))
}
