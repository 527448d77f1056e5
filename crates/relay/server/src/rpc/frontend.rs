//! [`Frontend`]: the checks and waits that all of a replica's gRPC calls have in common.

use std::sync::Arc;

use tidewater_connector::LedgerError;
use tidewater_connector::replicas::CHAIN_READ_WAIT;
use tidewater_host::Host;
use tidewater_net::tonic::{Request, Status};
use tidewater_net::{ReadPolicy, Rights, Scope};
use tidewater_protocol::{Genesis, Height, LedgerId, Rules};
use tokio::sync::watch;

use super::connection::{Connection, Connections};
use crate::ledger::{FinalBlock, FinalChain};
use crate::timing::FINALITY_WAIT;

/// A ledger as its gRPC services see it, with the record of their callers.
pub struct Frontend<L: FinalChain> {
    /// The ledger.
    pub ledger: L,
    tip: watch::Receiver<Option<Arc<L::Block>>>,
    pub(super) connections: Connections,
    read_policy: Arc<ReadPolicy>,
}

impl<L: FinalChain> Frontend<L> {
    /// Creates the frontend. All of a replica's services should share one.
    pub fn new(ledger: L, read_policy: Arc<ReadPolicy>) -> Arc<Self> {
        Arc::new(Self {
            tip: ledger.tip(),
            ledger,
            connections: Connections::default(),
            read_policy,
        })
    }

    /// Splits a request into its connection and its message. Fails until the replica has caught up,
    /// and unless the caller may read `scope`.
    pub fn accept<T>(
        &self,
        scope: Scope,
        request: Request<T>,
    ) -> Result<(Arc<Connection>, T), Status> {
        self.tip()?;
        let connection = self.connections.of(&request);
        self.authorize(&connection, scope)?;
        Ok((connection, request.into_inner()))
    }

    /// Like [`Self::accept`], for a request of blocks. It also returns the source to whose lane the
    /// blocks must be cut, unless the caller may read them whole.
    pub fn accept_for_blocks<T>(
        &self,
        or_lane_from: Option<u32>,
        request: Request<T>,
    ) -> Result<(Arc<Connection>, T, Option<LedgerId>), Status> {
        let source = or_lane_from.map(|it| self.peer(it)).transpose()?;
        let (connection, request) =
            self.accept(source.map_or(Scope::Ledger, Scope::LanesWith), request)?;
        let source = source.filter(|_| !self.rights(&connection).allow(Scope::Ledger));
        Ok((connection, request, source))
    }

    /// Fails unless the caller on `connection` may read `scope`.
    pub(super) fn authorize(&self, connection: &Connection, scope: Scope) -> Result<(), Status> {
        if scope == Scope::Public || self.rights(connection).allow(scope) {
            return Ok(());
        }
        Err(Status::permission_denied(self.ledger.with_recent_relay_state(|state| {
            scope.refusal(&state.genesis().register, self.ledger.id(), connection.key)
        })))
    }

    /// The greatest rules that a connected relayer of this ledger has.
    pub(super) fn relayer_rules(&self) -> Option<Rules> {
        let name = self.ledger.genesis().register.ledger_name(self.ledger.id());
        self.connections.greatest_rules(|key| self.read_policy.relays_to(&name, key))
    }

    /// Returns what the caller on `connection` may read now. That changes when a ledger joins, or
    /// revises its keys.
    pub fn rights(&self, connection: &Connection) -> Rights {
        // The state may be older than the revision with which this replica runs.
        let key =
            connection.key.filter(|it| !self.ledger.genesis().has_retired(self.ledger.id(), it));
        let rights = |it: &Genesis| self.read_policy.rights(it, self.ledger.id(), key);
        // Those who read everything need not wait for the state's lock. But governors are replaced
        // while the replica runs.
        let keys = self.ledger.genesis().keys(self.ledger.id()).ok().zip(connection.key);
        let is_governor = keys.is_some_and(|(keys, key)| keys.governors.contains(&key));
        Some(rights(self.ledger.genesis()))
            .filter(|it| it.allow(Scope::Ledger) && !is_governor)
            .unwrap_or_else(|| self.ledger.with_recent_relay_state(|state| rights(state.genesis())))
    }

    /// Like [`Self::other_ledger`], but fails until the replica has caught up, and so knows every ledger.
    pub fn peer(&self, number: u32) -> Result<LedgerId, Status> {
        self.tip()?;
        self.other_ledger(number)
    }

    /// Returns the newest final block. Fails until the replica has caught up.
    pub fn tip(&self) -> Result<Arc<L::Block>, Status> {
        self.tip.borrow().clone().ok_or_else(catching_up)
    }

    /// Waits briefly until the block at `height` is final.
    pub async fn wait_until_final(&self, height: Height) -> Result<(), Status> {
        let mut tip = self.tip.clone();
        let reached = tip
            .wait_for(|tip| tip.as_ref().is_some_and(|it| it.header().header().height >= height));
        let is_final = matches!(tokio::time::timeout(FINALITY_WAIT, reached).await, Ok(Ok(_)));
        is_final.then_some(()).ok_or_else(catching_up)
    }

    /// Waits briefly for [`FinalChain::confirm_lease`]. Every answer that says "newest" or "not yet"
    /// needs that first, like a read under Raft's ReadIndex.
    pub async fn confirm_lease(&self) -> Result<(), Status> {
        let confirmed = tokio::time::timeout(FINALITY_WAIT, self.ledger.confirm_lease()).await;
        confirmed.map_err(|_| Status::unavailable("this agent has no fresh word from its store"))
    }

    /// Waits for [`FinalChain::read_chain`]. A "not yet" about a message needs that first.
    pub async fn read_chain(&self) -> Result<(), Status> {
        let mut read = std::pin::pin!(self.ledger.read_chain());
        let until = tokio::time::Instant::now() + CHAIN_READ_WAIT;
        while tokio::time::timeout(FINALITY_WAIT, &mut read).await.is_err() {
            if self.ledger.has_lost_chain() || tokio::time::Instant::now() >= until {
                return Err(Status::unavailable(
                    "this sealer has no fresh word from its chain's node",
                ));
            }
        }
        Ok(())
    }

    /// Checks that a request names a ledger of the network other than this one.
    pub fn other_ledger(&self, number: u32) -> Result<LedgerId, Status> {
        let own = self.ledger.id();
        let ledgers = self.ledger.with_recent_relay_state(|state| state.genesis().ledger_ids());
        let mut others = ledgers.filter(|ledger| *ledger != own);
        others.find(|ledger| u32::from(ledger.0) == number).ok_or_else(|| {
            Status::invalid_argument(format!("ledger {own} has no lane with ledger {number}"))
        })
    }

    /// Runs `read` on a blocking thread, charged to `connection`.
    pub(super) async fn query<T: Send + 'static>(
        &self,
        connection: &Connection,
        read: impl FnOnce(&L) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let ledger = self.ledger.clone();
        connection.query(move || read(&ledger)).await
    }

    /// Reads the relay's state, and returns the answer with its height once that height is final.
    pub(super) async fn query_host<T: Send + 'static>(
        &self,
        connection: &Connection,
        read: impl FnOnce(&Host) -> T + Send + 'static,
    ) -> Result<(Height, T), Status> {
        self.confirm_lease().await?;
        let read = |ledger: &L| ledger.with_host(|host| (host.header().height, read(host)));
        let (height, answer) = self.query(connection, read).await?;
        self.wait_until_final(height).await?;
        Ok((height, answer))
    }
}

pub(super) fn catching_up() -> Status {
    Status::unavailable("this replica is catching up; ask another")
}

/// Returns the status code that `relay.proto` specifies for a failed read.
pub fn to_status(error: LedgerError) -> Status {
    match error {
        LedgerError::NotYet => Status::out_of_range("this replica has not come that far"),
        LedgerError::Pruned => Status::not_found("it is older than what this replica keeps"),
        LedgerError::Refused(reason) => Status::permission_denied(reason),
        LedgerError::Unavailable(reason) => Status::unavailable(reason),
    }
}
