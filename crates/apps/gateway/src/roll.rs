//! The roll call: how far each validator says that it has signed.
//! That is its own word, so a liar can look healthy.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_net::{
    Channel, Dialer, ValidatorEntry,
    pb::{self, validator_client::ValidatorClient},
};
use tidewater_protocol::{Header, Height, LedgerId};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(1);
/// More than two committees' worth, which rotations would otherwise add to for ever.
const CHANNELS: usize = 1024;

pub struct Roll {
    dialer: Dialer,
    channels: Mutex<BTreeMap<([u8; 32], String), Channel>>,
}

/// What one validator said.
pub struct Answer(pb::ValidatorStatus);

impl Answer {
    pub fn signed(&self, source: LedgerId) -> Height {
        Height(self.0.sources.get(source.index()).map_or(0, |it| it.signed))
    }

    /// When it voted for the block that it was asked about.
    pub fn voted_ms(&self) -> Option<u64> {
        self.0.voted_ms
    }
}

impl Roll {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, channels: Mutex::default() }
    }

    /// By seat; none for a member that is silent, or has retired.
    pub async fn call(
        &self,
        validators: &[ValidatorEntry],
        about: Option<&Header>,
    ) -> Vec<Option<Answer>> {
        let block = about.map(|it| pb::SignRequest {
            source: it.ledger.0.into(),
            height: it.height.0,
            bls: false,
        });
        let request = pb::ValidatorStatusRequest { block };
        join_all(validators.iter().map(|member| self.ask(member, request))).await
    }

    async fn ask(
        &self,
        member: &ValidatorEntry,
        request: pb::ValidatorStatusRequest,
    ) -> Option<Answer> {
        let mut stub = ValidatorClient::new(self.channel(member));
        let status = timeout(PATIENCE, stub.status(request)).await;
        Some(Answer(status.ok()?.ok()?.into_inner())).filter(|answer| !answer.0.retired)
    }

    /// The shared connection to `member`.
    pub fn channel(&self, member: &ValidatorEntry) -> Channel {
        let mut channels = self.channels.lock();
        if channels.len() == CHANNELS {
            channels.clear();
        }
        let channel = channels.entry((member.member.identity.0, member.address.clone()));
        let dial = || self.dialer.channel(&member.contact());
        channel.or_insert_with(dial).clone()
    }
}
