//! One vote stream to each validator that some source needs.
//!
//! Each vote reaches its source's inbox with the sender's identity as TLS proved it. Each stream
//! has its own rate limit, so a validator that floods slows only itself. No signature is verified
//! here.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidewater_connector::{
    Source,
    pb::{self, validator_client::ValidatorClient},
};
use tidewater_net::{Contact, Dialer, Gcra, StreamEvent, reconnect};
use tidewater_protocol::{Decode, Genesis, Height, LedgerId, VerifyingKey, Vote};
use tokio::{
    sync::{broadcast, mpsc},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_stream::wrappers::BroadcastStream;

use crate::frame_limits::{MAX_VOTES_PER_FRAME, largest_frame};
use crate::timing::TIMERS;
use crate::{BatchVote, CommitteeHistory, DigestVote};

/// The most requests for votes that are open at one validator, so that they cannot deepen an overload.
const OPEN_SIGN_REQUESTS: usize = 6;

/// The most frames that are queued. A frame counts once for each [`MAX_VOTES_PER_FRAME`] votes.
pub(super) const QUEUED_FRAMES: usize = 256;

/// A vote, and who sent it.
pub(super) type ReceivedVote = (VerifyingKey, VoteForm);

pub(super) enum VoteForm {
    Whole(Box<Vote>),
    Digest(Box<DigestVote>),
}

impl VoteForm {
    pub fn source(&self) -> LedgerId {
        match self {
            Self::Whole(vote) => vote.checkpoint.source,
            Self::Digest(vote) => vote.source,
        }
    }
}

/// Votes that arrived together, and who sent them.
pub(super) type Frame = (VerifyingKey, Vec<VoteForm>);

/// A stream's rate-limit multiplier: the number of sources that need the validator.
type Share = Arc<AtomicU32>;

pub(super) struct VoteStreams {
    dialer: Dialer,
    frames: mpsc::Sender<Frame>,
    wanted: Arc<Wanted>,
    open: Mutex<Connections>,
}

#[derive(Default)]
struct Connections {
    needed: BTreeMap<LedgerId, Vec<Contact>>,
    streams: Vec<OpenStream>,
}

struct OpenStream {
    contact: Contact,
    share: Share,
    sign_requests: broadcast::Sender<pb::SignRequest>,
    /// Holds the stream's task, which ends when the set is dropped.
    _task: JoinSet<()>,
}

/// The sources whose votes are wanted, and the size of their network.
struct Wanted {
    sources: Vec<u32>,
    ledgers: usize,
}

impl VoteStreams {
    /// Starts with no connections, and returns the queue of the frames with votes on `sources`.
    pub fn new(
        genesis: &Genesis,
        dialer: Dialer,
        sources: &[Arc<dyn Source>],
    ) -> (Self, mpsc::Receiver<Frame>) {
        let sources = sources.iter().map(|source| source.ledger().0.into()).collect();
        let wanted = Arc::new(Wanted { sources, ledgers: genesis.ledger_count() });
        let (frames, queue) = mpsc::channel(QUEUED_FRAMES);
        (Self { dialer, frames, wanted, open: Mutex::default() }, queue)
    }

    /// Opens and closes streams to match the committees that one source now needs.
    pub fn update_members(&self, committees: &CommitteeHistory) {
        let Connections { needed, streams } = &mut *self.open.lock();
        let members =
            committees.active_committees().flat_map(|(epoch, _)| committees.validators(epoch));
        let contacts = Vec::from_iter(members.map(|it| it.contact()));
        if needed.insert(committees.source(), contacts.clone()) == Some(contacts) {
            return;
        }
        let mut wanted = BTreeMap::<_, (&Contact, u32)>::new();
        for members in needed.values() {
            let distinct = members.iter().map(|it| ((it.identity, it.address.as_str()), it));
            for (key, contact) in BTreeMap::from_iter(distinct) {
                wanted.entry(key).or_insert((contact, 0)).1 += 1;
            }
        }
        let mut open = std::mem::take(streams);
        for (key, (contact, sources)) in wanted {
            let kept =
                open.iter().position(|it| (it.contact.identity, &*it.contact.address) == key);
            let stream =
                kept.map_or_else(|| self.open_stream(contact), |index| open.swap_remove(index));
            stream.share.store(sources, Relaxed);
            streams.push(stream);
        }
    }

    fn open_stream(&self, contact: &Contact) -> OpenStream {
        let (sign_requests, requested) = broadcast::channel(2 * self.wanted.ledgers.max(8));
        let (dialer, share) = (self.dialer.clone(), Arc::new(AtomicU32::new(1)));
        let (wanted, queue) = (self.wanted.clone(), self.frames.clone());
        let task = listen(dialer, contact.clone(), share.clone(), wanted, queue, requested);
        OpenStream {
            contact: contact.clone(),
            share,
            sign_requests,
            _task: JoinSet::from_iter([task]),
        }
    }

    /// Asks each validator that `is_chosen` for its whole vote at `height`.
    pub fn request_votes(
        &self,
        source: LedgerId,
        height: Height,
        is_chosen: impl Fn(&VerifyingKey) -> bool,
    ) {
        let request = pb::SignRequest { source: source.0.into(), height: height.0, bls: false };
        for stream in &self.open.lock().streams {
            if is_chosen(&stream.contact.identity) {
                stream.sign_requests.send(request).ok();
            }
        }
    }
}

async fn listen(
    dialer: Dialer,
    contact: Contact,
    share: Share,
    wanted: Arc<Wanted>,
    queue: mpsc::Sender<Frame>,
    sign_requests: broadcast::Receiver<pb::SignRequest>,
) {
    let largest_frame = largest_frame(wanted.ledgers);
    // A small flow-control window bounds the memory that a throttled stream takes.
    let channel = dialer.with_window((4 * largest_frame) as u32).channel(&contact);
    let client = ValidatorClient::new(channel).max_decoding_message_size(largest_frame);
    let request = pb::VotesRequest { paced: false, sources: wanted.sources.clone(), digests: true };
    let subscriber = client.clone();
    let streamed = reconnect(move || {
        let (mut client, request) = (subscriber.clone(), request.clone());
        async move { client.votes(request).await }
    });
    let streamed = streamed.map(|event| match event {
        StreamEvent::Item(frame) => Some(frame),
        StreamEvent::Opened | StreamEvent::Lost(_) => None,
    });
    let answers = BroadcastStream::new(sign_requests).map(|request_votes| {
        let mut client = client.clone();
        async move {
            let asking = timeout(TIMERS.sign_request_timeout, client.sign(request_votes.ok()?));
            let (answer, ()) = tokio::join!(asking, sleep(TIMERS.sign_request_spacing));
            Some(answer.ok()?.ok()?.into_inner())
        }
    });
    let mut frames = stream::select(streamed, answers.buffer_unordered(OPEN_SIGN_REQUESTS));

    let mut limiter = Gcra::new(Instant::now());
    while let Some(frame) = frames.next().await {
        let pb::VoteBatch { votes, batches } = frame.unwrap_or_default();
        let bytes: usize = votes.iter().chain(&batches).map(|it| it.len()).sum();
        let mut units = 1 + votes.len() + batches.len() + bytes / 1024;
        let whole = votes.into_iter().take(MAX_VOTES_PER_FRAME);
        let whole = whole.map_while(|it| Some(VoteForm::Whole(Vote::from_bytes(it).ok()?.into())));
        let batches = batches.into_iter().take(MAX_VOTES_PER_FRAME);
        let digests =
            batches.map_while(|it| BatchVote::from_bytes(it).ok()).flat_map(BatchVote::votes);
        let mut all = whole.chain(digests.map(|vote| {
            units += 1;
            VoteForm::Digest(vote.into())
        }));
        while let part = Vec::from_iter(all.by_ref().take(MAX_VOTES_PER_FRAME))
            && !part.is_empty()
        {
            queue.send((contact.identity, part)).await.ok();
        }
        drop(all);
        let now = Instant::now();
        let cost = TIMERS.vote_stream_cost * units as u32 / share.load(Relaxed).max(1);
        limiter.charge(now, cost);
        if let Some(until) = limiter.blocked_until(now, TIMERS.vote_stream_burst) {
            sleep_until(until).await;
        }
    }
}
