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
    time::{Instant, sleep_until, timeout},
};
use tokio_stream::wrappers::BroadcastStream;

use crate::CommitteeHistory;
use crate::frame_limits::{MAX_VOTES_PER_FRAME, largest_frame};
use crate::timing::TIMERS;

/// A vote, and who sent it.
pub(super) type ReceivedVote = (VerifyingKey, Vote);

/// A stream's rate-limit multiplier: the number of sources that need the validator.
type Share = Arc<AtomicU32>;

pub(super) struct VoteStreams {
    dialer: Dialer,
    inboxes: Arc<Inboxes>,
    sign_requests: broadcast::Sender<pb::SignRequest>,
    open: Mutex<Connections>,
}

#[derive(Default)]
struct Connections {
    needed: BTreeMap<LedgerId, Vec<Contact>>,
    /// Each set holds one task, which ends when the set is dropped.
    tasks: Vec<(Contact, Share, JoinSet<()>)>,
}

struct Inboxes {
    inboxes: BTreeMap<LedgerId, mpsc::Sender<ReceivedVote>>,
    ledgers: usize,
}

impl VoteStreams {
    /// Starts with no connections, and returns an inbox for each of `sources`.
    pub fn new(
        genesis: &Genesis,
        dialer: Dialer,
        sources: &[Arc<dyn Source>],
    ) -> (Self, Vec<mpsc::Receiver<ReceivedVote>>) {
        let (senders, receivers): (Vec<_>, _) = sources.iter().map(|_| mpsc::channel(256)).unzip();
        let inboxes = sources.iter().map(|source| source.ledger()).zip(senders).collect();
        let inboxes = Arc::new(Inboxes { inboxes, ledgers: genesis.ledger_count() });
        let sign_requests = broadcast::Sender::new(2 * genesis.ledger_count().max(8));
        (Self { dialer, inboxes, sign_requests, open: Mutex::default() }, receivers)
    }

    /// Opens and closes streams to match the committees that one source now needs.
    pub fn update_members(&self, committees: &CommitteeHistory) {
        let Connections { needed, tasks } = &mut *self.open.lock();
        let members =
            committees.active_committees().flat_map(|(epoch, _)| committees.validators(epoch));
        let contacts = Vec::from_iter(members.map(|it| it.contact()));
        if needed.insert(committees.source(), contacts.clone()) == Some(contacts) {
            return;
        }
        let wanted: Vec<_> = needed.values().flatten().collect();
        tasks.retain(|(contact, ..)| wanted.contains(&contact));
        for contact in wanted {
            if !tasks.iter().any(|(open, ..)| open == contact) {
                let (dialer, sign_requests) = (self.dialer.clone(), self.sign_requests.subscribe());
                let (mut task, share) = (JoinSet::new(), Arc::new(AtomicU32::new(1)));
                let inboxes = self.inboxes.clone();
                task.spawn(listen(dialer, contact.clone(), share.clone(), inboxes, sign_requests));
                tasks.push((contact.clone(), share, task));
            }
        }
        for (contact, share, _) in tasks {
            let sources = needed.values().filter(|members| members.contains(contact));
            share.store(sources.count() as u32, Relaxed);
        }
    }

    /// Asks every validator for its vote at `height`.
    pub fn request_votes(&self, source: LedgerId, height: Height) {
        self.sign_requests
            .send(pb::SignRequest { source: source.0.into(), height: height.0, bls: false })
            .ok();
    }
}

async fn listen(
    dialer: Dialer,
    contact: Contact,
    share: Share,
    inboxes: Arc<Inboxes>,
    sign_requests: broadcast::Receiver<pb::SignRequest>,
) {
    let largest_frame = largest_frame(inboxes.ledgers);
    // A small flow-control window bounds the memory that a throttled stream takes.
    let channel = dialer.with_window((4 * largest_frame) as u32).channel(&contact);
    let client = ValidatorClient::new(channel).max_decoding_message_size(largest_frame);
    let sources = inboxes.inboxes.keys().map(|source| source.0.into()).collect();
    let request = pb::VotesRequest { paced: false, sources };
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
            let answer =
                timeout(TIMERS.sign_request_timeout, client.sign(request_votes.ok()?)).await;
            Some(answer.ok()?.ok()?.into_inner())
        }
    });
    let mut frames = stream::select(streamed, answers.buffer_unordered(inboxes.ledgers));

    let mut limiter = Gcra::new(Instant::now());
    while let Some(frame) = frames.next().await {
        let votes = frame.map(|frame| frame.votes).unwrap_or_default();
        let units = 1 + votes.len() + votes.iter().map(|vote| vote.len()).sum::<usize>() / 1024;
        let decoded =
            votes.into_iter().take(MAX_VOTES_PER_FRAME).map_while(|it| Vote::from_bytes(it).ok());
        for vote in decoded {
            if let Some(inbox) = inboxes.inboxes.get(&vote.checkpoint.source) {
                inbox.send((contact.identity, vote)).await.ok();
            }
        }
        let now = Instant::now();
        let cost = TIMERS.vote_stream_cost * units as u32 / share.load(Relaxed).max(1);
        limiter.charge(now, cost);
        if let Some(until) = limiter.blocked_until(now, TIMERS.vote_stream_burst) {
            sleep_until(until).await;
        }
    }
}
