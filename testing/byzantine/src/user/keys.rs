//! `keys`: submits the largest committee that may be decoded. Each of its BLS keys costs a subgroup check.

use std::sync::LazyLock;

use futures::stream;
use tidewater_connector::pb;
use tidewater_protocol::{
    Bytes, Digest, Encode, Epoch, MAX_MEMBERS, SigningKey, ValidatorInfo, VerifyingKey, VoteKey,
};
use tokio::task::JoinSet;

use super::HostileUser;

/// The tag of `Submission::CommitteeChange`.
const COMMITTEE_CHANGE: u8 = 4;

pub(super) static SUBMISSION: LazyLock<Bytes> = LazyLock::new(submission);

/// A change of committee that ends after its members, so that it fails only when all are decoded.
fn submission() -> Bytes {
    let identity = SigningKey::from_seed([0; 32]).verifying_key();
    let first = ValidatorInfo::new(&VoteKey::from_seed([0; 32]), identity);
    let member = |_| ValidatorInfo {
        key: VoteKey::from_seed(rand::random()).public_key(),
        batch_key: VerifyingKey(rand::random()),
        ..first.clone()
    };
    let members = Vec::from_iter((0..MAX_MEMBERS).map(member));
    (COMMITTEE_CHANGE, Epoch(0), Digest::default(), members).to_bytes()
}

pub async fn attack(user: &HostileUser) {
    let request = pb::SubmitRequest { submission: SUBMISSION.clone(), ..Default::default() };
    let mut unanswered = JoinSet::new();
    user.repeat(|_| {
        // Each has a new connection, which has not been penalized yet.
        let (client, request) = (user.connect(), request.clone());
        unanswered.spawn(async move {
            client.relay().submit(stream::iter([request])).await?.into_inner().message().await
        });
        user.counters.sent(1);
        while unanswered.try_join_next().is_some() {
            user.counters.refused(1);
        }
    })
    .await;
}
