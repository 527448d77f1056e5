//! Remembers which certificates verified, so that each costs one pairing however often it is met.
//!
//! The key is the certificate's every byte and the committee: the same height with another root,
//! or other signers, is verified afresh. A second asker waits for the first instead of repeating it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_proof::{Certificate, Certified, Committee, Digest, Encode, Refusal};

use crate::witness::Witness;

const REMEMBERED: usize = 2048;

type Key = (Digest, Digest);
type Verdict = Arc<OnceLock<Result<Certified, Refusal>>>;

#[derive(Default)]
pub struct Certificates {
    recent: Mutex<Recent>,
    /// Sees each certificate that verifies, wherever it was met.
    pub witness: Witness,
}

#[derive(Default)]
struct Recent {
    verdicts: HashMap<Key, Verdict>,
    order: VecDeque<Key>,
}

impl Certificates {
    pub fn verify(
        &self,
        certificate: &Certificate,
        committee: &Committee,
    ) -> Result<Certified, Refusal> {
        let key = (Digest::of(&certificate.to_bytes()), committee.digest());
        let verdict = self.recent.lock().entry(key);
        let verify = || certificate.verify(committee).inspect(|it| self.witness.see(it, committee));
        verdict.get_or_init(verify).clone()
    }
}

impl Recent {
    fn entry(&mut self, key: Key) -> Verdict {
        if !self.verdicts.contains_key(&key) {
            if self.order.len() == REMEMBERED
                && let Some(oldest) = self.order.pop_front()
            {
                self.verdicts.remove(&oldest);
            }
            self.order.push_back(key);
        }
        self.verdicts.entry(key).or_default().clone()
    }
}
