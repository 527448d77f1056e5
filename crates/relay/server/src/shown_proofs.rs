//! The newest signed header and the newest certificate that anybody has shown to a starting ledger.
//! They prove a loss even after whoever showed them has fallen silent, so they are kept in a file
//! until the ledger has started.

use std::path::{Path, PathBuf};

use tidewater_net::{checksummed_file, durable_file};
use tidewater_protocol::LossProof;

use crate::ledger::LiveState;
use crate::restore_check::{Finality, Polls};
use crate::witness::verify;

const VERSION: u16 = 1;

#[derive(Default)]
pub(crate) struct ShownProofs {
    header: Option<Finality>,
    certificate: Option<Finality>,
    file: Option<PathBuf>,
    /// What the file holds.
    saved: Vec<LossProof>,
}

impl ShownProofs {
    /// Reads what an earlier run was shown. Like any other proof, it counts only if it verifies.
    pub fn load(ledger: &impl LiveState, file: Option<&Path>) -> Self {
        let Some(file) = file else { return Self::default() };
        let saved: Option<Vec<LossProof>> = checksummed_file::read(file, VERSION)
            .inspect_err(|error| tracing::warn!(%error, "cannot read {}", file.display()))
            .unwrap_or_default();
        let saved = saved.unwrap_or_default();
        let mut shown = Self { file: Some(file.into()), saved: saved.clone(), ..Self::default() };
        saved.into_iter().filter_map(|it| verify(ledger, it)).for_each(|it| shown.see(it));
        shown
    }

    fn see(&mut self, proof: Finality) {
        let position = |it: &Finality| (it.id().era, it.id().height);
        let newest = match proof {
            Finality::Header(_) => &mut self.header,
            Finality::Certificate(_) => &mut self.certificate,
        };
        if newest.as_ref().map(position) < Some(position(&proof)) {
            *newest = Some(proof);
        }
    }

    fn proofs(&self) -> impl Iterator<Item = &Finality> {
        self.header.iter().chain(&self.certificate)
    }

    /// Remembers the newest proofs in `polls`, and adds those that were shown before.
    pub fn merge(&mut self, polls: &mut Polls) {
        let headers =
            polls.own.reports.iter().filter_map(|it| it.finality.clone().map(Finality::Header));
        headers.chain(polls.witnesses.proofs.iter().cloned()).for_each(|it| self.see(it));
        polls.witnesses.proofs.extend(self.proofs().cloned());
    }

    /// Forgets the certificate. A committee that has left may have forged it.
    pub fn forget_certificate(&mut self) {
        self.certificate = None;
    }

    /// Returns the blocking call that brings the file up to date, unless it is. A ledger that has
    /// started needs no file. The proofs in memory still bar this run if the call fails.
    pub fn save(&mut self, is_starting: bool) -> Option<impl FnOnce() + Send + use<>> {
        let proofs = Vec::from_iter(self.proofs().filter(|_| is_starting).map(Finality::proof));
        let file = self.file.clone().filter(|_| proofs != self.saved)?;
        self.saved.clone_from(&proofs);
        Some(move || {
            let saved = match proofs.is_empty() {
                true => std::fs::remove_file(&file),
                false => durable_file::create(&file, &checksummed_file::encode(VERSION, &proofs)),
            };
            if let Err(error) = saved {
                tracing::warn!(%error, "cannot update {}", file.display());
            }
        })
    }
}
