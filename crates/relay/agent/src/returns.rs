//! The returned sends that no step has reported yet. The connector credits each one in the step that
//! reports it, so a step that keeps failing must be able to report fewer.

use std::collections::VecDeque;

use tidewater_connector::api::Returned;
use tidewater_protocol::canonical;

/// Each send's id, reason and detail, oldest first.
#[derive(Clone, Default)]
pub struct Returns(VecDeque<(u64, String, String)>);

canonical!(struct Returns(_));

impl Returns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn extend(&mut self, returned: Vec<Returned>) {
        self.0.extend(returned.into_iter().map(|it| (it.send, it.reason, it.detail)));
    }

    /// Removes the oldest, up to `limit`.
    pub fn take(&mut self, limit: usize) -> Vec<Returned> {
        let oldest = self.0.drain(..limit.min(self.0.len()));
        oldest.map(|(send, reason, detail)| Returned { send, reason, detail }).collect()
    }
}
