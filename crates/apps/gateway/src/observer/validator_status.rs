//! Polls the validators for the heights that they have signed. The replies are unverified, so a
//! Byzantine validator can look healthy.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewater_connector::pb::{self, validator_client::ValidatorClient};
use tidewater_net::{Channel, Dialer, ValidatorEntry};
use tidewater_protocol::{Header, Height, LedgerId};
use tokio::time::timeout;

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The most connections that are kept. Without a bound, every change of committee would add some.
const CHANNELS: usize = 1024;

pub struct ValidatorPoller {
    dialer: Dialer,
    channels: Mutex<BTreeMap<([u8; 32], String), Channel>>,
}

/// One validator's reply.
pub struct ValidatorReply(pb::ValidatorStatus);

impl ValidatorReply {
    pub fn signed(&self, source: LedgerId) -> Height {
        Height(self.0.sources.get(source.index()).map_or(0, |it| it.signed))
    }

    /// When the validator voted for the block that the request named.
    pub fn voted_ms(&self) -> Option<u64> {
        self.0.voted_ms
    }
}

impl ValidatorPoller {
    pub fn new(dialer: Dialer) -> Self {
        Self { dialer, channels: Mutex::default() }
    }

    /// Polls `validators`, and returns their replies in order, with `None` for one that is silent
    /// or has retired.
    pub async fn call(
        &self,
        validators: &[ValidatorEntry],
        about: Option<&Header>,
    ) -> Vec<Option<ValidatorReply>> {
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
    ) -> Option<ValidatorReply> {
        let mut stub = ValidatorClient::new(self.channel(member));
        let status = timeout(REPLY_TIMEOUT, stub.status(request)).await;
        Some(ValidatorReply(status.ok()?.ok()?.into_inner())).filter(|answer| !answer.0.retired)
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
