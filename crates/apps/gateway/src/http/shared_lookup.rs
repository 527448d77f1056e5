//! Lets the requests that wait for the same thing share a lookup's result.

use parking_lot::Mutex;
use tokio::time::Instant;

/// A successful lookup's result, with the time at which that lookup began.
pub struct SharedLookup<T>(Mutex<Option<(Instant, T)>>);

impl<T: Clone> SharedLookup<T> {
    pub fn empty() -> Self {
        Self(Mutex::new(None))
    }

    /// The result of a lookup that began after the request `arrived`, and so is as fresh as its own.
    /// If there is none, this runs `lookup`.
    pub async fn get<E>(
        &self,
        arrived: Instant,
        lookup: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        if let Some((began, found)) = &*self.0.lock()
            && *began > arrived
        {
            return Ok(found.clone());
        }
        let began = Instant::now();
        let found = lookup.await?;
        *self.0.lock() = Some((began, found.clone()));
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use std::{future::ready, time::Duration};

    use super::*;

    #[tokio::test]
    async fn a_request_takes_only_a_success_whose_lookup_began_after_its_arrival() {
        let (shared, early) = (SharedLookup::empty(), Instant::now() - Duration::from_millis(1));
        assert_eq!(shared.get(early, ready(Err(()))).await, Err(()));
        assert_eq!(shared.get(early, ready(Ok::<_, ()>(1))).await, Ok(1));
        assert_eq!(shared.get(early, ready(Err(()))).await, Ok(1));
        assert_eq!(shared.get(Instant::now(), ready(Ok::<_, ()>(2))).await, Ok(2));
    }
}
