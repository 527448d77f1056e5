//! The digests of a ledger's own recent checkpoints, from which it answers its destinations' audits
//! without reading its disk (protocol.md, rule 2.7).

use std::collections::VecDeque;

use tidewater_protocol::{Digest, Height, HistoryProof, MAX_HISTORY, VerifiedHeader};

struct Entry {
    height: Height,
    digest: Digest,
    /// The `history` in the checkpoint's header. Rules 1 have none.
    history: Option<Digest>,
}

/// The last [`MAX_HISTORY`] checkpoints of an unbroken run of final blocks.
#[derive(Default)]
pub struct CheckpointHistory {
    entries: VecDeque<Entry>,
    newest: Option<VerifiedHeader>,
}

impl CheckpointHistory {
    pub fn on_final(&mut self, verified: &VerifiedHeader) {
        let (header, previous) = (verified.header(), self.newest.replace(verified.clone()));
        if previous.is_some_and(|it| it.header().height.next() != header.height) {
            self.entries.clear();
        }
        if header.is_checkpoint {
            let digest = verified.checkpoint().digest();
            self.entries.push_back(Entry {
                height: header.height,
                digest,
                history: header.history(),
            });
            self.entries.drain(..self.entries.len().saturating_sub(MAX_HISTORY));
        }
    }

    /// The checkpoints from `height` on: the digests of those of rules 1, and a proof of the others.
    pub fn since(&self, height: Height) -> (Vec<Digest>, Option<HistoryProof>) {
        let wanted = self.entries.range(self.entries.partition_point(|it| it.height < height)..);
        let (chained, old): (Vec<_>, Vec<_>) = wanted.partition(|it| it.history.is_some());
        let start = chained.first().and_then(|it| it.history);
        let proof = start.zip(self.newest.as_ref()).map(|(start, newest)| {
            let earlier = chained.iter().filter(|it| it.height < newest.header().height);
            let digests = earlier.map(|it| it.digest).collect();
            HistoryProof { start, digests, signed_header: newest.proof().clone() }
        });
        (old.iter().map(|it| it.digest).collect(), proof)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::testing::{Testnet, finalize};
    use tidewater_protocol::{Decode, Encode, LedgerId, Rules};

    use super::*;

    #[test]
    fn the_checkpoints_since_a_gap_are_shown_under_either_rules() {
        for rules in [Rules::ONE, Rules::TWO] {
            let net = Testnet::under(rules, 4, 2);
            let (mut source, mut history) = (net.source(LedgerId(0)), CheckpointHistory::default());
            let headers = [(); 6].map(|()| finalize(&source.cut()).verify(&net.genesis).unwrap());
            [0, 2, 3, 4, 5].into_iter().for_each(|it| history.on_final(&headers[it]));
            for (from, first) in [(0, 2), (4, 4)] {
                let (mut shown, proof) = history.since(headers[from].header().height);
                let proof = proof.map(|it| HistoryProof::from_bytes(it.to_bytes()).unwrap());
                assert_eq!(proof.is_some(), rules == Rules::TWO);
                shown.extend(proof.into_iter().flat_map(|it| it.verify(&net.genesis).unwrap()));
                assert!(headers[first..].iter().map(|it| it.checkpoint().digest()).eq(shown));
            }
        }
    }
}
