//! `tidewater limits close`: closes a ledger's two lanes with a peer that is dead or captured
//! (docs/operating/leaving.md).

use anyhow::{Context, Result, ensure};
use tidewater_cli::Output;
use tidewater_governance::{ClosingLane, Order};
use tidewater_ledger_client::{Client, Error};
use tidewater_protocol::{Lane, LaneOrder, LaneState, LimitChange, Rules, Sequence, Versioned};

use super::Target;
use super::order::{self, SigningArgs};
use crate::connection::{retry, with_client};
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;

pub(super) fn run(
    Target { lane, order: file, signing }: Target,
    from: Option<u64>,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
    order::check_is_new(file.as_deref())?;
    with_client(&signing.caller(dir_arg), async |dir, client| {
        let lane = dir.network().register().parse_lane(&lane)?;
        ensure!(lane.source != lane.destination, "a ledger's lane to itself cannot be closed");
        let number = order::next_numbers(&[lane], client, &signing).await?[0];
        let from = first_claimed(client, lane, from.map(Sequence), &signing).await?;
        let order = LaneOrder {
            destination: lane.destination,
            lanes: vec![(lane.source, number)],
            deadline: signing.deadline(client, lane.destination).await?,
            changes: vec![LimitChange::Close { from }],
            revision: dir.network().genesis().ring.number(lane.destination),
            approvals: Vec::new(),
        };
        order::sign(Order::Lanes(order), file.as_deref(), &signing, dir, client, dir_arg, out).await
    })
}

/// The first message of the reverse of `lane` that is to become a claim: the `chosen` one, or else the
/// first that the ledger still has and whose outcome is missing or in doubt (protocol.md, rule 8.5).
async fn first_claimed(
    client: &Client,
    lane: Lane,
    chosen: Option<Sequence>,
    signing: &SigningArgs,
) -> Result<Sequence> {
    let (Lane { source: peer, destination: own }, outbound) = (lane, lane.reverse());
    let read = async || {
        let (header, inbound) = (client.newest(own).await?, client.inbound(own).await?);
        let (log, backups) =
            (client.outcome_log(outbound).await?, client.backups(own, peer).await?);
        Ok::<_, Error>((header, inbound, log, Sequence(backups.confirmed)))
    };
    let (header, inbound, log, confirmed) = retry(signing.wait.timeout, is_transient, read).await?;
    let (name, sent) = (names::ledger(own), header.header().lane_head(peer));
    ensure!(
        header.header().rules() != Rules::ONE,
        "ledger {name} is under rules 1, which cannot close a lane: use `limits pause`, or switch the rules"
    );
    let state = inbound.iter().find(|it| it.source == peer).context("there is no such lane")?;
    let is_closed = header.header().lane_state(peer) == LaneState::Closed;
    ensure!(
        !is_closed || state.confirmed_sent < sent.size,
        "ledger {name} has closed those lanes already, so nothing was signed"
    );

    let listed = if is_closed { Sequence(state.confirmed_sent) } else { Sequence(0) };
    let (known, is_settling) = (log.known_from..log.decided, state.settled > 0);
    let first = ClosingLane { known, is_settling, confirmed, listed }.first_claimed(chosen)?;
    // No message that is unconfirmed has been pruned.
    let kept = match first < confirmed {
        true => client.pruned_from(outbound, first, sent).await?.end.min(confirmed),
        false => first,
    };
    ensure!(
        kept == first,
        "ledger {name} has pruned the messages before {kept}, so nothing was signed. Those from \
         {first} on cannot become claims: to close the lanes without them, add `--from {kept}`"
    );
    Ok(kept)
}
