//! Opens the copy of an ended ledger, of any kind, and reads what a succession needs of its lanes.

use std::ops::Range;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidewater_agent::EndedStore as AgentStore;
use tidewater_connector::api::{self, Connector, OpenRequest, socket};
use tidewater_deploy::NetworkDir;
use tidewater_governance::succession::{AppliedPayments, LaneEnd, Payment, PeerRecords};
use tidewater_host::{Applied, Host};
use tidewater_ledger_node::copies::EndedStore;
use tidewater_net::Network;
use tidewater_postgres::{Database, EndedDatabase, PostgresConnector};
use tidewater_protocol::{Committee, Delivery, Lane, LedgerId, LedgerKind, MessageBatch, Sequence};

/// The newest copy of a ledger that has ended.
pub enum LedgerCopy {
    Reference(Box<EndedStore>),
    Database(Box<AgentStore>, Box<EndedDatabase>),
    /// A store behind its owner's own connector, which does not show the books.
    Connector(Box<AgentStore>),
}

impl LedgerCopy {
    /// Opens the copy of `ledger` at `place`: a folder, a database's URL, or a connector's socket.
    pub async fn open(dir: &NetworkDir, ledger: LedgerId, place: &str) -> Result<Self> {
        let (network, path) = (dir.network(), Path::new(place));
        let is_socket = path.metadata().is_ok_and(|it| it.file_type().is_socket());
        let open = async {
            match network.register().ledger(ledger).map(|it| it.kind) {
                Some(LedgerKind::Reference) => Self::open_folder(dir, ledger, path),
                Some(LedgerKind::Connector) if is_socket => {
                    Self::open_socket(network, ledger, path).await
                }
                Some(LedgerKind::Connector) => Self::open_database(network, ledger, place).await,
                _ => bail!(
                    "a chain keeps its own balances, so it has no successor. If it has ended, its peers close their lanes: see docs/operating/leaving.md"
                ),
            }
        };
        let name = network.register().ledger_name(ledger);
        open.await.with_context(|| format!("cannot read the copy of {name}"))
    }

    fn open_folder(dir: &NetworkDir, ledger: LedgerId, folder: &Path) -> Result<Self> {
        let own_network_file = dir.own_host().map_or(dir.network_path(), |it| it.network_path());
        let opening = Network::opening_path(&own_network_file, ledger);
        let store = EndedStore::read(&dir.network_path(), &opening, ledger, folder)?;
        let (read, stored) = (store.state.header().height, store.stored_height());
        if read < stored {
            tracing::warn!(
                "{} is read only up to height {read} of {stored}, since this release cannot execute the rest. To use all of it, run the earlier release until it has a later snapshot",
                folder.display()
            );
        }
        Ok(Self::Reference(store.into()))
    }

    async fn open_database(network: &Network, ledger: LedgerId, url: &str) -> Result<Self> {
        let database =
            Database::new(url).context("give its database's URL, or its connector's socket")?;
        let books = EndedDatabase::open(&database).await?;
        let name = network.register().ledger_name(ledger);
        ensure!(books.ledger == Some(name), "{database} is not that ledger's");
        let connector = Arc::new(PostgresConnector::new(database));
        let store = AgentStore::read(network, ledger, connector, books.last_step.clone()).await?;
        Ok(Self::Database(store.into(), books.into()))
    }

    async fn open_socket(network: &Network, ledger: LedgerId, path: &Path) -> Result<Self> {
        let (connector, name) = (socket::connect(path), network.register().ledger_name(ledger));
        // Only `Open` gives the last step's result. It replaces the copy's lease, which nobody needs.
        let request = OpenRequest { version: api::VERSION, lease: 1, ledger: name };
        let last = connector.open(request).await?;
        let store = AgentStore::read(network, ledger, Arc::new(connector), last).await?;
        Ok(Self::Connector(store.into()))
    }

    pub fn host(&self) -> &Host {
        match self {
            Self::Reference(store) => store.state.host(),
            Self::Database(store, _) | Self::Connector(store) => store.host(),
        }
    }

    /// The committees that this ledger has had or followed.
    pub fn committees(&self) -> impl Iterator<Item = Committee> {
        let state = self.host().relay_state();
        state.committees().chain(state.light_clients().iter().map(|it| it.committee())).cloned()
    }

    /// Its end of the lanes with `other`, without its payments.
    pub fn bare_lane_end(&self, other: LedgerId) -> LaneEnd {
        let has_unfinished_restore =
            matches!(self, Self::Reference(it) if it.has_unfinished_restore);
        LaneEnd { has_unfinished_restore, ..LaneEnd::in_host(self.host(), other) }
    }

    /// Its end of the lanes with `other`, with the payments that the `other_end` leaves in doubt.
    pub async fn lane_end(&self, other: LedgerId, other_end: &LaneEnd) -> Result<LaneEnd> {
        let mut end = self.bare_lane_end(other);
        let (mut next, mut kept) = (end.first_needed(other_end), end.sent);
        // A ledger prunes its oldest messages, so a binary search finds the first that it keeps.
        while next < kept {
            let probe = Sequence(next.0.midpoint(kept.0));
            match self.messages(other, probe..probe.next()).await? {
                Some(_) => kept = probe,
                None => next = probe.next(),
            }
        }
        end.kept_from = next;
        while next < end.sent {
            let batch = self.messages(other, next..end.sent).await?;
            let batch = batch.with_context(|| format!("a copy lacks its message {next}"))?;
            end.payments.extend(Payment::among(&batch));
            next = batch.end();
        }
        Ok(end)
    }

    async fn messages(&self, to: LedgerId, range: Range<Sequence>) -> Result<Option<MessageBatch>> {
        Ok(match self {
            Self::Reference(store) => store.messages(to, range)?,
            Self::Database(store, _) | Self::Connector(store) => store.messages(to, range).await?,
        })
    }

    /// This copy in place of its ledger's records of `ended`, whose own copy has `ended_end`.
    pub async fn stand_in(
        &self,
        ended: LedgerId,
        ended_end: &LaneEnd,
        committees: &[Committee],
    ) -> Result<PeerRecords> {
        let lane = Lane { source: ended, destination: self.host().config().ledger };
        let (end, mut applied) =
            (self.lane_end(ended, ended_end).await?, AppliedPayments::default());
        let add = |event: &Applied, deliveries: &[Delivery]| {
            applied.add(lane, event, deliveries, committees);
        };
        let known = ended_end.outcomes.decided;
        match self {
            _ if end.applied <= known => {}
            Self::Reference(store) => store.visit_applied(ended, known, add)?,
            Self::Database(store, _) | Self::Connector(store) => {
                store.visit_applied(ended, known, add).await?
            }
        }
        Ok(PeerRecords { end, applied })
    }
}
