//! The rules of the rejoin protocol, which decide when a restarted replica may vote. No I/O.
//!
//! A replica cannot tell whether its disk was replaced or restored, so it assumes that it was. It
//! sends its peers a random *recovery nonce*, and follows the ledger without voting until a decided
//! block carries that nonce. That block was built after this start, so no previous run of this
//! replica can have entered a later view, and a replica votes only in views that it has entered.
//! From then on, voting is safe whatever the disk holds.
//!
//! If no such block comes, the ledger needs this replica's vote. What happens then depends on its
//! write-ahead log:
//!
//! - **The log shows no loss.** The replica relies on it after a short wait. A whole disk that was
//!   rolled back, and that no peer can prove old, is taken for intact, and is one of the ledger's f faults.
//! - **The log is missing, damaged, copied or provably old.** No timeout lets the replica in. If so many
//!   logs are lost that the rest are no quorum, it goes on once every peer answers. Otherwise it
//!   waits for the nonce or for its operator. In either case it only follows the intact peers
//!   through the views in which it may have voted (see [`crate::consensus::simplex::VoteFilter`]).
//!
//! Both cases also require confirmation that the ledger as a whole has lost no block, either from
//! f + 1 running peers or from the validators' restore check. Validators see only some blocks, so
//! their check counts only beside [proof](Observations::is_history_proven) from the replicas, or
//! beside their operators' [word](Observations::relies_on_word).
//!
//! A ledger that may have lost blocks does not go on.

use std::time::Duration;

use tidewater_protocol::{Era, Height};
use tidewater_server::copy_check::Ground;

use crate::consensus::simplex::{IntactPeers, UNSYNCED_VIEWS};
use crate::timing::TIMERS;
use crate::view::{View, view_in, voting_era};

/// What a restarting replica has observed.
#[derive(Clone, Debug, Default)]
pub struct Observations {
    /// The number of replicas that make a quorum.
    pub quorum: usize,
    /// The number of replicas outside a quorum, which is f.
    pub outside_quorum: usize,
    /// The view of an executed block that carries this replica's recovery nonce.
    pub nonce_view: Option<View>,
    /// The view of the newest decision.
    pub decided: View,
    /// The view of the newest executed block. A downloaded block comes without a decision.
    pub executed: View,
    /// The height of that block.
    pub height: Height,
    /// The newest view in this replica's write-ahead log.
    pub logged_view: Option<View>,
    /// The view after which that log has every vote, unless it has lost votes.
    pub complete_after: View,
    /// Whether that log is missing, damaged or provably old.
    pub has_lost_votes: bool,
    /// The view of a block that this replica voted to finalize, and that its store lacked at the start.
    pub lost_view: Option<View>,
    /// The newest view in which a peer saw this replica vote.
    pub seen_voting: Option<View>,
    /// Each responding peer that reports an intact log, with the newest view in that log.
    pub intact_peers: Vec<(u16, View)>,
    /// How many stores hold every block that their replica has signed, including this replica's.
    pub current_stores: usize,
    /// How many other stores end where this replica's does, and have an operator's word that they are
    /// current. This replica's own may be one.
    pub vouched_stores: usize,
    /// Whether the validators' reports let such a word count.
    pub is_word_permitted: bool,
    /// Whether a quorum responds, and this replica has executed every block that f + 1 peers
    /// report.
    pub is_caught_up: bool,
    /// Whether all peers respond.
    pub do_all_respond: bool,
    /// Whether this replica has executed every block that any responding peer reports.
    pub has_all_blocks: bool,
    /// Whether all peers respond, and none has a block yet.
    pub is_new: bool,
    /// Each peer that votes, with the operator's word that it has yet to see recorded, if it has one.
    pub voting_peers: Vec<(u16, Option<Height>)>,
    /// Whether the validators' reports show that this replica has every certified header, and
    /// the history is [proven](Self::is_history_proven) or vouched for.
    pub is_current: bool,
    /// Whether a validator has shown a finality proof of a header that this replica lacks.
    pub lacks_final_header: bool,
    /// The voting era of this replica's newest finalize vote.
    pub finalized_era: Era,
    /// Whether the operator has told this run of the replica to vote without its log.
    pub has_operators_word: bool,
    /// The peers that the operator has called faulty. They count as not responding.
    pub faulty: Vec<u16>,
    /// The time since the last decision.
    pub stalled: Duration,
    /// The time since this replica first caught up.
    pub waited: Duration,
}

/// Whether a restarting replica may vote.
#[derive(Debug, PartialEq, Eq)]
pub enum RejoinDecision {
    Wait,
    /// No previous run has voted after this view, whose block carries the recovery nonce.
    VoteAfter(View),
    /// There is no sign that a vote of a previous run has been lost.
    Vote,
    /// A previous run may have cast unknown votes up to this view.
    VoteInDoubtThrough(View),
}

impl Observations {
    pub fn decide(&self) -> RejoinDecision {
        // A finality proof cannot be forged, so it outweighs whatever the peers say. An engine starts in
        // a later voting era only from one of its decisions.
        if self.lacks_final_header || voting_era(self.decided) < self.voting_era() {
            return RejoinDecision::Wait;
        } else if let Some(view) = self.nonce_view.filter(|view| *view <= self.decided) {
            return RejoinDecision::VoteAfter(view);
        }
        let is_confirmed = self.are_peers_voting() || self.is_current;
        match (self.is_caught_up && is_confirmed, self.has_lost_votes) {
            (true, false) if self.has_waited_for_nonce() => RejoinDecision::Vote,
            (true, true)
                if (self.has_operators_word && self.may_follow_peers())
                    || self.may_go_on_unaided() =>
            {
                RejoinDecision::VoteInDoubtThrough(self.last_doubtful_view())
            }
            _ => RejoinDecision::Wait,
        }
    }

    /// Whether f + 1 peers are voting on the same ground, a proof or one word, so that an honest one has
    /// checked that the ledger lost nothing. If their grounds could differ, one Byzantine peer could lead
    /// the others to join a replica that has a word, and to refuse its record.
    pub fn are_peers_voting(&self) -> bool {
        self.agreed_grounds().next().is_some()
    }

    fn agreed_grounds(&self) -> impl Iterator<Item = Option<Height>> {
        let words = || self.voting_peers.iter().map(|(_, word)| *word);
        words().filter(move |word| words().filter(|it| it == word).count() > self.outside_quorum)
    }

    /// The word by which this replica goes on: that of the peers which it joins, or the one it relies on.
    pub fn word_to_record(&self) -> Option<Height> {
        self.agreed_grounds().flatten().next().or(self.relies_on_word().then_some(self.height))
    }

    /// The newest view that is known to have a decided block.
    pub fn past(&self) -> View {
        self.decided.max(self.executed)
    }

    /// The newest voting era that may have a decided block.
    pub fn voting_era(&self) -> Era {
        voting_era(self.past()).max(self.finalized_era)
    }

    /// Whether some responding replica would know of any final block. A quorum has stored each, and
    /// a quorum has logged a vote to finalize it. Those may differ, so stores and logs do not add up.
    pub fn is_history_proven(&self) -> bool {
        let own =
            (!self.has_lost_votes).then(|| self.logged_view.unwrap_or(0).max(self.complete_after));
        // The log of a peer that has gone on by a word shows only what it has done since.
        let has_word =
            |peer: &u16| self.voting_peers.iter().any(|it| it.0 == *peer && it.1.is_some());
        let logs = self.intact_peers.iter().filter(|(peer, _)| !has_word(peer));
        let logs = logs.map(|(_, view)| *view).chain(own);
        // A log that an earlier release began for a recovery says nothing of the era before it.
        let logs = logs.filter(|view| voting_era(*view) <= voting_era(self.past()));
        // A log without a vote may be an empty disk beside a restored marker of the first start.
        let logs = logs.filter(|view| *view > 0 || self.past() == 0);
        self.current_stores.max(logs.count()) > self.outside_quorum
            // A ledger's first start has neither.
            || (self.is_new && self.past() == 0)
    }

    /// Whether the history is not proven, but would be if the stores that operators vouch for were current.
    pub fn relies_on_word(&self) -> bool {
        !self.is_history_proven() && self.current_stores + self.vouched_stores > self.outside_quorum
    }

    /// The replicas' own reason to believe that the ledger has lost no block.
    pub fn ground(&self) -> Ground {
        if self.is_history_proven() {
            Ground::OwnFiles
        } else if self.relies_on_word() {
            Ground::Word
        } else {
            Ground::None
        }
    }

    /// Whether this replica has yet to get back a block that it voted to finalize.
    pub fn lacks_voted_block(&self) -> bool {
        self.lost_view > Some(self.executed)
    }

    /// Whether no peer can have a block that this replica lacks. One that has lost its votes, or a
    /// block that it voted for, needs every peer's answer, or its operator's word.
    pub fn has_whole_history(&self) -> bool {
        let is_sure = (self.do_all_respond || self.has_operators_word) && self.has_all_blocks;
        let is_intact = !self.has_lost_votes && !self.lacks_voted_block();
        self.is_caught_up && (is_intact || is_sure)
    }

    fn has_waited_for_nonce(&self) -> bool {
        // Replicas whose logs are current start first.
        let is_current = self.logged_view.unwrap_or(0) >= self.past();
        (self.is_new && self.past() == 0)
            || self.stalled >= TIMERS.restart_wait * if is_current { 1 } else { 2 }
            // A Byzantine leader can keep deciding blocks that omit the nonce.
            || self.waited >= TIMERS.nonce_wait
    }

    /// Whether the intact peers are too few to decide the nonce, and no responding peer has a block
    /// that this replica lacks. The operator's word waives only the answers of the other peers.
    pub fn may_follow_peers(&self) -> bool {
        self.is_caught_up && self.intact_peers.len() < self.quorum && self.has_all_blocks
    }

    /// The wait only lets the peers find out whether their own logs are old.
    fn may_go_on_unaided(&self) -> bool {
        self.do_all_respond && self.may_follow_peers() && self.stalled >= TIMERS.nonce_wait
    }

    /// The peers to follow through the doubtful views: all intact ones.
    pub fn peers_to_follow(&self) -> IntactPeers {
        self.intact_peers.iter().map(|(peer, _)| *peer).collect()
    }

    /// A previous run entered its last view by a certificate with an intact peer's vote, and that
    /// peer's log is at most [`UNSYNCED_VIEWS`] behind the vote. An era's first view needs none.
    fn last_doubtful_view(&self) -> View {
        let logged = self.intact_peers.iter().map(|(_, view)| *view);
        let newest = logged.chain(self.seen_voting).chain(self.logged_view);
        let first = self.past().max(view_in(self.voting_era(), 0));
        newest.fold(first, View::max).saturating_add(UNSYNCED_VIEWS + 1)
    }
}
