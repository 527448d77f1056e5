//! The agent's process: it waits as a standby, then runs a session, and repeats that after a failure.
//!
//! A session takes the lease, replays the store, passes the restore check and makes steps. Any failed
//! call ends it, with its listener and its threads, so there is one way to recover from everything.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use tidewater_connector::api::{
    Connector, ConnectorError, DescribeRequest, LoadRequest, PollRequest,
};
use tidewater_host::HostConfig;
use tidewater_net::keyfile::next_key_path;
use tidewater_net::tonic::service::Routes;
use tidewater_net::{listen, run_on};
use tidewater_protocol::Digest;
use tidewater_server::{FinalChain, LiveState};
use tokio::time::{sleep, timeout};

use crate::backoff::Backoff;
use crate::config::last_signed_file;
use crate::journal::{self, Journal, Tip, copy_from_store};
use crate::last_signed::LastSigned;
use crate::ledger::{Agent, AgentLedger};
use crate::node::{Node, Threads, new_lease};
use crate::proof::{Doubt, Proof, Run, Store};
use crate::records::{Log, Records, with_timeout};
use crate::restore::{OwnRecord, RestoreGate};
use crate::second_copy::WithSecondCopy;
use crate::sequencer::Sequencer;
use crate::slow_lanes::SlowLanes;
use crate::standby::{RETRY, Standby};
use crate::state::State;
use crate::step_size::StepSize;
use crate::upgrade::CheckedAgent;
use crate::{AgentError, Config, alerts, listener_lock, refusal};

/// How long a new agent waits for a record before it takes the lease without having checked one.
const OWNER_CHECK: Duration = Duration::from_secs(10);
/// The pause between two checks of the lease for callers.
const LEASE_CHECK: Duration = Duration::from_millis(5);
/// The same for a connector that can show its last step only by returning that step's record.
const RECORD_CHECK: Duration = Duration::from_millis(250);

/// Runs an agent for `connector`, until a failure that the operator must mend. All calls to the
/// connector are made on the current runtime.
pub async fn run(config: &Config, connector: Arc<dyn Connector>) -> Result<Infallible, AgentError> {
    loop {
        match run_with_current_keys(config, connector.clone()).await {
            Err(AgentError::KeysRevised) => {}
            failed => return failed,
        }
    }
}

async fn run_with_current_keys(
    config: &Config,
    connector: Arc<dyn Connector>,
) -> Result<Infallible, AgentError> {
    let connector =
        if config.needs_standby() { Arc::new(WithSecondCopy(connector)) } else { connector };
    let mut process = Process::new(config, connector).await?;
    let _metrics_thread = process.node.serve_metrics()?;
    let (agent, first_open) = (process.agent.clone(), process.journal.first_open.clone());
    tokio::select! {
        failed = run_sessions(&mut process) => failed,
        never = alerts::watch_journal(config, &agent, first_open) => match never {},
    }
}

async fn run_sessions(process: &mut Process<'_>) -> Result<Infallible, AgentError> {
    let (mut was_fenced, mut last_error) = (false, String::new());
    loop {
        let Process { node, last_signed, journal, backoff, .. } = process;
        Standby { node, last_signed, backoff }.run(journal, was_fenced).await;
        process.node.check_keys()?;
        let threads = Threads::start()?;
        let Err(error) = process.session(&threads).await;
        let metrics = &process.agent.metrics;
        let was_active = metrics.set_active(false);
        metrics.failures.inc();
        metrics.registry.set_problem(Some(error.to_string()));
        // The threads may be waiting for the connector, which needs this runtime.
        _ = tokio::task::spawn_blocking(move || drop(threads)).await;
        process.agent.records.connector.release();
        was_fenced = match &error {
            // Whoever holds this journal's lock, such as a replay, keeps the agent out for as long as it needs.
            AgentError::Connector(ConnectorError::Fenced(_)) => {
                !matches!(process.journal.read_tip(), Err(AgentError::JournalInUse(_)))
            }
            AgentError::Connector(ConnectorError::Unavailable(_) | ConnectorError::Held { .. })
            | AgentError::System(_)
            | AgentError::JournalInUse(_)
            | AgentError::LastSignedDamaged(_)
            | AgentError::LastSignedFound => false,
            // Another agent may have written with the next key, after a revision that this one has missed.
            AgentError::BadRecord { .. } if next_key_path(&process.config.key).exists() => {
                process.node.network.doubt_keys();
                false
            }
            _ => return Err(error),
        };
        process.had_damaged_file = matches!(error, AgentError::LastSignedDamaged(_));
        match was_active {
            true => process.backoff.reset(),
            false => process.backoff.on_failure(was_fenced, process.node.takeover()),
        }
        if std::mem::replace(&mut last_error, error.to_string()) != last_error || was_active {
            tracing::error!("{error}; the agent will try again");
        }
        sleep(RETRY).await;
    }
}

/// Checks that this release can replay the store of a stopped agent. It takes the lease, and makes no
/// step.
pub async fn check_upgrade(
    config: &Config,
    connector: Arc<dyn Connector>,
) -> Result<CheckedAgent, AgentError> {
    // A ledger without a step may not have been admitted yet.
    let any_step = LoadRequest { log: Log::Steps.number(), start: 0, max_records: 1, max_bytes: 1 };
    if with_timeout(connector.load(any_step)).await?.records.is_empty() {
        return Ok(CheckedAgent::default());
    }
    let unadmitted =
        |_| std::io::Error::other("this ledger has steps, but its admission is not stored here");
    let mut process =
        timeout(OWNER_CHECK, Process::new(config, connector)).await.map_err(unadmitted)??;
    let Agent { host_config, records, certificates, .. } = &*process.agent;
    State::check_owner(records).await?;
    let last = with_timeout(records.connector.open(process.node.open_request(new_lease()))).await?;
    let (state, _) = State::load(host_config.clone(), records, last, &mut &*certificates).await?;
    // Each earlier header is the parent of a stored step.
    let (header, signed) =
        (state.host.header(), process.last_signed.read(&host_config.genesis, config.ledger));
    if signed.is_ok_and(|it| {
        it.is_some_and(|it| it.header().position() == header.position() && it.header() != header)
    }) {
        return Err(AgentError::EarlierStep(state.step()));
    }
    CheckedAgent::of(&state)
}

struct Process<'a> {
    config: &'a Config,
    node: Node<'a>,
    agent: Arc<Agent>,
    last_signed: LastSigned,
    journal: Journal,
    /// The folder of `last_signed`, which two agents on one machine share.
    folder: PathBuf,
    step_size: StepSize,
    slow_lanes: SlowLanes,
    backoff: Backoff,
    /// Whether a replay has shown that the store is this ledger's.
    is_own_store: bool,
    /// Whether the last session ended because `last_signed` was damaged.
    had_damaged_file: bool,
}

impl<'a> Process<'a> {
    async fn new(config: &'a Config, connector: Arc<dyn Connector>) -> Result<Self, AgentError> {
        let node = Node::new(config, connector, Digest::default()).await?;
        if node.agent.is_sealer() {
            return Err(AgentError::NeedsSealer(config.ledger));
        }
        if node.agent.seals.has_peers() {
            return Err(AgentError::ForeignKey(config.ledger));
        }
        let last_signed = last_signed_file(config);
        let folder = last_signed.parent().unwrap_or(Path::new("")).to_owned();
        let last_signed = LastSigned::new(last_signed);
        let (step_size, slow_lanes, backoff, is_own_store) = Default::default();
        Ok(Self {
            config,
            agent: node.agent.clone(),
            journal: Journal::new(journal::folder(config), node.agent.host_config.genesis_digest()),
            node,
            last_signed,
            folder,
            step_size,
            slow_lanes,
            backoff,
            is_own_store,
            had_damaged_file: false,
        })
    }

    async fn session(&mut self, threads: &Threads) -> Result<Infallible, AgentError> {
        // An agent that cannot listen must not take the lease from one that can.
        let address = self.config.listen;
        let listener = run_on(threads.handshakes.runtime(), async move { listen(address) }).await?;
        if listener.as_ref().is_err_and(|it| it.kind() == std::io::ErrorKind::AddrInUse) {
            listener_lock::end_if_hung(&self.folder, address, self.node.takeover()).await?;
        }
        let listener = listener?;
        // Only a standby on this machine needs the lock, so the ledger goes on without it.
        let _lock = listener_lock::hold(&self.folder, address)
            .inspect_err(|error| tracing::debug!(%error, "cannot take the listener's lock"));
        let (agent, lease, began) = (self.agent.clone(), new_lease(), std::time::Instant::now());
        let Agent { host_config, records, certificates, .. } = &*agent;
        // Nor must another network's. `Open` deals with a store that does not answer.
        if !self.is_own_store
            && let Ok(Err(error @ AgentError::BadRecord { .. })) =
                timeout(OWNER_CHECK, State::check_owner(records)).await
        {
            return Err(error);
        }
        // Nor must one whose file is damaged, or whose owner is replaying its journal.
        let lease_lock = self.journal.lock_lease()?;
        let in_journal = self.journal.read_tip()?;
        let is_missing = self.last_signed.read(&host_config.genesis, host_config.ledger)?.is_none();
        if is_missing && self.had_damaged_file {
            // The operator was told to remove it only if the store is current. No agent ever removes it.
            self.last_signed.give_word()?;
        }
        let last = with_timeout(records.connector.open(self.node.open_request(lease))).await?;
        drop(lease_lock);
        let loaded = State::load(host_config.clone(), records, last, &mut &*certificates).await;
        // The records seem broken if another agent has taken the lease and changed them meanwhile.
        let poll = records.connector.poll(PollRequest { lease, is_restoring: false });
        with_timeout(poll).await?;
        let (state, headers) = loaded?;
        self.is_own_store = true;
        let status = with_timeout(records.connector.describe(DescribeRequest {})).await?;
        let keep_bytes = self.node.keep_bytes()?;
        self.journal.keep_bytes = self.config.single_copy.then_some(keep_bytes);
        agent.metrics.registry.set_problem(None);

        let ledger = AgentLedger::new(agent.clone(), &state.host, &state.stored, headers);
        let last_signed = self.last_signed.read(ledger.genesis(), ledger.id())?;
        let is_new = is_missing && state.step() == 0;
        let store = self.node.store(&status, state.step());
        let journal_step = in_journal.map(|it| it.step);
        let proof =
            if is_new { Proof::OwnFiles } else { self.last_signed.proof(journal_step, store) };
        let gate = RestoreGate::new(
            ledger.clone(),
            OwnRecord { last_signed, journal: in_journal, proof },
            self.config,
        );
        let serving = self.node.serve(listener, &ledger, &gate, Routes::default(), threads);
        let sequence = async {
            let doubt = if let Proof::None(doubt) = proof { Some(doubt) } else { None };
            let found = doubt.map(|it| {
                await_proof(&agent, &mut self.last_signed, &gate, it, (journal_step, store))
            });
            let stored = state.step();
            self.backoff.on_check_begun(began.elapsed(), doubt.is_none());
            let explain_loss = async {
                let lost = gate.wait_until_lost().await;
                let problem = refusal::store_is_behind(self.config, &status, stored, lost.0);
                tracing::error!("{problem}");
                agent.metrics.registry.set_problem(Some(problem));
                std::future::pending::<Infallible>().await
            };
            tokio::select! {
                () = gate.wait() => {}
                never = explain_loss => match never {},
                Some(found) = OptionFuture::from(found) => return Err(found),
                Err(error) = keep_lease(records, lease, &gate) => return Err(error.into()),
            }
            self.backoff.on_check_passed();
            agent.metrics.registry.set_problem(None);
            if is_new {
                self.last_signed.note_first_step()?;
            }
            // Another agent with the same files has gone on meanwhile.
            if self.journal.lock()?.tip() != in_journal {
                return Err(AgentError::LastSignedFound);
            }
            if stored > 0 {
                let newest = Tip { step: stored, digest: state.host.header().digest() };
                copy_from_store(&mut self.journal, records, newest, Some(state.result())).await?;
            }
            // The word stays until the step that records it.
            let is_vouched = self.last_signed.has_word();
            let (config, default_ms) =
                (self.config, self.node.network.file().parameters.checkpoint_ms);
            let checkpoint_ms = config.checkpoint_ms.unwrap_or(default_ms).get();
            let (last_signed, timings) = (&mut self.last_signed, self.node.timings.as_ref());
            let (ledger, step_size) = (ledger.clone(), &mut self.step_size);
            let (held, turns, signed) = Default::default();
            let is_current = async { Ok(records.connector.is_current(lease, stored).await) };
            let polls_for_callers = with_timeout(is_current).await?.is_none();
            Sequencer {
                config,
                keep_bytes,
                checkpoint_ms,
                lease,
                run: store.run.unwrap_or(Run::UNKNOWN),
                is_vouched,
                polls_for_callers,
                ledger,
                state,
                last_signed,
                journal: self.journal.lock()?,
                signed,
                timings,
                step_size,
                slow_lanes: &mut self.slow_lanes,
                busy_lanes: Default::default(),
                backlogs: Default::default(),
                held,
                turns,
            }
            .run()
            .await
        };
        tokio::select! {
            failed = sequence => failed,
            revised = self.node.watch_keys(&ledger, threads) => revised,
            never = alerts::watch_store(&agent) => match never {},
            never = confirm_lease(&ledger, lease) => match never {},
            failed = run_on(threads.handshakes.runtime(), serving) => Ok(failed??),
        }
    }
}

/// Asks the operator for the word, and ends the session once that or a current file is there.
async fn await_proof(
    agent: &Agent,
    last_signed: &mut LastSigned,
    gate: &RestoreGate,
    doubt: Doubt,
    (journal_step, store): (Option<u64>, Store),
) -> AgentError {
    let HostConfig { genesis, ledger, .. } = &*agent.host_config;
    let missing = last_signed.ask_for_word(doubt);
    let registry = agent.metrics.registry.clone();
    let ask = async {
        gate.wait_until_unproven().await;
        tracing::error!("{missing}");
        registry.set_problem(Some(missing.to_string()));
        std::future::pending().await
    };
    let found = async {
        while last_signed.read(genesis, *ledger).is_err()
            || matches!(last_signed.proof(journal_step, store), Proof::None(_))
        {
            sleep(RETRY).await;
        }
    };
    tokio::select! {
        never = ask => never,
        () = found => AgentError::LastSignedFound,
    }
}

/// Polls while the restore check waits, so that the agent notices a store that has been replaced,
/// and a store that fails the check stops taking sends.
async fn keep_lease(
    records: &Records,
    lease: u64,
    gate: &RestoreGate,
) -> Result<Infallible, ConnectorError> {
    loop {
        sleep(RETRY).await;
        let request = PollRequest { lease, is_restoring: gate.has_found_loss() };
        with_timeout(records.connector.poll(request)).await?;
    }
}

/// Confirms for callers, while a step runs, that the store has no step beyond the one that they are
/// shown. An agent that has taken over shows nothing before its own first step.
async fn confirm_lease(ledger: &AgentLedger, lease: u64) -> Infallible {
    let records = &ledger.agent.records;
    loop {
        ledger.lease_awaited.notified().await;
        let (began, step) = (std::time::Instant::now(), ledger.signed_height().0);
        let is_current = match records.connector.is_current(lease, step).await {
            Some(is_current) => is_current,
            None => {
                // Unless a step is long, the sequencer's own calls answer first.
                sleep(RECORD_CHECK).await;
                ledger.is_lease_awaited() && records.ends_at(step).await
            }
        };
        if is_current {
            ledger.on_lease_held(began);
        } else if ledger.is_lease_awaited() {
            ledger.lease_awaited.notify_one();
        }
        sleep(LEASE_CHECK).await;
    }
}
