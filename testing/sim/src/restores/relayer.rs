//! A relayer that lags, keeps whatever it has seen, and offers it again at any time.

use tidewater_protocol::{
    Confirmation, ConsistencyProof, Delivery, Lane, LedgerId, Narrow, Submission,
};

use super::history::History;
use super::network::Network;

fn offer(net: &mut Network, ledger: LedgerId, submission: Option<Submission>) {
    submission.into_iter().for_each(|it| net[ledger].offer(it));
}

/// Offers at most `most` messages that the destination has not applied, under a certificate of this `age`.
fn deliver(net: &mut Network, lane: Lane, age: usize, most: u64) {
    let history = &net[lane.source].history;
    let cursor = net[lane.destination].host().header().cursor(lane.source);
    let delivery = history.certificates().nth(age).and_then(|certificate| {
        let size = certificate.checkpoint.lane(lane.destination)?.size;
        let range =
            Some(cursor..size.min(cursor.saturating_add(most))).filter(|it| !it.is_empty())?;
        let batch = history.lanes.batch(lane.destination, range, size);
        Some(Submission::Delivery(Delivery { certificate: certificate.clone(), batch }))
    });
    offer(net, lane.destination, delivery);
}

pub fn deliver_all(net: &mut Network, lane: Lane) {
    deliver(net, lane, 0, u64::MAX);
}

pub fn deliver_some(net: &mut Network, lane: Lane) {
    deliver(net, lane, net.rng.one_of([0, 0, 0, 1, 3]), net.rng.one_of([1, 3, u64::MAX, u64::MAX]));
}

/// Offers a transaction or an order again, which may have been executed.
pub fn replay(net: &mut Network, ledger: LedgerId) {
    if let Some(item) = net.rng.any(&net[ledger].overheard).cloned() {
        net[ledger].offer(item);
    }
}

/// Shows the lane's source the newest certificate of its destination, if that is news.
pub fn acknowledge(net: &mut Network, lane: Lane) {
    let history = &net[lane.destination].history;
    let newest = history
        .certificates()
        .next()
        .map(|it| Submission::Acknowledgement(it.narrowed(lane.source)));
    offer(net, lane.source, newest.filter(|it| net[lane.source].check(it) == Ok(true)));
}

/// Shows each end of `lane` the other's newest checkpoint.
pub fn confirm(net: &mut Network, lane: Lane) {
    let newest = |it: &History| it.checkpoints().next().map(|block| it.sign(&block.header));
    let headers = [lane.source, lane.destination].map(|it| newest(&net[it].history));
    let [Some(of_source), Some(of_destination)] = headers else { return };
    let sent = of_source.header.lane_head(lane.destination);
    let applied = of_destination.header.applied[lane.source.index()];
    let tree = net[lane.source].history.lanes.tree(lane.destination);
    let Some(proof) = ConsistencyProof::build(tree, applied.size, sent.size) else { return };
    for (to, signed_header, head) in
        [(lane.source, of_destination, sent), (lane.destination, of_source, applied)]
    {
        net[to].offer(Submission::Confirmation(Confirmation {
            lane,
            signed_header,
            head,
            proof: proof.clone(),
        }));
    }
}
