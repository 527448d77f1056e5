//! Permits that anybody may take, with one more in reserve for each listed key, so that neither the
//! public nor another key can leave a key with none.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_protocol::VerifyingKey;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(super) struct Permits {
    shared: Arc<Semaphore>,
    reserved: Mutex<HashMap<VerifyingKey, Arc<Semaphore>>>,
}

/// A permit, which is released on drop.
pub(super) struct Permit {
    pub is_reserved: bool,
    _held: OwnedSemaphorePermit,
}

impl Permits {
    pub fn new(shared: usize) -> Arc<Self> {
        Arc::new(Self { shared: Semaphore::new(shared).into(), reserved: Mutex::default() })
    }

    /// Takes a shared permit, or else the reserve of the caller's `listed` key.
    pub fn try_take(&self, listed: Option<VerifyingKey>) -> Option<Permit> {
        if let Ok(held) = self.shared.clone().try_acquire_owned() {
            return Some(Permit { is_reserved: false, _held: held });
        }
        let own = self.reserved.lock().entry(listed?).or_insert(Semaphore::new(1).into()).clone();
        Some(Permit { is_reserved: true, _held: own.try_acquire_owned().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_listed_key_has_one_permit_that_nobody_else_can_take() {
        let (permits, key) = (Permits::new(1), |byte| Some(VerifyingKey([byte; 32])));
        let taken = [None, None, key(1), key(1), key(2)].map(|it| permits.try_take(it));
        assert_eq!(taken.map(|it| it.is_some()), [true, false, true, false, true]);
    }
}
