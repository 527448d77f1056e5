//! The parts of a join besides the committee's decision: the newcomer's operator creates it, the
//! governors on both sides open its lanes, and a ledger of genesis funds its accounts.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tidewater_connector::{Destination, SubmitResult, connect_all};
use tidewater_deploy::{Faucet, JoiningLedger, Kind, LedgerPlan, NetworkDir, ReplicaSettings};
use tidewater_ledger_client::{Client, Wallet};
use tidewater_ledger_state::{AccountId, Action, SendRequest, limits::LaneSummary};
use tidewater_net::{LedgerEntry, Network, NodeName};
use tidewater_protocol::{
    Lane, LedgerId, LedgerInfo, LedgerKind, LimitChange, LimitOrder, Sequence, Submission,
};
use tokio::time::sleep;

use super::chain_owner;
use crate::chain;
use crate::database::{self, Call, Connection, Names};
use crate::load::{Options, funding};
use crate::record::Fingerprint;
use crate::scenario::{Episode, Scenario};
use crate::seed::Seed;

const RETRY: Duration = Duration::from_millis(100);
const TRANSFERS_PER_TRANSACTION: usize = 500;
/// How many funding transactions are in flight. More would delay the load on the funding ledger.
const IN_FLIGHT: usize = 8;

/// A ledger that is to join.
#[derive(Clone)]
pub struct Join {
    pub ledger: LedgerId,
    pub entry: LedgerEntry,
    /// The account that funds it, on the ledger of genesis that the faults disturb least.
    funder: (LedgerId, u64),
    transfers: Vec<SendRequest>,
}

impl Join {
    /// Creates the newcomer's keys and configuration.
    pub fn plan(
        dir: &NetworkDir,
        (scenario, seed): (&Scenario, Seed),
        episodes: &[Episode],
        ledger: LedgerId,
        kind: Kind,
    ) -> Result<Self> {
        let joining = JoiningLedger {
            id: ledger,
            name: LedgerInfo::default_name(ledger),
            plan: LedgerPlan {
                kind,
                single_copy: kind == Kind::Reference,
                ..LedgerPlan::default()
            },
            accounts: scenario.unrecorded_accounts().end,
            placements: JoiningLedger::local_placements(if kind.has_replicas() {
                scenario.network.replicas
            } else {
                1
            })?,
            settings: ReplicaSettings {
                retention_s: Some(scenario.retention_s()),
                proof_retention_s: scenario.proof_retention_s,
                keep_bytes: scenario.keep_bytes(),
                timings: true,
                opening: None,
            },
        };
        let disturbance = |id: &LedgerId| {
            let is_own = |node: &&NodeName| matches!(node, NodeName::Replica(own, _) if own == id);
            let is_captured = episodes.iter().flat_map(Episode::captured).any(|it| it == *id);
            (is_captured, episodes.iter().flat_map(|it| &it.who).filter(is_own).count())
        };
        let funder = dir.network().ledgers().min_by_key(disturbance).context("no ledger")?;
        let account =
            scenario.hostile_accounts().end + u64::from(ledger.0 - scenario.network.ledgers);
        let assets = dir.network().register().asset_count();
        let (mut transfers, faucet) =
            (funding(scenario, &Options::new(seed), ledger, assets), dir.faucet()?);
        for transfer in transfers.iter_mut().filter(|_| kind == Kind::Evm) {
            let number = AccountId::from_address(&transfer.to).context("no account")?;
            transfer.to = chain::account_address(faucet.evm_key(ledger, number.0).address());
        }
        Ok(Self { ledger, entry: joining.create(dir)?, funder: (funder, account), transfers })
    }

    /// Opens the lanes between the newcomer and each of `peers`, and funds it. A peer that is away
    /// delays only its own lanes.
    pub async fn complete(
        &self,
        dir: &NetworkDir,
        peers: impl Iterator<Item = LedgerId>,
    ) -> Result<()> {
        let (network, faucet) = (dir.network(), dir.faucet()?);
        let (_, destinations) = connect_all(network, dir.dialer(), rand::random());
        let lanes = peers.map(|source| Lane { source, destination: self.ledger });
        let lanes = lanes.flat_map(|lane| [lane, lane.reverse()]);
        let open =
            |lane: Lane| open(network, &faucet, lane, &*destinations[lane.destination.index()]);
        let owners = dir.local()?.chains().into_iter().map(|it| chain_owner::approve_all(dir, it));
        let mut owners = FuturesUnordered::from_iter(owners);
        tokio::select! {
            (_, funded) = join(join_all(lanes.map(open)), self.fund(dir, &faucet)) => funded,
            Some(Err(error)) = owners.next() => Err(error),
        }
    }

    /// Sends the transfers once the newcomer has announced its caps, and waits until it has applied them.
    async fn fund(&self, dir: &NetworkDir, faucet: &Faucet) -> Result<()> {
        let (client, (ledger, number)) = (Client::new(dir.network(), dir.dialer()), self.funder);
        let has_room = |lane: &LaneSummary| {
            lane.source == self.ledger && lane.assets.iter().all(|it| it.announced_cap > 0)
        };
        while !client.limits(ledger).await.is_ok_and(|lanes| lanes.iter().any(has_room)) {
            sleep(RETRY).await;
        }
        match dir.network().ledger(ledger).context("no such ledger")?.kind {
            LedgerKind::Reference => {}
            LedgerKind::Connector => return self.fund_from_database(dir).await,
            LedgerKind::Evm => {
                let last = chain_owner::fund(dir, self.funder, &self.transfers).await?;
                return self.await_applied(&client, last).await;
            }
        }
        let (network, key) = (dir.network().id(), faucet.key(ledger, number));
        let mut wallet = Wallet { network, ledger, account: AccountId(number), key, nonce: 0 };
        let chunks = self.transfers.chunks(TRANSFERS_PER_TRANSACTION);
        let signed =
            chunks.map(|it| wallet.sign(Action::Send(it.into()))).collect::<Result<Vec<_>, _>>()?;
        let sent = stream::iter(signed).map(|it| client.send(it)).buffer_unordered(IN_FLIGHT);
        let sent: Vec<_> =
            sent.try_collect().await.context("cannot fund the ledger that joined")?;
        let sequences = sent.iter().flat_map(|it| &it.messages).map(|it| it.id.sequence);
        self.await_applied(&client, sequences.max()).await
    }

    /// Waits until the newcomer has applied the funder's message `last`, if there is one.
    async fn await_applied(&self, client: &Client, last: Option<Sequence>) -> Result<()> {
        let (Some(last), ledger) = (last, self.funder.0) else { return Ok(()) };
        let is_applied =
            |it: &tidewater_connector::InboundLane| it.source == ledger && it.cursor > last;
        while !client.inbound(self.ledger).await.is_ok_and(|lanes| lanes.iter().any(is_applied)) {
            sleep(RETRY).await;
        }
        Ok(())
    }

    /// Sends the transfers with SQL, and waits for their outcomes. The keys make a repeat harmless.
    async fn fund_from_database(&self, dir: &NetworkDir) -> Result<()> {
        let ((ledger, account), names) = (self.funder, Names::of(dir.network()));
        let (url, id) = (database::url(dir, ledger)?, Fingerprint(self.ledger.0.into()));
        let call = Call::new(&names, account, id, &self.transfers);
        let open = "select count(*) from tidewater.sends where sender = $1 and ended_at is null";
        let attempt = async || -> Result<()> {
            let connection = Connection::open(&url).await?;
            connection.pay(&call).await?;
            while connection.client.query_one(open, &[&call.sender]).await?.get::<_, i64>(0) > 0 {
                sleep(RETRY).await;
            }
            Ok(())
        };
        while let Err(error) = attempt().await {
            tracing::debug!("cannot fund the ledger that joined: {error:#}");
            sleep(RETRY).await;
        }
        Ok(())
    }
}

/// Has the governors of a lane's destination set the caps that the other lanes have, and resume it.
async fn open(network: &Network, faucet: &Faucet, lane: Lane, destination: &dyn Destination) {
    let cap = network.file().parameters.limits.cap.into();
    let caps = network.register().asset_ids().map(|asset| LimitChange::SetCap { asset, cap });
    for (number, change) in (0..).zip(caps.chain([LimitChange::Resume])) {
        let mut order = LimitOrder::new(lane, number, change);
        for index in 0..Faucet::GOVERNORS {
            order.approve(network.id(), index, &faucet.governor(lane.destination, index));
        }
        // An order is invalid until the destination has handed over to the longer register.
        while destination.submit(Submission::LimitOrder(order.clone())).await
            != SubmitResult::Redundant
        {
            sleep(RETRY).await;
        }
    }
}
