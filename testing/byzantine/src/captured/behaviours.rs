//! The attacks of a captured ledger. Each behaviour repeats until it is dropped.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_aggregator::{AggregatorEvent, subscribe};
use tidewater_connector::{Destination, SubmitResult};
use tidewater_ledger_state::{AssetId, Body, Content, MessageError};
use tidewater_net::{Dialer, Network};
use tidewater_protocol::{
    Certificate, ConflictKind, Encode, Evidence, Handover, MAX_LEDGERS, Sequence, SigningKey,
    Submission, TreeHead, ValidatorIndex, ValidatorInfo, VoteKey,
};
use tokio::time::sleep;

use super::{Branch, Branches};
use crate::{Behaviour, Counters};

const PAUSE: Duration = Duration::from_millis(50);
const BLOAT_PAUSE: Duration = Duration::from_millis(1);
const BLOAT_BODY: usize = 4096;

pub struct Attacker {
    network: Network,
    branches: Branches,
    destinations: Vec<Arc<dyn Destination>>,
    /// The newest true certificate of this ledger.
    certificate: Mutex<Option<Certificate>>,
}

impl Attacker {
    pub fn new(network: Network, branches: Branches) -> Self {
        let (_, destinations) = tidewater_connector::connect_all(&network, &Dialer::anonymous(), 0);
        Self { network, branches, destinations, certificate: Mutex::default() }
    }

    pub async fn behave(&self, behaviour: Behaviour, counters: &Counters) -> Result<()> {
        for round in 0.. {
            match behaviour {
                Behaviour::Mint => self.mint(round),
                Behaviour::Usurp => self.usurp(counters).await?,
                Behaviour::Bloat => self.bloat(round),
                Behaviour::Fork => self.fork(),
                Behaviour::Frame if self.frame(counters).await.is_some() => {}
                Behaviour::Frame => continue,
                other => bail!("a captured ledger cannot behave as `{other}`"),
            }
            counters.sent(1);
            sleep(if behaviour == Behaviour::Bloat { BLOAT_PAUSE } else { PAUSE }).await;
        }
        Ok(())
    }

    fn branch(&self) -> Arc<Mutex<Branch>> {
        self.branches.lock()[0].clone()
    }

    /// Sends transfers and refunds of every magnitude in turn, so that some fit under any limit.
    fn mint(&self, round: u64) {
        let branch = self.branch();
        let mut branch = branch.lock();
        for asset in self.network.genesis().register.asset_ids() {
            let amount = 1 << (round % 64);
            branch.broadcast(body(Content::Transfer { asset, amount, reference: b"minted" }));
            branch.broadcast(body(Content::Refusal {
                of: Sequence(round),
                root: Default::default(),
                reason: MessageError::Expired,
                refund: Some((asset, amount)),
                refunded: None,
            }));
        }
        branch.cut();
    }

    /// Announces a handover to a committee of its own, and offers it to the other ledgers, signed by that committee.
    async fn usurp(&self, counters: &Counters) -> Result<()> {
        let founders = self.network.genesis().committee.clone();
        let keys =
            Vec::from_iter((0..founders.len()).map(|index| VoteKey::from_seed([index as u8; 32])));
        let identity = SigningKey::from_seed([0; 32]).verifying_key();
        let member = |key| ValidatorInfo::new(key, identity);
        let next = founders.with_members(keys.iter().map(member).collect())?;
        let finality = {
            let branch = self.branch();
            let mut branch = branch.lock();
            let finality = branch.show(|header| header.next = Some(next.digest()));
            branch.handovers.awaited = vec![finality.to_bytes()];
            branch.handovers.awaited_next = vec![next.to_bytes()];
            finality
        };
        let checkpoint = finality.header.checkpoint();
        let votes = Vec::from_iter(keys.iter().map(|key| key.sign(&checkpoint.digest())));
        let certificate =
            Certificate::aggregate(checkpoint, &next, (0..).map(ValidatorIndex).zip(&votes))?;
        self.submit(
            Submission::Handover(Handover::certified(certificate, &founders, &next)),
            counters,
        )
        .await;
        Ok(())
    }

    /// Finalizes headers as fast as it can. Every second one lists as many lanes as can be encoded.
    fn bloat(&self, round: u64) {
        let branch = self.branch();
        let mut branch = branch.lock();
        if round.is_multiple_of(2) {
            branch.broadcast(body(Content::Notice { text: &[0; BLOAT_BODY] }));
            branch.cut();
        } else {
            branch.show(|header| {
                header.outbound.resize(MAX_LEDGERS, TreeHead::empty());
                header.applied.resize(MAX_LEDGERS, TreeHead::empty());
            });
        }
    }

    /// Lets half of the replicas show a second branch, and extends both with different messages.
    fn fork(&self) {
        let mut branches = self.branches.lock();
        if let [only] = &branches[..] {
            let second = only.lock().fork();
            branches.push(Arc::new(Mutex::new(second)));
        }
        for (amount, branch) in (1..).zip(branches.iter()) {
            let mut branch = branch.lock();
            branch.broadcast(body(Content::Transfer {
                asset: AssetId(0),
                amount,
                reference: b"forked",
            }));
            branch.cut();
        }
    }

    /// Signs a second header for a certified height, and presents the pair as evidence against the validators.
    async fn frame(&self, counters: &Counters) -> Option<()> {
        self.branch().lock().cut();
        sleep(PAUSE).await;
        let certificate = self.certificate.lock().clone()?;
        let finality = {
            let branch = self.branch();
            let branch = branch.lock();
            let checkpoint = &certificate.checkpoint;
            let mut header = branch.tip.clone();
            (header.height, header.outbound) =
                (checkpoint.height, checkpoint.lanes().map(|(_, head)| head).collect());
            // The certificate may be for the tip itself.
            header.time_ms = checkpoint.time_ms + 1;
            branch.finalize(header)
        };
        let (first, second) = (certificate.into(), finality.into());
        let committee = Some(self.network.genesis().committee.clone());
        let evidence = Evidence {
            first,
            second,
            conflict: ConflictKind::SameHeight,
            committee: committee.map(Into::into),
        };
        self.submit(Submission::Evidence(evidence), counters).await;
        Some(())
    }

    /// Makes certificates of the validators' votes on this ledger, for ever. It must run from the start,
    /// since a fork can split the votes for good.
    pub async fn keep_certificates(&self) {
        let (dialer, ledger) = (Dialer::anonymous(), self.branch().lock().tip.ledger);
        let (mut sources, _) = tidewater_connector::connect_all(&self.network, &dialer, 0);
        let own = vec![sources.swap_remove(ledger.index())];
        let mut follower = subscribe(self.network.genesis().clone(), dialer, own);
        while let Some(finding) = follower.next().await {
            if let AggregatorEvent::Certified(certified) = finding {
                *self.certificate.lock() = Some(certified.certificate().clone());
            }
        }
    }

    async fn submit(&self, submission: Submission, counters: &Counters) {
        let own = self.branch().lock().tip.ledger;
        let others = self.destinations.iter().filter(|it| it.ledger() != own);
        let verdicts = join_all(others.map(|it| it.submit(submission.clone()))).await;
        counters.refused(
            verdicts.iter().filter(|it| matches!(it, SubmitResult::Invalid(_))).count() as u64,
        );
    }
}

fn body(content: Content) -> Bytes {
    Body { from: b"0", to: b"0", expires_ms: None, content }.to_bytes()
}
