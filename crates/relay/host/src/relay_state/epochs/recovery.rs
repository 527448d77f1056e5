//! This ledger's own recoveries: which orders it accepts (protocol.md, section 6, "Recovery").

use std::collections::{BTreeMap, BTreeSet};

use tidewater_protocol::{
    CommitteeChange, Decode, DecodeError, Digest, Encode, Epoch, Era, Genesis, Jumped, JumpedEpoch,
    Reader, Recovery, Revision, Rules, UndecodedRecovery, VerifyError, Versioned, canonical,
};

use super::Epochs;
use super::records::{decode_recovery, encode_recovery};
use crate::HostConfig;

/// A recovery that this ledger has accepted, and that waits for its delay to pass.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PendingRecovery {
    pub recovery: Recovery,
    /// The block time from which the recovery takes effect. `None` only within the block that
    /// accepts it.
    pub due_ms: Option<u64>,
    pub jumped: Vec<JumpedEpoch>,
    /// The revisions that its committee endorses. One of rules 1 has no such list.
    pub revisions: Vec<Vec<Revision>>,
}

impl Encode for PendingRecovery {
    fn encode(&self, out: &mut Vec<u8>) {
        encode_recovery(&self.recovery, &self.jumped, out);
        self.due_ms.encode(out);
        if self.recovery.rules() != Rules::ONE {
            self.revisions.encode(out);
        }
    }
}

impl Decode for PendingRecovery {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (recovery, jumped) = decode_recovery(reader)?;
        let due_ms = reader.read()?;
        let revisions = if recovery.rules() == Rules::ONE { Vec::new() } else { reader.read()? };
        Ok(Self { recovery, due_ms, jumped, revisions })
    }
}

/// The public summary of a pending recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduledRecovery {
    /// The era that the recovery will begin.
    pub era: Era,
    /// That era's first epoch.
    pub epoch: Epoch,
    /// The digest of that epoch's committee.
    pub committee: Digest,
    /// The block time from which the recovery takes effect.
    pub due_ms: u64,
}

canonical!(struct ScheduledRecovery { era, epoch, committee, due_ms });

impl Epochs {
    /// Makes `recovery` the pending one, and returns whether that changed anything. A recovery for
    /// a later era replaces the pending one, and starts a new delay.
    pub fn recover(
        &mut self,
        recovery: &Recovery,
        config: &HostConfig,
    ) -> Result<bool, VerifyError> {
        let is_outranked = self.pending.as_ref().is_some_and(|it| it.recovery.era >= recovery.era);
        // Section 6, "Recovery": the era must rise, so no recovery can be replayed.
        if recovery.era <= self.era() || is_outranked {
            return Ok(false);
        }
        // Section 6, "Recovery": it may replace entries that a Byzantine quorum chose, but not this
        // ledger's own, and it drops none that this ledger has, or gains in this block.
        let recovered = config.genesis.at(&recovery.committee);
        let decided = self.decided.as_ref().map(|change| &change.committee);
        let newest = decided.unwrap_or(self.committee(self.epoch(config), config));
        if recovered.ledger(config.ledger) != config.genesis.ledger(config.ledger)
            || !recovered.register.added().covers(&config.genesis.added(newest))
        {
            return Err(VerifyError::RegisterAltered);
        }
        // Rule 1.4: the rules never fall.
        recovery.rules().check_not_below(newest.rules())?;
        // Section 6, "Recovery": it does not return to an epoch that this ledger has ended, whose leavers
        // erase their keys. Its committee decided on that end, so no other can block a recovery this way.
        let mut ended = self.current_changes().iter().map(|it| &it.change).chain(&self.decided);
        let named = (recovery.epoch, recovery.committee.digest());
        if ended.any(|it| (it.proposal.epoch, it.proposal.current) == named) {
            let (found, current) = (recovery.epoch, self.epoch(config).max(recovery.epoch.next()));
            return Err(VerifyError::EpochOver { found, current });
        }
        // Section 6: a quorum of the governors, and at least two, approved the recovery.
        recovery.verify(&recovered)?;
        let jumped = self.verify_jumped(&recovery.jumped, config)?;
        recovery.jumped.verify_revisions(&config.genesis, &recovery.committee)?;
        let revisions = recovery.jumped.revisions().into();
        let recovery =
            Recovery { jumped: Jumped::omitted(recovery.jumped.digest()), ..recovery.clone() };
        self.pending = Some(PendingRecovery { recovery, due_ms: None, jumped, revisions });
        Ok(true)
    }

    /// Drops the pending recovery unless the governors in the ring of `genesis` have approved it (rule
    /// 5.13).
    pub fn drop_unapproved_recovery(&mut self, genesis: &Genesis) {
        self.pending.take_if(|it| it.recovery.verify_order(genesis).is_err());
    }

    /// Verifies the runs of a recovery (rule 6.3), and returns what is new in them.
    fn verify_jumped(
        &self,
        jumped: &Jumped,
        config: &HostConfig,
    ) -> Result<Vec<JumpedEpoch>, VerifyError> {
        let known = BTreeMap::from_iter(
            self.known_committees(config).map(|(epoch, it)| ((epoch, it.digest()), it)),
        );
        let mut passed = jumped.verify(&config.genesis, |epoch, digest| {
            known.get(&(epoch, digest)).copied().cloned()
        })?;
        let digest = |change: &CommitteeChange| change.proposal.digest(config.genesis.network);
        let mut kept = BTreeSet::from_iter(self.known_changes(config).map(digest));
        passed.retain(|it| match &it.change {
            Some(change) => kept.insert(digest(change)),
            None => !known.contains_key(&(it.epoch, it.committee.digest())),
        });
        Ok(passed)
    }

    /// Judges a recovery whose detail this program cannot decode (rule 6.1). It never takes effect.
    pub fn refuse(
        &self,
        recovery: &UndecodedRecovery,
        genesis: &Genesis,
    ) -> Result<bool, VerifyError> {
        if recovery.signed.order.era <= self.era() {
            Ok(false)
        } else {
            Err(recovery.refusal(genesis))
        }
    }
}
