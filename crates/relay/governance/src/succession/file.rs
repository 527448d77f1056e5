//! The file of a succession. Amounts are in minor units, and assets and ledgers have their names.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_protocol::{AccountAddress, Height, NetworkId, Sequence, VerifyingKey};

/// The opening balances of a successor, and how they follow from the ended ledger's copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    /// The version of this format.
    pub version: u32,
    /// The ended ledger's network.
    pub network: NetworkId,
    /// The ledger that has ended.
    pub ended: String,
    /// The one name under which its successor may join.
    pub successor: String,
    /// The height of the copy.
    pub height: Height,
    /// Each asset's totals. A peer's [extract](Self::extract) has only their decimals.
    pub totals: BTreeMap<String, Total>,
    /// What each pair of lanes has changed since the copy.
    pub lanes: Vec<LaneStatement>,
    /// The lines of the suspense account.
    pub suspense: Vec<SuspenseLine>,
    /// The sends of the copy that had no number. Their senders have their value back.
    pub returned: Vec<Unsent>,
    /// The returned sends that a database's books had refused. Its owner may have assigned their value by
    /// hand, so nobody is credited for them.
    pub refused_returns: Vec<RefusedReturn>,
    /// The payments that a peer has credited, and of which the copy has no outcome. None may be repeated.
    /// There may be more to a peer whose statement [lacks some](LaneStatement::may_lack_sent).
    pub made: Vec<MadePayment>,
    /// The copy's payments of whose fate no record is left. Their senders stay debited.
    pub in_doubt: Vec<MadePayment>,
    /// The balances and sends in assets that the network lacks, which the successor does not get.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<LeftOut>,
    /// The accounts, with their opening balances. A peer's [extract](Self::extract) has none.
    pub accounts: Option<Vec<Account>>,
}

/// One asset's totals on the successor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Total {
    /// The asset's number of decimals.
    pub decimals: u8,
    /// What the ended ledger had issued itself, at genesis or by its owner's deposits.
    pub issued: i128,
    /// What it had gained from all other ledgers, net, by their positions.
    pub gained: i128,
    /// The sum of the accounts' balances.
    pub balances: i128,
    /// The sum of the suspense account. With `balances`, it makes `issued` plus `gained`.
    pub suspense: i128,
}

/// An account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Account {
    /// Its address, which on a reference ledger is its number.
    pub address: AccountAddress,
    /// Its other addresses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub names: Vec<AccountAddress>,
    /// Its key, on a reference ledger.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<VerifyingKey>,
    /// Whether it is a contract, which holds no value. Its successor keeps only its number.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_contract: bool,
    /// The account whose quota it uses, if it was opened after a reference ledger's genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sponsor: Option<u64>,
    /// Its balances, by asset.
    pub balances: BTreeMap<String, i128>,
}

/// Whose records a [`LaneStatement`] rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Witness {
    /// The peer's own.
    Peer,
    /// The peer has ended too, and its copy has stood in.
    PeersCopy,
    /// The peer has ended too, and only its succession's file is left.
    PeersFile,
    /// The peer is gone and was not heard, so only the ended ledger's copy.
    Nobody,
}

/// What the two lanes with one peer have changed since the copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaneStatement {
    /// The peer.
    pub peer: String,
    /// Whose records it rests on.
    pub witness: Witness,
    /// How many messages the peer has sent to the ended ledger.
    pub peer_sent: Sequence,
    /// How many of the ended ledger's messages the peer has applied.
    pub peer_applied: Sequence,
    /// Whether the ended ledger may have made payments to the peer that no entry shows. Missing payments
    /// in the two directions can cancel out, so this may hold although nothing is unexplained.
    pub may_lack_sent: bool,
    /// The same for the peer's payments and refunds to the ended ledger.
    pub may_lack_received: bool,
    /// The positions, by asset.
    pub positions: BTreeMap<String, LanePosition>,
    /// The messages that explain the difference.
    pub entries: Vec<Entry>,
}

/// What the ended ledger had gained from one peer in one asset, net.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LanePosition {
    /// In the copy.
    pub in_copy: i128,
    /// In the end. The peer owes this much, which is settled outside the network.
    pub at_end: i128,
    /// The part of the difference that no entry explains.
    pub unexplained: i128,
}

/// The effect of one transfer, together with its refund, that the copy lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// The transfer's id.
    pub message: String,
    /// What became of it.
    pub kind: EntryKind,
    /// The ended ledger's account that it names.
    pub account: AccountAddress,
    /// Its asset.
    pub asset: String,
    /// The credit, or below 0 the debit.
    pub amount: i128,
    /// If it is the peer's transfer, its sender. The peer's own succession may need that. Earlier releases
    /// left it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<AccountAddress>,
    /// That transfer's reference.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub reference: String,
}

/// What became of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EntryKind {
    /// It was sent after the copy, and the peer credited it. Its sender is debited.
    Sent,
    /// The peer sent it, and has not paid it back. Its recipient is credited.
    Received,
    /// The copy had sent it, and the peer refused it. Its sender is credited.
    Refunded,
    /// The copy had sent it, and the peer never applied it. Its sender is credited.
    Undelivered,
    /// The copy had credited it, and the peer has paid it back too. The suspense account is debited.
    PaidBackAfterCredit,
    /// The copy had refused it, and the peer has not paid it back. The suspense account is credited.
    RefundNotTaken,
}

/// One line of the suspense account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SuspenseLine {
    /// Why it is there.
    pub cause: SuspenseCause,
    /// The account, the message or the ledger that it concerns.
    pub subject: String,
    /// Its asset.
    pub asset: String,
    /// What the suspense account holds for it. Below 0, it is a deficit.
    pub amount: i128,
}

/// Why an amount is in the suspense account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SuspenseCause {
    /// A ledger's position, or the copy's own sum, differs by this much from what the entries explain.
    Unexplained,
    /// The copy lacks this account, whose entries add up to so much.
    UnknownAccount,
    /// This account's balance would be below 0, and opens at 0.
    Overdrawn,
    /// The copy had this account's open claim.
    OpenClaim,
    /// The copy held this for claims that its governors had dismissed.
    DismissedClaims,
    /// See [`EntryKind::PaidBackAfterCredit`].
    PaidBackAfterCredit,
    /// See [`EntryKind::RefundNotTaken`].
    RefundNotTaken,
}

/// A send that was debited, and has no number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unsent {
    /// Its idempotency key.
    pub key: String,
    /// Its sender.
    pub from: AccountAddress,
    /// Its destination.
    pub destination: String,
    /// Its recipient.
    pub to: String,
    /// Its asset, or nothing for a notice.
    pub asset: String,
    /// Its amount.
    pub amount: i128,
    /// Its reference.
    pub reference: String,
    /// Whether an equal payment was made after the copy, or its destination's records have a gap. It may
    /// then have been made.
    pub may_have_been_made: bool,
}

/// A send that never left a database, and whose return its books refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RefusedReturn {
    /// The send's id.
    pub send: u64,
    /// Its sender.
    pub from: AccountAddress,
    /// Its asset.
    pub asset: String,
    /// Its amount.
    pub amount: i128,
}

/// What an account holds in an asset that the network lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LeftOut {
    /// The account.
    pub account: AccountAddress,
    /// The asset's name in the books.
    pub asset: String,
    /// The amount as the books gave it, since nothing says how many decimals it has.
    pub amount: String,
}

/// A payment that has left the ended ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MadePayment {
    /// Its id.
    pub message: String,
    /// Its sender.
    pub from: AccountAddress,
    /// Its destination.
    pub destination: String,
    /// Its recipient.
    pub to: AccountAddress,
    /// Its asset.
    pub asset: String,
    /// Its amount.
    pub amount: i128,
    /// Its reference.
    pub reference: String,
}

impl Succession {
    /// The version that this release writes.
    pub const VERSION: u32 = 1;

    /// The part that `peer` may read: its own lanes. The totals would give away the other peers' positions.
    pub fn extract(&self, peer: &str) -> Self {
        let decimals = |it: &Total| Total { decimals: it.decimals, ..Total::default() };
        Self {
            version: self.version,
            network: self.network,
            ended: self.ended.clone(),
            successor: self.successor.clone(),
            height: self.height,
            totals: self.totals.iter().map(|(asset, it)| (asset.clone(), decimals(it))).collect(),
            lanes: self.lanes.iter().filter(|it| it.peer == peer).cloned().collect(),
            suspense: Vec::new(),
            returned: Vec::new(),
            refused_returns: Vec::new(),
            made: self.made.iter().filter(|it| it.destination == peer).cloned().collect(),
            in_doubt: self.in_doubt.iter().filter(|it| it.destination == peer).cloned().collect(),
            left_out: Vec::new(),
            accounts: None,
        }
    }

    /// Checks that the file's sums are right, so that no edit of one figure goes unnoticed.
    pub fn check(&self) -> Result<()> {
        let version = self.version;
        ensure!(
            version == Self::VERSION,
            "it has version {version}, which this release cannot read"
        );
        let balances = || self.accounts.iter().flatten().flat_map(|it| &it.balances);
        ensure!(balances().all(|it| *it.1 >= 0), "it has a balance below 0");
        let entries = self.lanes.iter().flat_map(|it| &it.entries).map(|it| &it.asset);
        let positions = self.lanes.iter().flat_map(|it| it.positions.keys());
        let lines = self.suspense.iter().map(|it| &it.asset);
        for asset in balances().map(|it| it.0).chain(entries).chain(positions).chain(lines) {
            ensure!(self.totals.contains_key(asset), "it has no total of {asset}");
        }
        for (asset, total) in &self.totals {
            let position =
                |it: &LaneStatement| it.positions.get(asset).copied().unwrap_or_default();
            for lane in &self.lanes {
                let LanePosition { in_copy, at_end, unexplained } = position(lane);
                let entries = lane.entries.iter().filter(|it| it.asset == *asset);
                ensure!(
                    sum(entries.map(|it| it.amount).chain([in_copy, unexplained])) == Some(at_end),
                    "its entries of {asset} with {} do not lead to its position",
                    lane.peer
                );
            }
            let held = sum([total.balances, total.suspense]);
            let lines = self.suspense.iter().filter(|it| it.asset == *asset);
            let are_parts_right = self.accounts.is_none()
                || sum(balances().filter(|it| it.0 == asset).map(|it| *it.1))
                    == Some(total.balances)
                    && sum(lines.map(|it| it.amount)) == Some(total.suspense)
                    && sum(self.lanes.iter().map(|it| position(it).at_end)) == Some(total.gained);
            ensure!(
                are_parts_right && held.is_some() && held == sum([total.issued, total.gained]),
                "its {asset} does not add up"
            );
        }
        Ok(())
    }
}

fn sum(amounts: impl IntoIterator<Item = i128>) -> Option<i128> {
    amounts.into_iter().try_fold(0, i128::checked_add)
}
