//! `tidewater committee show`: the current committee, and the ledgers that have not yet handed over
//! to it.

use anyhow::{Result, ensure};
use futures::future::{join, join_all};
use serde::Serialize;
use serde_json::json;
use tidewater_aggregator::{CommitteeHistory, Successor};
use tidewater_cli::Output;
use tidewater_connector::InboundLane;
use tidewater_ledger_client::Client;
use tidewater_protocol::{Committee, Digest, Epoch, LedgerId};

use crate::connection::NETWORK_DOWN_HINT;
use crate::governance::GovernanceClient;
use crate::names;
use crate::table::{Table, comma_separated};

/// How far one source ledger has come in handing over to the current committee.
#[derive(Serialize)]
struct LedgerProgress {
    ledger: LedgerId,
    epoch: Option<Epoch>,
    committee: Option<Digest>,
    /// The steps that remain before the handover is complete.
    outstanding: Vec<String>,
}

impl LedgerProgress {
    fn of(
        history: &CommitteeHistory,
        sitting: &Committee,
        inbound: &[(LedgerId, Option<Vec<InboundLane>>)],
    ) -> Self {
        let (ledger, epoch) = (history.source(), history.epoch());
        let destinations = |words: &str, test: &dyn Fn(&InboundLane) -> bool| {
            let ours =
                |lane: &InboundLane| lane.source == ledger && !lane.is_closed() && test(lane);
            let found = inbound.iter().filter(|(_, lanes)| lanes.iter().flatten().any(ours));
            let found = comma_separated(found.map(|(destination, _)| names::ledger(*destination)));
            (!found.is_empty()).then(|| format!("{words} ledger {found}"))
        };
        // Whether this ledger has followed the others is then unknown.
        let is_silent = inbound.iter().any(|(to, lanes)| *to == ledger && lanes.is_none());
        let outstanding = [
            (history.current() != sitting).then(|| "has another committee".to_owned()),
            history.awaited().next().map(|_| "awaits its handover's certificate".to_owned()),
            destinations("frozen on", &|lane| lane.frozen),
            destinations("not yet followed by", &|lane| {
                !lane.frozen && (lane.era, lane.epoch) != (history.era(), epoch)
            }),
            is_silent.then(|| "does not answer".to_owned()),
        ];
        let (committee, outstanding) =
            (history.current().digest(), outstanding.into_iter().flatten());
        Self {
            ledger,
            epoch: Some(epoch),
            committee: Some(committee),
            outstanding: outstanding.collect(),
        }
    }

    fn silent(ledger: LedgerId) -> Self {
        Self { ledger, epoch: None, committee: None, outstanding: vec!["does not answer".into()] }
    }
}

pub async fn run(governance: &GovernanceClient, client: &Client, out: Output) -> Result<()> {
    let ids = || governance.genesis.ledger_ids();
    let inbound =
        governance.network.present_ledgers().map(async |to| (to, client.inbound(to).await.ok()));
    let (histories, inbound) = join(governance.histories(), join_all(inbound)).await;
    ensure!(histories.iter().any(Option::is_some), "no ledger answers. {NETWORK_DOWN_HINT}");
    let (chain, successor) = match governance.chain_and_successor().await? {
        // The first attempt also had to open its connections.
        (_, Successor::Unknown) => governance.chain_and_successor().await?,
        known => known,
    };
    let (committee, epoch) = (chain.current(), chain.epoch());
    let mut ledger_progress =
        Vec::from_iter(ids().zip(&histories).map(|(ledger, history)| match history {
            Some(history) => LedgerProgress::of(history, committee, &inbound),
            None => LedgerProgress::silent(ledger),
        }));
    ledger_progress.retain(|it| !committee.is_gone(it.ledger));
    if successor == Successor::Unknown {
        let doubt = "cannot tell whether a later committee was decided: too few validators answer";
        let settled = ledger_progress.iter_mut().filter(|it| it.outstanding.is_empty());
        settled.for_each(|it| it.outstanding.push(doubt.into()));
    }

    let mut members = Table::new(["index", "name", "key", "address"]).left_aligned();
    for (index, it) in committee.indices().zip(chain.validators(epoch)) {
        members.row([
            index.to_string(),
            it.name.to_string(),
            format!("{:.16}", it.member.key),
            it.address.clone(),
        ]);
    }
    let mut progress = Table::new(["ledger", "epoch", "state"]).left_aligned();
    for LedgerProgress { ledger, epoch, outstanding, .. } in &ledger_progress {
        let state = if outstanding.is_empty() { "settled".into() } else { outstanding.join("; ") };
        progress.row([
            names::ledger(*ledger),
            epoch.map_or("?".into(), |it| it.to_string()),
            state,
        ]);
    }
    let (size, quorum, faults) = (committee.len(), committee.quorum(), committee.faults());
    let text = format!(
        "Epoch {epoch} has {size} members, of whom {quorum} must sign and {faults} may be faulty. It is under rules {}.\n\n{members}\n{progress}",
        committee.rules()
    );
    let result = json!({
        "epoch": epoch,
        "committee": committee.digest(),
        "members": chain.validators(epoch),
        "quorum": quorum,
        "rules": committee.rules(),
        "ledgers": ledger_progress,
        "settled": ledger_progress.iter().all(|it| it.outstanding.is_empty()),
    });
    out.result(&result, text)
}
