//! Gets submissions from a follower's pool into the leader's blocks.
//!
//! A follower forwards what the leader leaves out, and complains if it is still left out. It always
//! forwards first, so a relayer cannot get an honest leader deposed by uploading to the others only.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_books::{Block, Item};
use tidewater_proof::{Decode, Encode, Header, Submission};

use super::check::{admit, is_wanted};
use super::inclusion::{InclusionMonitor, Patience};
use crate::frame::Frame;
use crate::node::Node;
use crate::pool::limit;
use crate::share::Part;

pub struct Forwarding {
    monitor: Mutex<InclusionMonitor>,
    thread: Part,
}

impl Default for Forwarding {
    fn default() -> Self {
        Self { monitor: Mutex::default(), thread: Part::of(1) }
    }
}

/// Sends submissions to the leader, unless this replica leads.
pub fn forward(node: &Node, submissions: &[&Submission]) {
    let leader = *node.leader.borrow();
    if leader != node.peers.me() && !submissions.is_empty() {
        let frame = Frame::Submissions(submissions.iter().map(|it| it.to_bytes()).collect());
        node.peers.send([leader], &frame);
    }
}

/// Checks and takes what a peer forwarded, as if a relayer had brought it.
pub fn on_forwarded(node: &Node, submissions: &[Bytes]) {
    let decode = |bytes: &Bytes| {
        let limit = if is_delivery(bytes) { tidewater_wire::MAX_MESSAGE } else { limit::RARE_SIZE };
        // A copy, or one delivery in the pool would keep the whole frame in memory.
        Submission::from_bytes(Bytes::copy_from_slice(bytes.get(..bytes.len().min(limit))?)).ok()
    };
    admit(node, submissions.iter().take(limit::SUBMISSIONS).map_while(decode).collect());
}

fn is_delivery(bytes: &[u8]) -> bool {
    bytes.first() == Some(&0)
}

/// Looks for submissions that the leader has left out for too long. Call it after each block.
pub fn on_executed(node: &Arc<Node>, block: &Block, header: &Header) {
    let leader = *node.leader.borrow();
    let proposable = match leader == node.peers.me() {
        true => Vec::new(),
        false => node.pool.lock().select_submissions(&[]),
    };
    let round_trips_ms = 2 * node.peers.round_trip().as_millis() as u64;
    let grace_ms = node.timing.leader_grace.as_millis() as u64;
    let patience = Patience {
        forward_ms: grace_ms / 2 + round_trips_ms,
        complain_ms: grace_ms + round_trips_ms,
    };
    let now_ms = node.time_ms();
    let overdue = {
        let mut monitor = node.forwarding.monitor.lock();
        monitor.on_block(leader, block, &header.applied);
        monitor.overdue(proposable, patience, now_ms)
    };
    if !overdue.is_empty() {
        node.forwarding.thread.start(node, move |node| escalate(node, leader, &overdue));
    }
}

/// The leader is not to blame for what a handover, a freeze or an equivalent submission has made useless.
fn escalate(node: &Node, leader: u16, overdue: &[(Item, bool)]) {
    let mut wanted = Vec::new();
    for (item, was_forwarded) in overdue {
        let Item::Submission(submission) = item else { continue };
        if is_wanted(node, submission) != Ok(true) {
            node.pool.lock().remove_submission(&item.id());
            continue;
        }
        if *was_forwarded {
            tracing::debug!(leader, id = %item.id(), "the leader leaves a submission out");
            node.on_ignored(leader);
        }
        wanted.push(&**submission);
    }
    forward(node, &wanted);
}
