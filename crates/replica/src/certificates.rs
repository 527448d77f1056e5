//! Remembers which certificates verified, so that each costs one pairing however often it is met.
//!
//! The key is the certificate's every byte and the committee: the same height with another root,
//! or other signers, is verified afresh. A second asker waits for the first instead of repeating it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidewater_proof::{Certificate, Certified, Committee, Digest, Encode, Refusal};

const REMEMBERED: usize = 2048;

type Key = (Digest, Digest);
type Verdict = Arc<OnceLock<Result<Certified, Refusal>>>;

#[derive(Default)]
pub struct Certificates(Mutex<Recent>);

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
        let verdict = self.0.lock().entry(key);
        verdict.get_or_init(|| certificate.verify(committee)).clone()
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
