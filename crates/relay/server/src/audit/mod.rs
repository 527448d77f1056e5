//! The audit: each replica or agent compares the checkpoints that its ledger has accepted with their
//! sources' own headers, and submits evidence against a false one (protocol.md, rules 2.6 to 2.9).
//!
//! Relayers' monitors find a forgery in seconds. The audit makes sure of it in minutes, although no
//! honest relayer runs. It asks each source once a period for all that it has accepted since, on a
//! connection that it then closes, and it asks an idle source nothing.
//!
//! A certificate stays in its block meanwhile. If its source does not settle it in one round, it is
//! copied to a file, where it outlasts that block.

mod accepted;
mod folder;
mod source;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidewater_connector::replicas::Stub;
use tidewater_host::RelayState;
use tidewater_protocol::{
    Certificate, Digest, Evidence, Genesis, Height, LedgerId, Submission, VerifiedHeader,
    WithRevisions,
};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use self::folder::Folder;
use self::source::SourceClient;
use crate::ledger::{FinalBlock, FinalChain};
use crate::rpc::subscription::final_blocks;
use crate::timing::{AUDIT_PERIOD, AUDIT_RETRY, AUDIT_SPACING};
use crate::unchecked::{Entry, Location, ROOM, Unchecked};
use crate::validator_poll::Sockets;
use crate::witness::replicas_of;

/// Runs the audit on the current tokio runtime, with its files in `folder`. The ledger keeps its blocks
/// for at least `retention`. It never returns.
pub async fn audit_checkpoints(
    ledger: impl FinalChain,
    sockets: Arc<Sockets>,
    folder: PathBuf,
    retention: Duration,
) {
    let period = (retention / 3).clamp(AUDIT_RETRY, AUDIT_PERIOD);
    let audit = Arc::new(Audit {
        ledger,
        sockets,
        folder: Folder(folder),
        period,
        next_block: AtomicU64::default(),
    });
    tokio::join!(audit.follow_blocks(), audit.run_rounds(), audit.save_progress());
}

struct Audit<L> {
    ledger: L,
    sockets: Arc<Sockets>,
    folder: Folder,
    period: Duration,
    /// The first block whose certificates have not been listed, or 0 until that is known.
    next_block: AtomicU64,
}

impl<L: FinalChain> Audit<L> {
    fn unchecked(&self) -> &Unchecked {
        &self.ledger.certificates().unchecked
    }

    fn state(&self) -> RelayState {
        self.ledger.with_recent_relay_state(RelayState::clone)
    }

    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let audit = self.clone();
        match tokio::task::spawn_blocking(move || work(&audit)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is ending, and this task ends with it.
            Err(_) => std::future::pending().await,
        }
    }

    fn list(&self, certificate: &Certificate, location: Location) {
        let (checkpoint, now_ms) = (&certificate.checkpoint, self.ledger.next_block_time_ms());
        // What was accepted before a restart does not wait for another whole period.
        let is_new = matches!(location, Location::Block(_));
        let since_ms = if is_new { now_ms } else { now_ms.min(checkpoint.time_ms) };
        if !self.unchecked().insert(checkpoint, location, since_ms) && is_new {
            let (source, height) = (checkpoint.source, checkpoint.height);
            tracing::warn!(%source, %height, "there is no room to keep an unchecked certificate");
        }
    }

    /// Lists what an earlier run left unchecked, and then the certificates of each final block.
    async fn follow_blocks(self: &Arc<Self>) {
        let mut blocks = final_blocks(&self.ledger).await;
        let resume = self.blocking(|audit| {
            for source in audit.state().genesis().ledger_ids() {
                audit
                    .folder
                    .certificates(source)
                    .iter()
                    .for_each(|it| audit.list(it, Location::File));
            }
            audit.folder.first_block()
        });
        let mut next = resume.await;
        while let Some(block) = blocks.next().await {
            let height = block.header().header().height;
            if next.is_none() {
                self.blocking(move |audit| audit.save_first_block(height)).await;
            }
            while let Some(from) = next.filter(|it| *it < height) {
                match self.blocking(move |audit| audit.ledger.certificates_from(from)).await {
                    Ok((found, after)) => {
                        found.iter().for_each(|it| self.list(it, Location::Scanned(from)));
                        next = Some(after.max(from.next()));
                    }
                    Err(_) => sleep(AUDIT_RETRY).await,
                }
            }
            for certificate in accepted::in_block(&*block, self.ledger.certificates()) {
                self.list(certificate, Location::Block(height));
            }
            next = Some(height.next());
            self.next_block.store(height.next().0, SeqCst);
        }
    }

    async fn save_progress(self: &Arc<Self>) {
        loop {
            sleep(self.period).await;
            let save = |audit: &Self| {
                // This is read first, so that a block which is listed meanwhile is not passed over.
                let next = Height(audit.next_block.load(SeqCst));
                if next > Height(0) {
                    audit.save_first_block(
                        audit.unchecked().first_needed_block().map_or(next, |it| it.min(next)),
                    );
                }
            };
            self.blocking(save).await;
        }
    }

    fn save_first_block(&self, height: Height) {
        if let Err(error) = self.folder.save_first_block(height) {
            tracing::warn!(%error, "cannot write to {}", self.folder.0.display());
        }
    }

    /// Begins each source's round when it is due. A slow source delays no other.
    async fn run_rounds(self: &Arc<Self>) {
        let (mut rounds, mut busy, mut ticks) =
            (FuturesUnordered::new(), BTreeSet::new(), interval(AUDIT_SPACING));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let waits_ms = [self.period, AUDIT_RETRY].map(|it| it.as_millis() as u64);
        loop {
            tokio::select! {
                Some(source) = rounds.next() => {
                    busy.remove(&source);
                }
                _ = ticks.tick() => {
                    let now_ms = self.ledger.next_block_time_ms();
                    let gone = self.ledger.with_recent_relay_state(|state| Vec::from_iter(state.genesis().ledger_ids().filter(|it| state.is_gone(*it))));
                    let is_free = |it| !busy.contains(&it) && !gone.contains(&it);
                    let due = self.unchecked().next_due(now_ms, waits_ms, is_free);
                    if let Some((source, entries)) = due {
                        busy.insert(source);
                        rounds.push(self.round(source, entries, now_ms));
                    }
                }
            }
        }
    }

    /// Settles as many of the `entries` of `source` as it can, saves the others, and returns `source`.
    async fn round(
        self: &Arc<Self>,
        source: LedgerId,
        mut entries: Vec<Entry>,
        now_ms: u64,
    ) -> LedgerId {
        let state = self.state();
        let contacts = replicas_of(&state, Some(&*self.sockets), source);
        let mut replicas =
            Vec::from_iter(contacts.iter().map(|it| Stub::new(self.sockets.channel(it))));
        replicas.rotate_left(now_ms as usize % contacts.len().max(1));
        let mut client = SourceClient {
            genesis: state.genesis(),
            ledger: source,
            replicas,
            silent: HashSet::new(),
        };

        entries.sort_by_key(|it| it.height);
        let mut settled = client.history(entries[0].height, &entries).await;
        let missing = entries.iter().filter(|it| !settled.contains(&it.digest)).count();
        tracing::debug!(%source, asked = entries.len(), missing, "compared checkpoints with their source's history");
        // Rule 2.8: a lane that is frozen in that era needs no more evidence.
        let frozen_in = state.light_client(source).filter(|it| it.is_frozen()).map(|it| it.era());
        settled.extend(entries.iter().filter(|it| Some(it.era) == frozen_in).map(|it| it.digest));
        let (mut dropped, began) = (Vec::new(), Instant::now());
        for entry in &entries {
            if settled.contains(&entry.digest) {
                continue;
            } else if began.elapsed() > AUDIT_RETRY {
                // A slow replica must not draw the round out. The next begins with another.
                break;
            }
            let headers = client.headers(entry).await;
            if headers.shown.iter().all(|it| it.checkpoint().digest() != entry.digest) {
                let (entry, is_silent) = (*entry, headers.shown.is_empty() && !headers.is_gone);
                // Until a block has frozen the lane, the next round submits the evidence again.
                if is_silent {
                    self.refute_with_withheld_keys(&state, source, &entries).await;
                    break;
                } else if self
                    .blocking(move |it| it.refute(source, entry, &headers.shown, None))
                    .await
                {
                    break;
                } else if !headers.is_gone {
                    continue;
                }
                dropped.push(entry.height.0);
            }
            settled.insert(entry.digest);
        }
        if !dropped.is_empty() {
            tracing::warn!(%source, heights = ?dropped, "accepted certificates are dropped unchecked, since their source has no such headers");
        }
        self.blocking(move |audit| audit.finish_round(source, &entries, settled)).await;
        source
    }

    /// The valid certificates of `entries`, by their checkpoints' digests. `None` if the disk fails.
    fn certificates(
        &self,
        source: LedgerId,
        entries: &[Entry],
    ) -> Option<HashMap<Digest, Certificate>> {
        let mut found = accepted::read_from_blocks(&self.ledger, &self.state(), entries).ok()?;
        let saved = HashSet::<_>::from_iter(
            entries.iter().filter(|it| it.location == Location::File).map(|it| it.digest),
        );
        if !saved.is_empty() {
            let in_file =
                self.folder.certificates(source).into_iter().map(|it| (it.checkpoint.digest(), it));
            found.extend(in_file.filter(|(digest, _)| saved.contains(digest)));
        }
        Some(found)
    }

    /// A source that seems silent may have new keys, which a guilty committee keeps from this ledger. Its
    /// governors' word for those is enough to refute a certificate, but not to confirm one (rule 10.6).
    async fn refute_with_withheld_keys(
        self: &Arc<Self>,
        state: &RelayState,
        source: LedgerId,
        entries: &[Entry],
    ) {
        let contacts = replicas_of(state, Some(&*self.sockets), source);
        let replicas =
            Vec::from_iter(contacts.iter().map(|it| Stub::new(self.sockets.unauthenticated(it))));
        let client = SourceClient {
            genesis: state.genesis(),
            ledger: source,
            replicas,
            silent: HashSet::new(),
        };
        let Some(revised) = client.revised().await else { return };
        let mut client = SourceClient { genesis: &revised, ..client };
        let own = client.history(entries[0].height, entries).await;
        let Some(&entry) = entries.iter().rfind(|it| !own.contains(&it.digest)) else { return };
        let headers = client.headers(&entry).await;
        self.blocking(move |it| it.refute(source, entry, &headers.shown, Some(&revised))).await;
    }

    /// Submits evidence if one of the source's `headers` conflicts with `entry`, and returns whether it did.
    /// They may be signed under a `revised` ring, which the state lacks.
    fn refute(
        &self,
        source: LedgerId,
        entry: Entry,
        headers: &[VerifiedHeader],
        revised: Option<&Genesis>,
    ) -> bool {
        let state = self.state();
        let genesis = revised.unwrap_or(state.genesis());
        let find = || {
            let certificate = self.certificates(source, &[entry])?.remove(&entry.digest)?;
            let committee = &accepted::committee_of(&state, &certificate)?;
            let verified = certificate.verify(committee).ok()?;
            let conflict =
                |header| Evidence::find(genesis, &verified, header, Some(committee), &[]);
            let evidence = Submission::Evidence(headers.iter().find_map(conflict)?.0);
            let Some(revised) = revised else { return Some(evidence) };
            let (revisions, submission) = (revised.ring.revisions(source).into(), evidence.into());
            Some(Submission::WithRevisions(WithRevisions { revisions, submission }))
        };
        let is_new =
            |it: &Submission| state.would_apply(it, &mut self.ledger.certificates()) == Ok(true);
        let Some(evidence) = find().filter(is_new) else { return false };
        tracing::warn!(%source, height = %entry.height, "evidence: an accepted certificate is not its source's");
        self.ledger.with_pool(|pool| pool.insert(evidence));
        self.ledger.on_pool_grew();
        true
    }

    /// Forgets the `settled` ones of `entries`, and leaves all the others in the source's file.
    fn finish_round(&self, source: LedgerId, entries: &[Entry], mut settled: HashSet<Digest>) {
        let is_file_stale = entries
            .iter()
            .any(|it| settled.contains(&it.digest) == (it.location == Location::File));
        let open =
            Vec::from_iter(entries.iter().filter(|it| !settled.contains(&it.digest)).copied());
        let mut saved = HashSet::new();
        if is_file_stale && let Some(found) = self.certificates(source, &open) {
            match self.folder.save_certificates(source, found.values().collect()) {
                Ok(()) => saved.extend(found.keys()),
                Err(error) => tracing::warn!(%error, "cannot write to {}", self.folder.0.display()),
            }
            for missing in open.iter().filter(|it| !found.contains_key(&it.digest)) {
                settled.insert(missing.digest);
                if !matches!(missing.location, Location::Scanned(_)) {
                    tracing::warn!(%source, height = %missing.height, "an unchecked certificate is no longer on disk");
                }
            }
        }
        if open.len() >= ROOM {
            tracing::error!(%source, "the lane waits until this node can reach its source's replicas, to check the certificates that it has accepted");
        }
        self.unchecked().update(source, &settled, &saved);
    }
}
