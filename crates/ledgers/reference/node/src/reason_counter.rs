//! A Prometheus counter whose `reason` label is the name of an enum variant.

use std::fmt::Debug;

use tidewater_net::{Counter, Labelled};

/// A count for each variant of an enum, under the variant's name.
#[derive(Clone, Default)]
pub struct ReasonCounter(pub Labelled<Counter>);

impl ReasonCounter {
    pub fn count(&self, reason: &impl Debug) {
        let name = format!("{reason:?}").chars().take_while(char::is_ascii_alphanumeric).collect();
        self.0.get_or_create(&vec![("reason", name)]).inc();
    }
}
