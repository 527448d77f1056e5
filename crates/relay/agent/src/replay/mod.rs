//! The owner's command that brings an old copy of a store forward, from the agents' journals.
//!
//! Each missing step is executed from its recorded input and result, must give its recorded header, and
//! is then committed under its own number. Nothing is decided or signed. The store's last step is the
//! only progress, so the command can be killed at any point and run again.
//!
//! An agent never replays by itself. It would also bring forward an old primary that has come back, and
//! a balance could then be spent on both servers.

mod cursor;
pub(crate) mod rules;

use std::collections::HashSet;
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use tidewater_connector::api::{
    CommitRequest, Connector, ConnectorError, DescribeRequest, OpenGateRequest, Outgoing,
    StepResult, StoreStatus,
};
use tidewater_protocol::Digest;
use tokio::time::{Instant, sleep};

use self::cursor::Cursor;
pub(crate) use self::rules::missing_steps;
use crate::config::last_signed_file;
use crate::journal::{self, Catalog, Entry};
use crate::last_signed::LastSigned;
use crate::ledger::Agent;
use crate::node::{Node, new_lease};
use crate::records::{CALL_TIMEOUT, with_timeout};
use crate::sequencer::describe;
use crate::state::State;
use crate::{AgentError, Config, ReplayError};

/// What the owner asks of a replay.
#[derive(Clone, Debug, Default)]
pub struct ReplayOptions {
    /// The name of the one server to bring forward.
    pub server: String,
    /// The folders of other agents' journals, to read beside this agent's own.
    pub journals: Vec<PathBuf>,
    /// Whether to remove a waiting send that has the id or the key of a recorded one.
    pub cancels_conflicts: bool,
}

/// What a replay has done with a send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SendFate {
    /// The store lacked it, so it was inserted and debited.
    PutBack,
    /// It was waiting in the store, and is now taken.
    WasWaiting,
    /// One of those two, in an earlier run of the command.
    ReplayedEarlier,
    /// It conflicted with a recorded send, so it was removed and its debit undone.
    Cancelled,
}

/// Brings the store forward as far as the journals reach, and fails unless that is every signed step.
/// `on_send` is told of each send of each step that has been replayed since the gate was last opened.
/// Returns the store's last step, and its status.
pub async fn replay(
    config: &Config,
    connector: Arc<dyn Connector>,
    options: &ReplayOptions,
    on_send: impl FnMut(u64, &Outgoing, SendFate),
) -> Result<(u64, StoreStatus), AgentError> {
    named_status(&*connector, &options.server).await?;
    let _lock = lock_out_the_agent(config).await?;
    let node = Node::new(config, connector, Digest::default()).await?;
    replay_locked(config, &node, options, on_send).await.map_err(|error| match error {
        AgentError::Connector(ConnectorError::Fenced(cause)) => {
            ReplayError::Interrupted(cause).into()
        }
        other => other,
    })
}

/// Lets applications send again after a replay. Returns the store's status from before.
pub async fn open_gate(connector: &dyn Connector, server: &str) -> Result<StoreStatus, AgentError> {
    let status = named_status(connector, server).await?;
    with_timeout(connector.open_gate(OpenGateRequest { run: status.run.clone() })).await?;
    Ok(status)
}

/// Describes the store, which must be the `named` server, and able to replay.
async fn named_status(connector: &dyn Connector, named: &str) -> Result<StoreStatus, AgentError> {
    match with_timeout(connector.describe(DescribeRequest {})).await? {
        status if !status.can_replay => Err(ReplayError::NotOffered.into()),
        status if status.server == named => Ok(status),
        StoreStatus { server: found, .. } => {
            Err(ReplayError::AnotherServer { named: named.into(), found }.into())
        }
    }
}

/// Takes the journal's lock, without which the agent takes no lease. An agent that has refused the
/// store holds it only for moments.
async fn lock_out_the_agent(config: &Config) -> Result<File, AgentError> {
    let folder = journal::folder(config);
    let locked = await_lock(|| journal::lock(&folder), Duration::from_secs(3)).await?;
    let locked = locked.ok_or(ReplayError::AgentIsActive)?;
    // An agent that is taking the lease just now gets its answer first, or gives up.
    let has_lease = await_lock(|| journal::lock_lease(&folder), 2 * CALL_TIMEOUT).await?;
    has_lease.map(|_| locked).ok_or(AgentError::JournalInUse(folder))
}

/// Returns a lock, unless another process holds it for all of this time.
async fn await_lock<T>(
    lock: impl Fn() -> Result<T, AgentError>,
    patience: Duration,
) -> Result<Option<T>, AgentError> {
    let deadline = Instant::now() + patience;
    while Instant::now() < deadline {
        match lock() {
            Err(AgentError::JournalInUse(_)) => sleep(Duration::from_millis(100)).await,
            locked => return locked.map(Some),
        }
    }
    Ok(None)
}

async fn replay_locked(
    config: &Config,
    node: &Node<'_>,
    options: &ReplayOptions,
    mut on_send: impl FnMut(u64, &Outgoing, SendFate),
) -> Result<(u64, StoreStatus), AgentError> {
    let Agent { host_config, records, certificates, .. } = &*node.agent;
    let mut cursors = open_journals(config, options, host_config.genesis_digest())?;
    State::check_owner(records).await?;
    let (connector, lease) = (&*records.connector, new_lease());
    let last = with_timeout(connector.open(node.open_request(lease))).await?;
    // `Open` may have reached another of several hosts.
    let status = named_status(connector, &options.server).await?;
    let (mut state, _) =
        State::load(host_config.clone(), records, last, &mut &*certificates).await?;

    // A file that is missing or damaged is for the agent's own check to deal with.
    let signed =
        LastSigned::new(last_signed_file(config)).read(&host_config.genesis, config.ledger);
    let signed = signed.ok().flatten();
    let ranges = Vec::from_iter(cursors.iter().flat_map(|it| it.catalog.steps()));
    let newest = ranges.iter().map(|it| it.end - 1).chain(signed.map(|it| it.header().height.0));
    let newest = newest.max().unwrap_or(0);
    let missing = missing_steps(state.step(), newest, ranges);
    if let Some(missing) = missing.as_ref().filter(|it| it.start > state.step() + 1) {
        tracing::warn!("no journal has step {}, so the replay will stop before it", missing.start);
    }

    for step in (status.replayed_from..=state.step()).filter(|_| status.replayed_from > 0) {
        let result = entries(&mut cursors, step)?.pop().map(|it| StepResult::decode(it.result));
        for send in result.into_iter().flatten().flat_map(|it| it.sends) {
            on_send(step, &send, SendFate::ReplayedEarlier);
        }
    }
    let mut described = None;
    loop {
        let (step, parent) = (state.step() + 1, state.host.header().digest());
        let Some(entry) = rules::choose(parent, entries(&mut cursors, step)?)? else { break };
        let (run, cancels_conflicts) = (status.run.clone(), options.cancels_conflicts);
        let mut register = CommitRequest::default();
        if described.as_ref() != Some(state.host.register()) {
            describe(state.host.register(), &state.asset_names, config.ledger, &mut register);
            described = Some(state.host.register().clone());
        }
        let request =
            rules::repeat(&mut state, entry, records, config, &mut &*certificates).await?;
        let (sends, CommitRequest { ledgers, assets, .. }) =
            (request.recorded_sends.clone(), register);
        let request = CommitRequest { lease, run, cancels_conflicts, ledgers, assets, ..request };
        // A recorded step cannot be made smaller, so it may take any time.
        let reply = match connector.replay(request).await {
            Err(ConnectorError::Conflict(cause)) => Err(ReplayError::Conflict { step, cause })?,
            reply => reply?,
        };
        reply.cancelled.iter().for_each(|it| on_send(step, it, SendFate::Cancelled));
        let inserted = HashSet::<u64>::from_iter(reply.inserted);
        for send in sends {
            let is_new = inserted.contains(&send.id);
            on_send(step, &send, if is_new { SendFate::PutBack } else { SendFate::WasWaiting });
        }
        with_timeout(connector.show(step)).await?;
    }
    let next = state.step() + 1;
    if next <= newest {
        // Damage inside an older segment shows only when it is read.
        let missing = missing.filter(|it| it.start == next).unwrap_or(next..next + 1);
        return Err(ReplayError::MissingSteps(missing).into());
    }
    Ok((state.step(), named_status(connector, &options.server).await?))
}

/// Opens this agent's journal, which may be empty, and those that the owner has named, which may not.
fn open_journals(
    config: &Config,
    options: &ReplayOptions,
    genesis: Digest,
) -> Result<Vec<Cursor>, AgentError> {
    let mut catalogs = vec![Catalog::read(&journal::folder(config))?];
    for folder in &options.journals {
        let catalog = Some(Catalog::read(folder)?).filter(|it| !it.segments.is_empty());
        catalogs.push(catalog.ok_or_else(|| AgentError::EmptyJournal(folder.clone()))?);
    }
    catalogs.iter().try_for_each(|it| it.require_ledger(genesis))?;
    Ok(catalogs.into_iter().map(Cursor::new).collect())
}

/// Each journal's entry for a step.
fn entries(cursors: &mut [Cursor], step: u64) -> Result<Vec<Entry>, AgentError> {
    cursors.iter_mut().filter_map(|it| it.entry(step).transpose()).collect()
}
