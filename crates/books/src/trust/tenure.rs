//! Which committee answers for this ledger, and every one that ever did. A block ends at most one
//! epoch. Each ending is kept for ever with what proves it, since that cannot be made again.

use tidewater_proof::{
    Authority, Certificate, Committee, Conviction, Epoch, Finality, Genesis, Handover, Header,
    Recovery, Refusal, Signature, Succession, canonical,
};

use crate::Verifier;

/// The governors' approvals of a recovery.
type Decree = Vec<(u16, Signature)>;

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
    decree: Option<Decree>,
}

canonical!(struct Ending { header, next, finality, certificate, decree });

impl Ending {
    /// Whether the governors ended the epoch.
    pub fn is_decreed(&self) -> bool {
        self.decree.is_some()
    }

    /// Whether the outgoing committee's certificate is still missing. A recovery needs none.
    pub fn awaits_certificate(&self) -> bool {
        self.decree.is_none() && self.certificate.is_none()
    }

    /// The handover for others to follow or adopt, once it is complete.
    pub fn handover(&self) -> Option<Handover> {
        let how = match self.decree.clone() {
            Some(approvals) => Authority::Decreed { finality: self.finality.clone()?, approvals },
            None => Authority::Certified(self.certificate.clone()?),
        };
        Some(Handover { how, next: self.next.clone() })
    }
}

#[derive(Clone, Default)]
pub(super) struct Tenure {
    /// By epoch.
    pub endings: Vec<Ending>,
    /// How many of the ordering ledger's handovers have been considered.
    considered: u64,
    /// What the block in hand has decided.
    chosen: Option<(Committee, Option<Decree>)>,
    /// Whether evidence has frozen this ledger's outbound lanes since its last decree.
    pub is_disgraced: bool,
}

canonical!(struct Tenure { endings, considered, chosen, is_disgraced });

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

    pub fn succeed(&mut self, succession: &Succession, genesis: &Genesis) -> Result<(), Refusal> {
        self.check_can_end(succession.epoch)?;
        succession.verify(genesis.network, self.committee(self.epoch(), genesis))?;
        self.chosen = Some((succession.next.clone(), None));
        Ok(())
    }

    pub fn recover(&mut self, recovery: &Recovery, genesis: &Genesis) -> Result<(), Refusal> {
        self.check_can_end(recovery.epoch)?;
        recovery.verify(genesis)?;
        self.chosen = Some((recovery.next.clone(), Some(recovery.approvals.clone())));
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

    /// Whether some of the ordering ledger's handovers have yet to be considered.
    pub fn lags(&self, ordered: &[Handover]) -> bool {
        (self.considered as usize) < ordered.len()
    }

    /// Ends the epoch at `header` if the block chose to, or else if the ordering ledger has.
    /// Only the sitting committee's own certificate can unseat it: were it otherwise, a committee
    /// that governors have thrown out could come back by way of the ordering ledger.
    pub fn close(&mut self, header: &mut Header, ordered: &[Handover], genesis: &Genesis) {
        let sitting = self.committee(self.epoch(), genesis).digest();
        while self.chosen.is_none() && self.lags(ordered) {
            let handover = &ordered[self.considered as usize];
            self.considered += 1;
            if handover.certificate().is_some_and(|by| by.checkpoint.committee == sitting) {
                self.chosen = Some((handover.next.clone(), None));
            }
        }
        header.next = self.chosen.as_ref().map(|(next, _)| next.digest());
    }

    /// Begins the next epoch, if [`close`](Self::close) made `header` a handover.
    pub fn record(&mut self, header: &Header) {
        if let Some((next, decree)) = self.chosen.take() {
            self.is_disgraced &= decree.is_none();
            let header = header.clone();
            self.endings.push(Ending { header, next, finality: None, certificate: None, decree });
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
