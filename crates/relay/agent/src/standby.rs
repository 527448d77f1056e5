//! An agent that waits while another is active, and meanwhile fills its own files.
//!
//! An agent starts a session only while no agent answers at the ledger's address in the network file.
//! That rule serves availability. Safety rests on the connector, which commits each step once, or
//! else on the record of what was signed.

use std::convert::Infallible;
use std::time::Duration;

use tidewater_connector::api::DescribeRequest;
use tidewater_connector::pb::ConditionRequest;
use tidewater_connector::pb::diagnostics_client::DiagnosticsClient;
use tidewater_connector::{Source, connect_all};
use tidewater_host::HostConfig;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::AgentError;
use crate::backoff::Backoff;
use crate::journal::{self, Catalog, Journal, Tip, copy_from_store};
use crate::last_signed::LastSigned;
use crate::node::{Node, new_lease};
use crate::proof::{Proof, Run, Store};
use crate::records::with_timeout;

/// The pause between two sessions, and between two questions to the active agent.
pub const RETRY: Duration = Duration::from_millis(250);

pub struct Standby<'a> {
    pub node: &'a Node<'a>,
    pub last_signed: &'a mut LastSigned,
    pub backoff: &'a mut Backoff,
}

impl Standby<'_> {
    /// Waits until no other agent answers. Once one is known to exist, it is given `takeover_ms`.
    pub async fn run(mut self, journal: &mut Journal, is_other_known: bool) {
        let (node, followed) = (self.node, watch::Sender::new(None));
        // A slow store must not make the active agent seem silent, so the copying runs beside the wait.
        tokio::select! {
            () = self.wait(is_other_known, &followed) => {}
            never = fill(node, journal, followed.subscribe()) => match never {},
        }
    }

    /// The other agent may be starting, so it also gets the [`Backoff`], with jitter.
    async fn wait(&mut self, mut is_other_known: bool, followed: &watch::Sender<Option<Tip>>) {
        let (node, takeover) = (self.node, self.node.takeover());
        let backoff = if is_other_known { self.backoff.wait() } else { Duration::ZERO };
        let backoff = backoff.mul_f64(rand::random_range(1.0..1.5));
        let mut client = DiagnosticsClient::new(node.own_dialer().channel(&node.contact));
        let HostConfig { genesis, ledger, .. } = &*node.agent.host_config;
        let active = connect_all(&node.network, &node.own_dialer(), 0).0.remove(ledger.index());
        let (mut deadline, mut has_logged) = (Instant::now() + takeover + backoff, false);
        while Instant::now() < deadline && node.check_keys().is_ok() {
            match timeout_at(deadline, client.condition(ConditionRequest {})).await {
                Ok(Ok(reply)) => {
                    let store = self.store(reply.get_ref().height).await;
                    if reply.get_ref().unproven && self.has_proof(store) {
                        // The other cannot sign. Once it is fenced, it frees the address and stands by.
                        let fence =
                            node.agent.records.connector.open(node.open_request(new_lease()));
                        _ = with_timeout(fence).await;
                        node.agent.records.connector.release();
                        return sleep(2 * RETRY).await;
                    }
                    deadline = Instant::now() + RETRY + takeover;
                    if reply.get_ref().voting {
                        _ = timeout_at(deadline, self.follow(&*active, store.run, followed)).await;
                    }
                    is_other_known = true;
                    self.backoff.reset();
                }
                _ if is_other_known => {}
                _ => return,
            }
            if !std::mem::replace(&mut has_logged, true) {
                node.agent.metrics.registry.set_problem(Some("this agent stands by".into()));
                if let Err(error) = self.last_signed.read(genesis, *ledger) {
                    tracing::error!("this standby could not take over: {error}");
                }
                let address = &node.contact.address;
                tracing::info!("another agent is active at {address}, so this one stands by");
            }
            sleep(RETRY).await;
        }
    }

    /// What the store says of itself, if it answers. The other agent has found it at `step`.
    async fn store(&self, step: u64) -> Store {
        let call = self.node.agent.records.connector.describe(DescribeRequest {});
        match timeout(Duration::from_secs(1), call).await {
            Ok(Ok(status)) => self.node.store(&status, step),
            _ => Store { step, ..Store::default() },
        }
    }

    /// Reads `last_signed` again, and returns whether this agent could vouch for the store.
    fn has_proof(&mut self, store: Store) -> bool {
        let HostConfig { genesis, ledger, .. } = &*self.node.agent.host_config;
        let catalog = Catalog::read(&journal::folder(self.node.config));
        let journal_step = catalog.ok().and_then(|it| Some(it.steps().last()?.end - 1));
        self.last_signed.read(genesis, *ledger).is_ok()
            && !matches!(self.last_signed.proof(journal_step, store), Proof::None(_))
    }

    /// Fills `last_signed` with the active agent's newest header, so that this one can take over unaided.
    async fn follow(
        &mut self,
        active: &dyn Source,
        run: Option<Run>,
        followed: &watch::Sender<Option<Tip>>,
    ) {
        let Ok(shown) = active.newest().await else { return };
        match self.last_signed.follow(&shown, run, &self.node.agent.host_config.genesis) {
            Ok(true) => {
                let header = shown.header();
                followed.send_replace(Some(Tip { step: header.height.0, digest: header.digest() }));
            }
            // Two agents that share that file share their journal too.
            Ok(false) => {}
            Err(error) => {
                let problem = format!("this standby could not take over: {error}");
                self.node.agent.metrics.registry.set_problem(Some(problem));
            }
        }
    }
}

/// Copies the store's steps into the journal, up to each header that has been `followed`.
async fn fill(
    node: &Node<'_>,
    journal: &mut Journal,
    mut followed: watch::Receiver<Option<Tip>>,
) -> Infallible {
    let mut last_error = String::new();
    loop {
        _ = followed.changed().await;
        let Some(newest) = *followed.borrow_and_update() else { continue };
        match copy_from_store(journal, &node.agent.records, newest, None).await {
            Ok(()) | Err(AgentError::JournalInUse(_)) => last_error.clear(),
            Err(error) => {
                // The next call may reach another server of the store.
                node.agent.records.connector.release();
                if std::mem::replace(&mut last_error, error.to_string()) != last_error {
                    tracing::warn!("this standby cannot fill its journal: {error}");
                }
            }
        }
    }
}
