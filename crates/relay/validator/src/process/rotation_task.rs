//! The task that drives [`Rotation`]. It supplies peers' offers and replies and the operator's
//! proposals and trust anchor, stores the state, and passes the chain to the signer.
//!
//! It dials the other members only while it holds an undecided proposal. Each member may have one
//! offer verified at a time. Anybody else can only read, so no unauthenticated client shares a
//! queue with the agreement.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use tidewater_connector::pb::{RotationMessage, rotation_server};
use tidewater_net::{
    Caller, Channel, Dialer, Network, async_trait, keyfile, running_time,
    tonic::{self, Response, Status},
};
use tidewater_protocol::{
    Bytes, Decode, Encode, Genesis, NetworkId, PublicKey, VerifyingKey, VoteKey,
};
use tokio::{
    sync::{mpsc, watch},
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, timeout},
};

use super::{Error, Node};
use crate::timing::TIMERS;
use crate::{DurableRotation, ProposalInbox, Rotation, Signer};
use tidewater_aggregator::{
    LedgerSearch, Offer, Reply, Request, TrustAnchor, largest_proposal,
    rotation_client::exchange,
    rotation_file::{self, Record},
};

/// How many more peers are dialled in each poll, so that the handshakes do not hold up votes on checkpoints.
const DIALS_PER_POLL: usize = 16;

/// What the task shares with the rest of the validator.
pub(super) struct RotationHandle {
    /// The rotation state as it is on disk. `None` for a validator that retired before this start.
    pub synced: watch::Sender<Option<Arc<DurableRotation>>>,
    offers: mpsc::Sender<Offer>,
    /// The members whose offer is being checked.
    busy: Mutex<BTreeSet<VerifyingKey>>,
}

/// The [`Rotation`] state machine and its files.
pub(super) struct RotationTask {
    genesis: Arc<Genesis>,
    core: Rotation,
    state_path: PathBuf,
    proposals: ProposalInbox,
    /// The anchor that the operator has given this key.
    own_anchor: AnchorFile,
    /// The anchor beside the network file, which only a candidate follows.
    folder_anchor: Option<AnchorFile>,
    began: Instant,
}

struct AnchorFile {
    path: PathBuf,
    /// The file's modification time when it was last read.
    written: Option<SystemTime>,
}

impl AnchorFile {
    fn at(path: PathBuf) -> Self {
        Self { path, written: None }
    }

    /// The file's anchor, if it has changed since the last call and may replace `current`. One of
    /// an earlier epoch may do so only if the operator has withdrawn `current`.
    fn read_new(
        &mut self,
        network: NetworkId,
        current: &TrustAnchor,
    ) -> Result<Option<TrustAnchor>, Error> {
        let written = std::fs::metadata(&self.path).and_then(|it| it.modified()).ok();
        if std::mem::replace(&mut self.written, written) == written {
            return Ok(None);
        }
        let is_withdrawn = || {
            TrustAnchor::load_withdrawn(&self.path, network)
                .is_ok_and(|all| all.iter().any(|it| it.is_same(current)))
        };
        let anchor = TrustAnchor::load(&self.path, network).map_err(Error::file(&self.path))?;
        Ok(anchor.filter(|it| it.epoch >= current.epoch || is_withdrawn()))
    }
}

struct Peer {
    channel: Channel,
    last: Option<Reply>,
    /// When to poll the peer next. `None` while a request is in flight.
    due: Option<Instant>,
}

impl RotationHandle {
    pub fn new() -> (Self, mpsc::Receiver<Offer>) {
        let (offers, inbox) = mpsc::channel(64);
        let (synced, busy) = Default::default();
        (Self { synced, offers, busy }, inbox)
    }
}

impl RotationTask {
    /// Reads the files beside `vote_key`, and gives `signer` the chain.
    pub fn open(network: &Network, vote_key: &Path, signer: &mut Signer) -> Result<Self, Error> {
        let genesis = network.genesis();
        let state_path = keyfile::rotation_record_path(vote_key);
        let key = signer.public_key();
        let core = rotation_file::read_record(&state_path, genesis.network, &key).and_then(|record| {
            let core = match &record {
                Record::Unused => Rotation::unused(genesis, key)?,
                Record::Stored(state) => Rotation::open(genesis, key, Some(state.clone()))?,
                Record::Lost => {
                    tracing::error!(
                        file = %state_path.display(),
                        "this file and its copy are missing or damaged, so this validator signs checkpoints but votes on no change of committee: have it replaced by a new candidate"
                    );
                    Rotation::without_record(genesis, key)
                }
            };
            rotation_file::repair_record(&state_path, genesis.network, &key, &record).map(|()| core)
        });
        let mut task = Self {
            genesis: genesis.clone(),
            core: core.map_err(Error::file(&state_path))?,
            state_path,
            proposals: ProposalInbox::beside(vote_key, genesis.network),
            own_anchor: AnchorFile::at(TrustAnchor::path_beside(vote_key)),
            folder_anchor: network.anchor_path().map(AnchorFile::at),
            began: Instant::now(),
        };
        let synced = task.step(signer.key())?;
        signer.on_chain(synced.chain());
        signer.on_commit_vote(synced.committed_revisions());
        Ok(task)
    }

    /// Whether the validator has lost the record of its votes on the next committee.
    pub fn has_lost_its_record(&self) -> bool {
        self.core.abstains()
    }

    /// Runs until the validator retires or a file fails.
    pub async fn run(
        mut self,
        node: &Node,
        dialer: &Dialer,
        mut inbox: mpsc::Receiver<Offer>,
    ) -> Result<(), Error> {
        let (mut peers, mut requests) = (BTreeMap::<PublicKey, Peer>::new(), JoinSet::new());
        let (mut offers, mut epoch) = (Vec::new(), None);
        while let Some((key, chain)) =
            node.voter.with_signer(|it| Some((it.key(), it.chain().clone())))
        {
            let own = key.public_key();
            let replies = Vec::from_iter(std::iter::from_fn(|| requests.try_join_next()?.ok()));
            let taken: Vec<Offer> = std::mem::take(&mut offers);
            let work = spawn_blocking(move || {
                self.core.on_chain(&chain);
                taken.into_iter().for_each(|offer| _ = self.core.on_offer(offer));
                let answered = replies
                    .into_iter()
                    .map(|(from, (bytes, took))| (from, self.on_reply(&from, bytes), took));
                (Vec::from_iter(answered), self.step(key), self)
            });
            let (answered, synced);
            (answered, synced, self) = work.await.expect("the core does not panic");
            let synced = synced?;
            node.voter.with_signer(|signer| {
                signer.on_chain(synced.chain());
                // protocol.md, rule 5.9: no retired key counts here once the commit vote has left.
                signer.on_commit_vote(synced.committed_revisions());
                Some(())
            });
            node.rotation.synced.send_replace(Some(synced.clone()));
            synced.chain().publish_to(&node.network);

            let chain = synced.chain();
            if epoch.replace(chain.epoch()).is_some_and(|known| known != chain.epoch()) {
                tracing::info!(epoch = %chain.epoch(), members = chain.current().len(), "the committee has changed");
                peers.clear();
                requests = JoinSet::new();
            }
            for (from, last, took) in answered {
                if let Some(peer) = peers.get_mut(&from) {
                    // The slower a peer answers, the less often it is asked, so polling cannot deepen an overload.
                    let slowness = 2 * Duration::saturating_sub(took, 2 * TIMERS.rotation_poll);
                    let pause = if last.is_some() {
                        slowness
                    } else {
                        TIMERS.rotation_backoff.max(slowness)
                    };
                    (peer.last, peer.due) = (last, Some(Instant::now() + pause));
                }
            }
            let others =
                if synced.is_deciding() { chain.validators(chain.epoch()) } else { Vec::new() };
            // Each member starts with the peer after itself, so that no member is dialled by all at
            // once.
            let signer = others.iter().position(|it| it.member.key == own).unwrap_or(0);
            let dialled = others.len().saturating_sub(1).min(peers.len() + DIALS_PER_POLL);
            for validator in others.iter().cycle().skip(signer + 1).take(dialled) {
                let (to, now) = (validator.member.key, Instant::now());
                let dial = || Peer {
                    channel: dialer
                        .clone()
                        .with_fan_out(others.len())
                        .channel(&validator.contact()),
                    last: None,
                    due: Some(now),
                };
                let peer = peers.entry(to).or_insert_with(dial);
                let is_level = synced.is_level_with(peer.last.as_ref());
                let rest = if is_level { TIMERS.rotation_backoff } else { Duration::ZERO };
                if peer.due.take_if(|due| *due + rest <= now).is_some() {
                    let (genesis, channel) = (node.genesis.clone(), peer.channel.clone());
                    let request = synced.request(peer.last.as_ref());
                    requests.spawn(async move {
                        (to, running_time(exchange(&genesis, channel, &request)).await)
                    });
                }
            }
            let pause =
                if synced.is_deciding() { TIMERS.rotation_poll } else { TIMERS.idle_rotation_poll };
            timeout(pause, inbox.recv_many(&mut offers, 64)).await.ok();
        }
        Ok(())
    }

    /// Hands a peer's reply to the core, and returns it if it is valid.
    fn on_reply(&mut self, from: &PublicKey, bytes: Option<Bytes>) -> Option<Reply> {
        let reply = Reply::with_keys_up_to(largest_proposal(&self.genesis), bytes?).ok()?;
        self.core.on_reply(from, reply.clone()).ok().map(|()| reply)
    }

    fn step(&mut self, key: Arc<VoteKey>) -> Result<Arc<DurableRotation>, Error> {
        let network = self.genesis.network;
        self.adopt_anchors(&key.public_key())?;
        // The core first learns the time, so that it knows which proposals can make room.
        self.core.advance(self.began.elapsed(), now_ms(), &key);
        let taken = self.take_proposals().map_err(Error::file(self.proposals.folder()))?;
        self.core.advance(self.began.elapsed(), now_ms(), &key);
        let store = |state: &[u8]| rotation_file::write_record(&self.state_path, network, state);
        let synced = self.core.sync(store).map_err(Error::file(&self.state_path))?;
        // A file that cannot be removed is read again, which is harmless.
        taken.into_iter().for_each(|path| _ = std::fs::remove_file(path));
        Ok(synced)
    }

    /// Adopts the operator's anchor. A candidate has signed nothing that binds it to a chain, so it
    /// also follows its folder, and finds its seat however many recoveries come before it.
    fn adopt_anchors(&mut self, key: &PublicKey) -> Result<(), Error> {
        let network = self.genesis.network;
        if let Some(anchor) = self.own_anchor.read_new(network, self.core.chain().anchor())? {
            self.core.adopt(&anchor);
        }
        let chain = self.core.chain();
        let is_candidate =
            chain.current().index_of(key).is_none() && chain.dropped_after(key).is_none();
        let folder = self.folder_anchor.as_mut().filter(|_| is_candidate);
        match folder.map(|it| it.read_new(network, chain.anchor())) {
            Some(Ok(Some(anchor))) => self.core.adopt(&anchor),
            Some(Err(error)) => tracing::warn!(%error, "the folder's trust anchor is ignored"),
            _ => {}
        }
        Ok(())
    }

    /// Offers the proposals in the operator's inbox, and returns the files that can be removed. A
    /// proposal for an epoch that this validator has not reached stays in the inbox.
    fn take_proposals(&mut self) -> io::Result<Vec<PathBuf>> {
        let mut taken = Vec::new();
        if self.core.abstains() {
            return Ok(taken);
        }
        for (path, read) in self.proposals.list()? {
            let offered = match read {
                Ok(approved) if approved.proposal.epoch > self.core.epoch() => continue,
                Ok(approved) => {
                    self.core.on_offer(Offer::Proposal(approved)).map_err(io::Error::other)
                }
                // The operator can mend that, so the file stays.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => continue,
                Err(error) => Err(error),
            };
            match offered {
                Ok(()) => tracing::info!(file = %path.display(), "took the operator's proposal"),
                Err(error) => {
                    tracing::warn!(file = %path.display(), %error, "discarded a proposal")
                }
            }
            taken.push(path);
        }
        Ok(taken)
    }
}

/// Looks for ledgers that have joined whenever no source answers, and offers the changes that admit them.
/// It ends when the validator retires.
pub(super) async fn search_for_ledgers(node: &Node, dialer: &Dialer) {
    let mut search = LedgerSearch::new(&node.network, dialer);
    while let Some(known) = node.voter.with_signer(|it| Some(it.chain().clone())) {
        let sources = Vec::from_iter(node.sources.lock().iter().map(|it| it.source.clone()));
        if let Some(found) = search.run_once(&known, &sources).await {
            for applied in &found.changes()[known.changes().len()..] {
                node.rotation.offers.send(Offer::Change(applied.change.clone())).await.ok();
            }
        }
        sleep(tidewater_aggregator::TIMERS.ledger_search).await;
    }
}

pub(super) fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The `Rotation` gRPC service. Anybody may ask, and only members may offer.
pub(super) struct RotationService(pub Arc<Node>);

#[async_trait]
impl rotation_server::Rotation for RotationService {
    async fn exchange(
        &self,
        request: tonic::Request<RotationMessage>,
    ) -> Result<Response<RotationMessage>, Status> {
        let node = self.0.clone();
        let identity = Caller::of(&request).and_then(|it| it.identity);
        let bytes = request.into_inner().message;
        // A request without an offer holds no key, so it is cheap to decode.
        let request = match Request::with_keys_up_to(0, bytes.clone()) {
            Ok(request @ Request { offer: None, .. }) => request,
            _ => {
                let member = identity.filter(|it| node.is_member(it));
                let member =
                    member.ok_or_else(|| Status::permission_denied("only members may offer"))?;
                take_offer(node.clone(), member, bytes).await?
            }
        };
        let synced = node.rotation.synced.borrow().clone();
        let synced = synced
            .ok_or_else(|| Status::unavailable("this validator has no committee to report on"))?;
        Ok(Response::new(RotationMessage {
            message: synced.reply(request.epoch, request.committee).to_bytes(),
        }))
    }
}

/// Decodes a member's request, and passes its offer to the core.
async fn take_offer(
    node: Arc<Node>,
    member: VerifyingKey,
    bytes: Bytes,
) -> Result<Request, Status> {
    if !node.rotation.busy.lock().insert(member) {
        return Err(Status::resource_exhausted("an earlier offer is being checked"));
    }
    // This runs in its own task, so that a caller that disconnects does not release its slot early.
    let checking = tokio::spawn(async move {
        let keys = largest_proposal(&node.genesis);
        let mut request =
            spawn_blocking(move || Request::with_keys_up_to(keys, bytes).ok()).await.ok().flatten();
        if let Some(offer) = request.as_mut().and_then(|it| it.offer.take()) {
            node.rotation.offers.send(offer).await.ok();
        }
        sleep(TIMERS.offer_pause).await;
        node.rotation.busy.lock().remove(&member);
        request
    });
    checking.await.ok().flatten().ok_or_else(|| Status::invalid_argument("malformed request"))
}
