//! Finds the ledgers and assets that were added since genesis, for a process that follows no
//! committee otherwise: a client, a gateway, a command, or a ledger that waits to be admitted.
//!
//! It asks the ledgers for the committee changes that they have carried out, and verifies each
//! along its own chain. So a ledger can withhold a change but cannot invent one, and one honest
//! ledger is enough. A ledger lacks the changes that its recovery skipped, so those come from the
//! validators. While no ledger answers, `ledger_search` looks for others. The result reaches the rest
//! of the process through [`Network::latest`].

use std::{convert::Infallible, io, path::Path, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use tidewater_connector::{
    GrpcLedger, Handovers, LedgerError, Source, connect_all,
    replicas::{DEADLINE, Replicas},
};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{Admission, AppliedChange, Decode, Encode, Epoch, LedgerId};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::ledger_search::{find_ledgers, find_stored_ledgers};
use crate::rotation_client::{Successor, ask_for_change, ask_for_successor, read_ahead};
use crate::{CommitteeChain, SharedChain, TIMERS, TrustAnchor, rotation_file, stored_changes};

/// How many ledgers, drawn at random, one search for revisions asks.
const LEDGERS_PER_SEARCH: usize = 4;
/// How long the ledgers have before a costlier source of changes is tried too.
const LEDGERS_HEAD_START: Duration = Duration::from_millis(300);

/// Asks the ledgers, and returns `network` with the ledgers and assets that they prove. It waits
/// only briefly for the rest once half have answered, and never fails. So the result may lack a
/// newcomer: call [`confirm_register`] before saying that a ledger or an asset does not exist.
pub async fn discover(network: &Network, dialer: &Dialer) -> Network {
    let chain = open_chain(network, dialer);
    loop {
        // The addresses of founders that have left may drop every packet, so nobody waits for them.
        let stored = async {
            sleep(LEDGERS_HEAD_START).await;
            find_stored_ledgers(network, &chain.get()).await
        };
        let asked = async {
            match read_ledgers(network, dialer, &chain).await {
                0 => find_ledgers(network, dialer, &chain.get()).await,
                _ => None,
            }
        };
        let found = tokio::select! {
            Some(found) = stored => Some(found),
            found = asked => found,
        };
        let Some(found) = found else { break };
        chain.merge(&found);
    }
    stored_changes::save(network, &chain.get()).await;
    network.latest()
}

/// Gives `network` the changes that earlier processes have stored. While no ledger answers, only those
/// prove a revision of a ledger's keys.
pub async fn load_stored_changes(network: &Network, dialer: &Dialer) {
    let chain = open_chain(network, dialer);
    chain.merge(&stored_changes::extend(network, &chain.get()).await);
}

/// Like [`discover`], for a process that serves others, and so must know all that it knew before a
/// restart. Ledgers that are down or behind would leave it with retired keys, and without later assets.
///
/// `own_file` has the changes that [`keep_changes_in`] has stored.
pub async fn rediscover(network: &Network, dialer: &Dialer, own_file: Option<&Path>) -> Network {
    if let Some(file) = own_file {
        let chain = open_chain(network, dialer);
        chain.merge(&stored_changes::extend_from(file.into(), &chain.get()).await);
    }
    discover(network, dialer).await;
    load_stored_changes(network, dialer).await;
    network.latest()
}

/// Stores this process's verified changes in `file` whenever they add a ledger, an asset or a revision.
/// The file beside the network file is not enough, since that folder may be read-only.
pub async fn keep_changes_in(
    network: &Network,
    dialer: &Dialer,
    file: &Path,
) -> io::Result<Infallible> {
    loop {
        let (known, file) = (network.latest(), file.to_owned());
        let chain = open_chain(network, dialer).get();
        spawn_blocking(move || stored_changes::write(&file, &chain)).await??;
        known.await_growth().await;
    }
}

/// Reads the changes of the known ledgers, and returns how many have answered.
async fn read_ledgers(network: &Network, dialer: &Dialer, chain: &SharedChain) -> usize {
    let known = network.latest();
    let reads = known.ledgers().map(|it| read_current(network, dialer, chain, it));
    let mut reads = FuturesUnordered::from_iter(reads);
    let (mut deadline, mut answers) = (Instant::now() + DEADLINE, 0);
    while let Ok(Some(read)) = timeout_at(deadline, reads.next()).await {
        answers += usize::from(read.is_ok());
        if answers > 0 && 2 * answers >= known.present_ledgers().count() {
            deadline = deadline.min(Instant::now() + TIMERS.certificate_timeout);
        }
    }
    answers
}

/// Returns `network` with every ledger and asset whose admission is decided. It fails unless a quorum
/// of each ledger, and of the validators, shows that it knows of nothing later.
pub async fn confirm_register(network: &Network, dialer: &Dialer) -> Result<Network, LedgerError> {
    let (chain, known) = (open_chain(network, dialer), network.latest());
    let read = async |ledger| {
        let read = timeout(DEADLINE, read_current(network, dialer, &chain, ledger)).await;
        let name = known.register().ledger_name(ledger);
        let unknown = format!("ledger {name} does not show which ledgers and assets have joined");
        (ledger, read.ok().and_then(Result::ok).ok_or(LedgerError::Unavailable(unknown)))
    };
    let reads = join_all(known.present_ledgers().map(read)).await;
    reads
        .into_iter()
        .filter(|(ledger, _)| !network.is_gone(*ledger))
        .try_for_each(|(_, read)| read)?;
    // The validators know of a decision before any relayer has carried it to a ledger.
    let (mut decided, genesis) = (chain.get(), network.genesis());
    loop {
        match ask_for_successor(genesis, dialer, &mut decided, DEADLINE).await {
            Successor::Decided => chain.merge(&decided),
            Successor::Undecided => return Ok(network.latest()),
            Successor::Unknown => {
                let why = "too few validators show which ledgers and assets have joined";
                return Err(LedgerError::Unavailable(why.into()));
            }
        }
    }
}

/// Reads a ledger's changes, and succeeds if they reach the epoch of its quorum's newest header.
async fn read_current(
    network: &Network,
    dialer: &Dialer,
    chain: &SharedChain,
    ledger: LedgerId,
) -> Result<(), LedgerError> {
    loop {
        let (began, replicas) =
            (Instant::now(), Replicas::of(&network.latest(), ledger, dialer, 0));
        let newest = replicas.newest().await;
        let read = read_changes(network, dialer, chain, &GrpcLedger::new(replicas)).await;
        match read.and(newest) {
            Ok(newest) if newest.header().epoch <= chain.get().epoch() => return Ok(()),
            Ok(_) => return Err(LedgerError::Unavailable("its committee is unknown".into())),
            // A ledger that refuses at once is down. One that was slow may answer a second try.
            Err(error) if began.elapsed() < TIMERS.certificate_timeout => return Err(error),
            Err(_) => {}
        }
    }
}

/// Polls the ledgers for as long as it runs, which keeps [`Network::latest`] up to date.
pub async fn follow_register(network: &Network, dialer: &Dialer) -> Infallible {
    let chain = &open_chain(network, dialer);
    loop {
        let latest = network.latest();
        let sources = sources(&latest, dialer);
        let polls = sources.clone().into_iter().map(async |source| {
            loop {
                // A gateway's operator may adopt an anchor at any time.
                chain.load_anchor().ok();
                if !network.is_gone(source.ledger())
                    && let Err(error) = read_changes(network, dialer, chain, &*source).await
                {
                    tracing::debug!(source = %source.ledger(), %error, "cannot read the changes");
                }
                sleep(TIMERS.change_poll).await;
            }
        });
        tokio::select! {
            _ = latest.await_growth() => {}
            _ = join_all(polls) => {}
            never = chain.search_for_ledgers(network, dialer, &sources) => match never {},
        }
    }
}

/// The admission of `ledger` that [`await_admission`] has kept in `file`, which `network` then knows.
pub fn stored_admission(
    network: &Network,
    ledger: LedgerId,
    file: &Path,
) -> Option<Admission<AppliedChange>> {
    let stored = rotation_file::read(file, network.id()).unwrap_or_else(|error| {
        tracing::warn!(%error, file = %file.display(), "the stored admission is ignored");
        None
    });
    // This node verified those changes before it stored them, from the trust anchor of that time.
    let stored = stored.and_then(|it| Admission::from_bytes(it).ok());
    stored.filter(|it| network.restore_admission(ledger, it))
}

/// For a ledger that is not in the network file: waits until the committee has admitted it, and
/// returns the changes up to that one. They are kept in `file`, so a restart does not wait again.
/// For any other ledger it returns no changes, at once.
pub async fn await_admission(
    network: &Network,
    dialer: &Dialer,
    ledger: LedgerId,
    file: &Path,
) -> io::Result<Admission<AppliedChange>> {
    if !network.has_joined(ledger) {
        return Ok(Admission::NONE);
    }
    if let Some(admission) = stored_admission(network, ledger, file) {
        return Ok(admission);
    }
    let anchor = network.anchor_path().unwrap_or_default();
    tracing::info!(
        %ledger,
        "waiting for the committee to admit this ledger. If a recovery has replaced the committee, that needs the file {}",
        anchor.display()
    );
    let admitted = async {
        loop {
            match network.admission(ledger) {
                Some(admission) => return admission,
                None => sleep(TIMERS.hinted_handover_poll).await,
            }
        }
    };
    let mut admission = tokio::select! {
        admission = admitted => admission,
        never = follow_register(network, dialer) => match never {},
    };
    // Every replica must store the same admission, even one whose folder has an anchor that is on
    // an earlier chain.
    if admission.0.first().is_some_and(|it| it.proposal.epoch > Epoch(0)) {
        let sources = sources(network, dialer);
        let others = sources.iter().filter(|it| it.ledger() != ledger);
        join_all(others.map(|it| timeout(DEADLINE, read_from_each_anchor(network, &**it)))).await;
        admission = network.admission(ledger).unwrap_or(admission);
    }
    rotation_file::write(file, network.id(), &admission.to_bytes())?;
    Ok(admission)
}

/// Makes this process search for revisions through `dialer`, whenever it meets a key that it does not know.
pub fn follow_keys(network: &Network, dialer: &Dialer) {
    let dialer = dialer.clone();
    network.search_keys_with(move |network| search_keys(network, dialer.clone()).boxed());
}

/// Reads the changes of committee from a few ledgers, or else from the validators, and gives `network`
/// their revisions. It authenticates nobody, since every key that it knows may have been replaced.
pub(crate) async fn search_keys(network: Network, dialer: Dialer) {
    // A validator's register follows only its own chain, so this one does not extend it.
    let anchor = network.anchor_path().and_then(|it| TrustAnchor::load(&it, network.id()).ok()?);
    let anchor = anchor.unwrap_or_else(|| TrustAnchor::of(network.genesis()));
    let shared = SharedChain::from(CommitteeChain::known_to(&network, anchor));
    let (dialer, known) = (dialer.accepting_any_key(), network.latest());
    let has_found = |chain: &CommitteeChain| {
        network.keep_changes(chain.anchor().epoch, &chain.anchor().committee, chain.changes());
        network.revise(chain.ring());
        network.latest_genesis().ring != known.genesis().ring
    };
    let first = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_micros() as usize;
    let (mut reads, count) = (FuturesUnordered::new(), known.ledgers().len());
    for ledger in
        (first..first + count.min(LEDGERS_PER_SEARCH)).map(|it| LedgerId((it % count) as u16))
    {
        let (source, shared) = (GrpcLedger::new(Replicas::of(&known, ledger, &dialer, 0)), &shared);
        reads.push(async move { timeout(DEADLINE, catch_up(shared, &source)).await });
    }
    let from_ledgers = async {
        while reads.next().await.is_some() {
            has_found(&shared.get());
        }
    };
    let from_validators = async {
        sleep(LEDGERS_HEAD_START).await;
        let mut chain = shared.get();
        if has_found(&chain) {
            return;
        }
        // Changes after the last revision are not kept, so the next search gets no further than this one.
        let mut ring = chain.ring().clone();
        let keep_if_revised = |chain: &CommitteeChain| {
            if *chain.ring() != ring {
                ring = chain.ring().clone();
                has_found(chain);
            }
        };
        read_ahead(known.genesis(), &dialer, &mut chain, keep_if_revised).await;
    };
    tokio::join!(from_ledgers, from_validators);
}

fn open_chain(network: &Network, dialer: &Dialer) -> SharedChain {
    follow_keys(network, dialer);
    let chain = SharedChain::of(network);
    if let Err(error) = chain.load_anchor() {
        tracing::warn!(%error, "the trust anchor is ignored");
    }
    chain
}

fn sources(network: &Network, dialer: &Dialer) -> Vec<Arc<dyn Source>> {
    connect_all(&network.latest(), dialer, 0).0
}

/// Reads the changes of `source`. A trust anchor does not show how the ledgers before it joined, so
/// those changes are read from genesis and from the earlier anchors too. They add nothing to the register.
async fn read_changes(
    network: &Network,
    dialer: &Dialer,
    chain: &SharedChain,
    source: &dyn Source,
) -> Result<(), LedgerError> {
    // A ledger that was restored from before a change never carries it out: its recovery begins in
    // a later epoch. If every ledger was, only the validators have that change.
    while let Some(recovered_to) = catch_up(chain, source).await? {
        let mut known = chain.get();
        let next = known.epoch().next().min(recovered_to);
        let is_found = tokio::select! {
            // Nobody waits for validators once another ledger has supplied the change.
            biased;
            () = chain.await_epoch(next) => true,
            is_found = ask_for_change(network.genesis(), dialer, &mut known, DEADLINE) => is_found,
        };
        if !is_found {
            break;
        }
        chain.merge(&known);
    }
    if network.latest().ledgers().all(|ledger| network.admission(ledger).is_some()) {
        return Ok(());
    }
    read_from_each_anchor(network, source).await
}

async fn read_from_each_anchor(network: &Network, source: &dyn Source) -> Result<(), LedgerError> {
    let anchors =
        network.anchor_path().and_then(|it| TrustAnchor::load_all(&it, network.id()).ok());
    for anchor in anchors.into_iter().flatten().chain([TrustAnchor::of(network.genesis())]) {
        let earlier = SharedChain::from(CommitteeChain::known_to(network, anchor.clone()));
        catch_up(&earlier, source).await?;
        // A ledger that has joined does not serve the changes before its time. The stored ones count
        // only if they admit the register's ledgers, since a replaced committee may have admitted others.
        if network.has_joined(source.ledger())
            && network.admission(source.ledger()).is_none()
            && let Some(stored) = find_stored_ledgers(network, &earlier.get()).await
            && (network.latest().register().ledgers())
                .starts_with(stored.current_genesis().register.ledgers())
        {
            earlier.merge(&stored);
        }
        network.keep_changes(anchor.epoch, &anchor.committee, earlier.get().changes());
    }
    Ok(())
}

/// Extends `chain` by the changes that `source` has carried out. It reads a further page only after
/// the chain has grown, so the source cannot prolong it. Returns the epoch in which the source says
/// that its newest era began, if these changes do not reach it. That is an unverified hint.
async fn catch_up(chain: &SharedChain, source: &dyn Source) -> Result<Option<Epoch>, LedgerError> {
    loop {
        let mut known = chain.get();
        let from = known.epoch();
        let Handovers { changes, recoveries, .. } = source.handovers(from).await?;
        let extend = spawn_blocking(move || {
            // Section 6: each change is verified against the committee that it ends.
            known.extend_with(&changes);
            known
        });
        let known = extend.await.map_err(|error| LedgerError::Unavailable(error.to_string()))?;
        if known.epoch() == from {
            let newest = recoveries.iter().map(|it| &it.recovery).max_by_key(|it| it.era);
            return Ok(newest.map(|it| it.epoch).filter(|epoch| *epoch > from));
        }
        chain.merge(&known);
    }
}
