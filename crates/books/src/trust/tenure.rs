//! Which committee answers for this ledger, and every one that ever did. A block ends at most one
//! epoch. Each ending is kept for ever with what proves it, since that cannot be made again.

use tidewater_proof::{
    Certificate, Committee, CommitteeChange, Conviction, Epoch, Finality, Genesis, Handover,
    Header, Recovery, Refusal, canonical,
};

use crate::Verifier;

/// Why an epoch ends.
#[derive(Clone, Debug, PartialEq, Eq)]
enum Cause {
    Change(CommitteeChange),
    Recovery(Recovery),
}

canonical!(enum Cause { 0 => Change(change), 1 => Recovery(recovery) });

impl Cause {
    fn next(&self) -> &Committee {
        match self {
            Self::Change(change) => &change.proposal.next,
            Self::Recovery(recovery) => &recovery.next,
        }
    }
}

/// The end of one of this ledger's epochs, and as much of its proof as has come back in blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending {
    /// The epoch's last header.
    pub header: Header,
    /// The committee of the next epoch.
    pub next: Committee,
    /// The header's finality proof, once a replica has submitted it.
    pub finality: Option<Finality>,
    certificate: Option<Certificate>,
    cause: Cause,
}

canonical!(struct Ending { header, next, finality, certificate, cause });

impl Ending {
    /// Whether the governors ended the epoch.
    pub fn is_decreed(&self) -> bool {
        matches!(self.cause, Cause::Recovery(_))
    }

    /// The validators' decision that ended the epoch, unless the governors did.
    pub fn change(&self) -> Option<&CommitteeChange> {
        match &self.cause {
            Cause::Change(change) => Some(change),
            Cause::Recovery(_) => None,
        }
    }

    /// Whether the outgoing committee's certificate is still missing. A recovery needs none.
    pub fn awaits_certificate(&self) -> bool {
        !self.is_decreed() && self.certificate.is_none()
    }

    /// The handover for others to follow or adopt, once it is complete.
    pub fn handover(&self) -> Option<Handover> {
        Some(match &self.cause {
            Cause::Change(_) => Handover::certified(self.certificate.clone()?, self.next.clone()),
            Cause::Recovery(recovery) => {
                Handover::decreed(recovery.clone(), self.finality.clone()?)
            }
        })
    }
}

#[derive(Clone, Default)]
pub(super) struct Tenure {
    /// By epoch.
    pub endings: Vec<Ending>,
    /// What the block in hand has decided.
    chosen: Option<Cause>,
    /// Whether evidence has frozen this ledger's outbound lanes since its last decree.
    pub is_disgraced: bool,
}

canonical!(struct Tenure { endings, chosen, is_disgraced });

impl Tenure {
    pub fn epoch(&self) -> Epoch {
        Epoch(self.endings.len() as u64)
    }

    /// The committee of `epoch`, which has begun.
    pub fn committee<'a>(&'a self, epoch: Epoch, genesis: &'a Genesis) -> &'a Committee {
        self.endings[..epoch.0 as usize].last().map_or(&genesis.committee, |ending| &ending.next)
    }

    pub fn last_decree(&self) -> Option<&Header> {
        self.endings.iter().rfind(|ending| ending.is_decreed()).map(|ending| &ending.header)
    }

    /// Takes note of a conviction about this ledger, and says whether it is the first to freeze.
    pub fn disgrace(&mut self, conviction: &Conviction) -> bool {
        let is_current = conviction.recovered() >= self.last_decree().map(|decree| decree.height);
        conviction.freezes() && is_current && !std::mem::replace(&mut self.is_disgraced, true)
    }

    /// Has the block in hand end the epoch by `change`. Says whether that epoch was still to end.
    pub fn change(&mut self, change: &CommitteeChange, genesis: &Genesis) -> Result<bool, Refusal> {
        match self.check_can_end(change.proposal.epoch) {
            Err(Refusal::EpochOver { .. }) => return Ok(false),
            other => other?,
        }
        change.verify(genesis, self.committee(self.epoch(), genesis))?;
        self.chosen = Some(Cause::Change(change.clone()));
        Ok(true)
    }

    pub fn recover(&mut self, recovery: &Recovery, genesis: &Genesis) -> Result<(), Refusal> {
        self.check_can_end(recovery.epoch)?;
        recovery.verify(genesis)?;
        self.chosen = Some(Cause::Recovery(recovery.clone()));
        Ok(())
    }

    fn check_can_end(&self, found: Epoch) -> Result<(), Refusal> {
        let current = self.epoch();
        if found > current {
            Err(Refusal::EpochAhead { found, current })
        } else if found < current || self.chosen.is_some() {
            Err(Refusal::EpochOver { found, current: current.max(found.next()) })
        } else {
            Ok(())
        }
    }

    /// Ends the epoch at `header` if the block chose to.
    pub fn close(&self, header: &mut Header) {
        header.next = self.chosen.as_ref().map(|cause| cause.next().digest());
    }

    /// Begins the next epoch, if [`close`](Self::close) made `header` a handover.
    pub fn record(&mut self, header: &Header) {
        if let Some(cause) = self.chosen.take() {
            self.is_disgraced &= matches!(cause, Cause::Change(_));
            let (header, next) = (header.clone(), cause.next().clone());
            self.endings.push(Ending { header, next, finality: None, certificate: None, cause });
        }
    }

    /// Keeps the certificate of one of our handovers, and says whether it was missing.
    pub fn keep_certificate(
        &mut self,
        certificate: &Certificate,
        genesis: &Genesis,
        verifier: &mut impl Verifier,
    ) -> Result<bool, Refusal> {
        let epoch = certificate.checkpoint.epoch;
        let ending = self.ending(epoch)?;
        if ending.header.checkpoint() != certificate.checkpoint {
            return Err(Refusal::NotAHandover);
        }
        if !ending.awaits_certificate() {
            return Ok(false);
        }
        verifier.certify(certificate, self.committee(epoch, genesis))?;
        self.ending(epoch)?.certificate = Some(certificate.clone());
        Ok(true)
    }

    /// Keeps the finality proof of one of our handovers, and says whether it was missing.
    pub fn keep_finality(
        &mut self,
        finality: &Finality,
        genesis: &Genesis,
    ) -> Result<bool, Refusal> {
        let ending = self.ending(finality.header.epoch)?;
        if ending.header != finality.header {
            return Err(Refusal::NotAHandover);
        }
        if ending.finality.is_some() {
            return Ok(false);
        }
        finality.verify(genesis)?;
        ending.finality = Some(finality.clone());
        Ok(true)
    }

    fn ending(&mut self, found: Epoch) -> Result<&mut Ending, Refusal> {
        let current = self.epoch();
        self.endings.get_mut(found.0 as usize).ok_or(Refusal::EpochAhead { found, current })
    }
}
