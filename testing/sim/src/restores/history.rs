//! What a ledger's store shows to others: its blocks and its outbound lanes. A backup has a copy.

use std::sync::{Arc, LazyLock, OnceLock};

use tidewater_host::{Applied, BlockEvents, Event};
use tidewater_protocol::testing::{TestSource, Testnet, finalize_by, vote_key};
use tidewater_protocol::{
    Bytes, Certificate, Decode, Delivery, Encode, Header, LedgerId, Sequence, SignedHeader,
    Submission, ValidatorIndex, Vote, VoteKey, quorum,
};

/// The validators who sign, of four. Deriving a key takes longer than signing with it.
static SIGNERS: LazyLock<[VoteKey; 3]> = LazyLock::new(|| [0, 1, 2].map(vote_key));

pub struct Block {
    pub header: Header,
    /// Its events, without the transactions.
    pub events: BlockEvents<u8>,
    pub deliveries: Vec<Delivery>,
    certificate: OnceLock<Certificate>,
}

impl Block {
    /// Each event that applied messages from `source`, with the delivery that carried them.
    pub fn applied(&self, source: LedgerId) -> impl Iterator<Item = (&Applied, &Delivery)> {
        self.events.iter().filter_map(move |event| match event {
            Event::Applied(it) if it.source == source => {
                let carries = |delivery: &&Delivery| it.is_carried_by(delivery, self.header.ledger);
                Some((it, self.deliveries.iter().find(carries).expect("a delivery carried it")))
            }
            _ => None,
        })
    }
}

#[derive(Clone)]
pub struct History {
    /// The blocks from height 1 on.
    pub blocks: Vec<Arc<Block>>,
    pub lanes: TestSource,
    replicas: usize,
}

impl History {
    pub fn new(net: &Testnet, ledger: LedgerId) -> Self {
        let replicas = net.genesis.register.ledgers()[ledger.index()].replica_count();
        Self { blocks: Vec::new(), lanes: net.source(ledger), replicas }
    }

    pub fn push<T: Encode>(
        &mut self,
        header: Header,
        all: &[Event<T>],
        submissions: Vec<Submission>,
    ) {
        let mut events = BlockEvents::default();
        let of_relay = all.iter().filter(|it| !matches!(it, Event::Transaction(_)));
        events.extend(
            of_relay.map(|it| Event::from_bytes(it.to_bytes()).expect("it is no transaction")),
        );
        let deliveries = Vec::from_iter(submissions.into_iter().filter_map(|it| match it {
            Submission::Delivery(delivery) => Some(delivery),
            _ => None,
        }));
        self.blocks.push(Arc::new(Block {
            header,
            events,
            deliveries,
            certificate: OnceLock::new(),
        }));
    }

    /// The checkpoints, the newest first.
    pub fn checkpoints(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter().rev().map(Arc::as_ref).filter(|it| it.header.is_checkpoint)
    }

    pub fn sign(&self, header: &Header) -> SignedHeader {
        finalize_by(header, 0..quorum(self.replicas) as u16)
    }

    pub fn certify(&self, block: &Block) -> Certificate {
        let certify = || {
            let checkpoint = block.header.checkpoint();
            let vote =
                |(seat, key)| Vote::sign_batch(&[(checkpoint.clone(), ValidatorIndex(seat))], key);
            let votes = Vec::from_iter((0..).zip(&*SIGNERS).flat_map(vote));
            let votes = votes.iter().map(|it| (it.signer, &it.signature));
            Certificate::from_votes(checkpoint, self.lanes.committee(), votes)
                .expect("they are members")
        };
        block.certificate.get_or_init(certify).clone()
    }

    /// The body of a message that was sent to `destination`.
    pub fn body(&self, destination: LedgerId, Sequence(number): Sequence) -> Bytes {
        let batch = self.lanes.batch(destination, number..number + 1, number + 1);
        batch.messages.iter().flat_map(|(_, body)| body).copied().collect()
    }
}
