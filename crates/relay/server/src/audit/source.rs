//! The audit's questions to one source, in one round.

use std::collections::{HashMap, HashSet};

use futures::future::join_all;
use tidewater_connector::pb;
use tidewater_connector::replicas::{DEADLINE, Stub};
use tidewater_net::tonic::{Code, Response, Status};
use tidewater_protocol::{
    Decode, Digest, Genesis, Height, HistoryProof, LedgerId, MAX_HISTORY, SignedHeader,
    VerifiedHeader, faults, quorum,
};
use tokio::time::timeout;

use crate::unchecked::Entry;

pub struct SourceClient<'a> {
    pub genesis: &'a Genesis,
    pub ledger: LedgerId,
    /// Its replicas. The first is asked first.
    pub replicas: Vec<Stub>,
    /// Those that have failed to answer a question for a header, and are asked no other.
    pub silent: HashSet<usize>,
}

/// What a source shows about one checkpoint.
#[derive(Default)]
pub struct Headers {
    /// Its headers at that height, or else its newest.
    pub shown: Vec<VerifiedHeader>,
    /// Whether f + 1 replicas have no header of that era and height, and never will.
    pub is_gone: bool,
}

impl SourceClient<'_> {
    /// The digests of the checkpoints from `from` on that the source still shows to be its own.
    /// One replica is enough if it proves all that `are_wanted`.
    pub async fn history(&self, from: Height, are_wanted: &[Entry]) -> HashSet<Digest> {
        let (mut proved, mut listed) = (HashSet::new(), HashMap::<Digest, usize>::new());
        let (first, others) = self.replicas.split_at(self.replicas.len().min(1));
        for replicas in [first, others] {
            let replies = join_all(replicas.iter().map(|it| self.history_of(it, from))).await;
            for (digests, proof) in replies.into_iter().flatten() {
                proved.extend(proof);
                digests.into_iter().for_each(|it| *listed.entry(it).or_default() += 1);
            }
            // Rule 2.7: a quorum's word is as good as the header that the same quorum could sign.
            let agreed = listed.iter().filter(|(_, count)| **count >= quorum(self.replicas.len()));
            proved.extend(agreed.map(|(digest, _)| digest));
            if are_wanted.iter().all(|it| proved.contains(&it.digest)) {
                break;
            }
        }
        proved
    }

    /// The digests that one replica lists, and those that it proves.
    async fn history_of(
        &self,
        replica: &Stub,
        from: Height,
    ) -> Option<(HashSet<Digest>, Vec<Digest>)> {
        let request = pb::CheckpointHistoryRequest { from_height: from.0 };
        let reply = timeout(DEADLINE, replica.archive().checkpoint_history(request)).await;
        let pb::CheckpointHistoryReply { digests, proof } = reply.ok()?.ok()?.into_inner();
        let proof = proof.and_then(|it| HistoryProof::from_bytes(it).ok());
        let proof = proof.filter(|it| it.signed_header.header.ledger == self.ledger);
        let proved = proof.and_then(|it| it.verify(self.genesis).ok()).unwrap_or_default();
        let listed = Vec::<Digest>::from_bytes(digests).ok()?.into_iter().take(MAX_HISTORY);
        Some((listed.collect(), proved))
    }

    /// The genesis with the longest list of revisions that a replica shows, if that is new. The governors'
    /// signatures are verified, but no committee may have endorsed them.
    pub async fn revised(&self) -> Option<Genesis> {
        let ask = |replica: Stub| async move {
            let reply =
                timeout(DEADLINE, replica.archive().revisions(pb::RevisionsRequest::default()))
                    .await;
            Vec::from_bytes(reply.ok()?.ok()?.into_inner().revisions).ok()
        };
        let lists = join_all(Vec::from_iter(self.replicas.iter().cloned().map(ask))).await;
        let revised = lists.into_iter().flatten().flat_map(|it| self.genesis.revised(&it));
        revised
            .max_by_key(|it| it.ring.number(self.ledger))
            .filter(|it| it.ring != self.genesis.ring)
    }

    /// Asks every replica about a checkpoint that is missing from the history (rule 2.8).
    pub async fn headers(&mut self, entry: &Entry) -> Headers {
        let (mut headers, mut denials) = (Headers::default(), 0);
        for index in 0..self.replicas.len() {
            if self.silent.contains(&index) {
                continue;
            }
            let mut relay = self.replicas[index].relay();
            let at_height =
                self.header(relay.header_at(pb::HeaderAtRequest { height: entry.height.0 })).await;
            let is_pruned = at_height == Err(Code::NotFound);
            let shown = match at_height {
                Ok(found) if found.header().position() == (entry.era, entry.height) => {
                    return Headers { shown: vec![found], is_gone: false };
                }
                Err(Code::NotFound | Code::OutOfRange) => {
                    self.header(relay.latest_header(pb::LatestHeaderRequest::default())).await.ok()
                }
                other => other.ok(),
            };
            let has_era_ended = shown.as_ref().is_some_and(|it| it.header().era > entry.era);
            denials += usize::from(is_pruned || has_era_ended);
            self.silent.extend((shown.is_none() && !is_pruned).then_some(index));
            headers.shown.extend(shown);
        }
        Headers { is_gone: denials > faults(self.replicas.len().max(1)), ..headers }
    }

    async fn header(
        &self,
        call: impl Future<Output = Result<Response<pb::HeaderReply>, Status>>,
    ) -> Result<VerifiedHeader, Code> {
        let reply = timeout(DEADLINE, call).await.or(Err(Code::DeadlineExceeded))?;
        let signed = SignedHeader::from_bytes(reply.map_err(|it| it.code())?.into_inner().finality);
        let verified = signed.ok().and_then(|it| it.verify(self.genesis).ok());
        verified.filter(|it| it.header().ledger == self.ledger).ok_or(Code::InvalidArgument)
    }
}
