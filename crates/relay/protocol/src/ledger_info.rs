//! A ledger's entry in the register (protocol.md, section 3).

use alloc::borrow::ToOwned;
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use crate::ledger_keys::MAX_KEYS;
use crate::{Decode, DecodeError, Digest, Encode, LedgerId, LedgerKeys, Reader, Rules, canonical};

/// The software that runs a ledger. No rule depends on it, but it gives the usual [`EntryLimits`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(rename_all = "kebab-case")
)]
pub enum LedgerKind {
    /// The reference ledger, which also serves the clients' API.
    #[default]
    Reference,
    /// Any other ledger that serves the connector protocol and signs its own headers.
    Connector,
    /// A chain whose contracts verify certificates. Rules 1 do not have this kind.
    Evm,
}

canonical!(enum LedgerKind { 0 => Reference, 1 => Connector, 2 => Evm });

/// The limits that a ledger's entry sets on the lanes into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "serde",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct EntryLimits {
    /// The most fuel that a call or a reply to this ledger may grant.
    pub max_fuel: u32,
    /// The weight of unconfirmed leaves at which a lane pauses.
    pub max_unconfirmed: u32,
    /// The time of a lane's budget that makes its window. 0 leaves that to each source.
    pub window_ms: u32,
    /// Whether relayers bring this ledger each acknowledgement at once.
    pub prompt_acks: bool,
}

canonical!(struct EntryLimits { max_fuel, max_unconfirmed, window_ms, prompt_acks });

impl LedgerKind {
    /// The limits of an entry that states none. Digests cover them, so they never change.
    pub const fn usual_limits(self) -> EntryLimits {
        let (max_unconfirmed, window_ms, prompt_acks) = match self {
            // That is 128 MiB of leaves, or several seconds of the fastest drain.
            Self::Reference => (1 << 22, 0, false),
            // A connector is far slower, and must store a whole snapshot in one step.
            Self::Connector | Self::Evm => (1 << 19, 12_000, true),
        };
        EntryLimits { max_fuel: 1_000_000, max_unconfirmed, window_ms, prompt_acks }
    }
}

/// A ledger's entry in the register.
#[derive(Clone, Debug, Eq)]
#[cfg_attr(feature = "serde", derive(serde::Serialize, serde::Deserialize))]
pub struct LedgerInfo {
    /// The ledger's name, such as `frankfurt`.
    pub name: String,
    /// The software that runs it.
    pub kind: LedgerKind,
    /// The keys with which it joined. They may have been retired, so no signature or caller is checked
    /// against them: [`Genesis::keys`](crate::Genesis::keys) gives the current ones.
    #[cfg_attr(feature = "serde", serde(flatten))]
    pub first_keys: LedgerKeys,
    /// How far the time of its certificates may be ahead of a block that accepts them.
    pub max_clock_skew_ms: u64,
    /// The longest reference, notice or call input that it accepts in one message, in bytes.
    pub max_payload: u32,
    /// Its other limits, unless they are the usual ones of its kind: see [`limits`](Self::limits).
    #[cfg_attr(
        feature = "serde",
        serde(default, rename = "limits", skip_serializing_if = "Option::is_none")
    )]
    pub own_limits: Option<EntryLimits>,
}

impl PartialEq for LedgerInfo {
    fn eq(&self, other: &Self) -> bool {
        let numbers = |it: &Self| (it.kind, it.max_clock_skew_ms, it.max_payload, it.limits());
        (&self.name, &self.first_keys, numbers(self))
            == (&other.name, &other.first_keys, numbers(other))
    }
}

/// The stable form `Entry`.
impl Encode for LedgerInfo {
    fn encode(&self, out: &mut Vec<u8>) {
        self.encode_without_limits(out);
        self.limits().encode(out);
    }
}

impl Decode for LedgerInfo {
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Self::decode_as(Rules::TWO, reader)
    }
}

impl LedgerInfo {
    /// The greatest `max_payload`. A body with that much data fits in [`MAX_BODY`](crate::MAX_BODY).
    pub const MAX_PAYLOAD: u32 = 1 << 20;
    /// The allowed values of `max_payload` under rules 1.
    pub const PAYLOADS: RangeInclusive<u32> = 64 << 10..=Self::MAX_PAYLOAD;

    /// The name that `up` and `init` give to a ledger whose operator chose none.
    pub fn default_name(ledger: LedgerId) -> String {
        let cities = ["london", "frankfurt", "new-york", "tokyo", "singapore", "zurich"];
        cities.get(ledger.index()).map_or_else(|| format!("ledger-{ledger}"), |&it| it.to_owned())
    }

    /// The digest by which a revision names this entry.
    pub fn digest(&self) -> Digest {
        Digest::tagged("tidewater/entry/1", &self.to_bytes())
    }

    /// The number of its replicas, which no revision changes.
    pub fn replica_count(&self) -> usize {
        self.first_keys.replicas.len()
    }

    /// The limits on the lanes into this ledger.
    pub fn limits(&self) -> EntryLimits {
        self.own_limits.unwrap_or(self.kind.usual_limits())
    }

    /// Whether its keys are sound, and its limits are within the ranges of `rules`.
    pub(crate) fn is_sound(&self, rules: Rules) -> bool {
        let payloads = if rules == Rules::ONE { Self::PAYLOADS } else { 1024..=Self::MAX_PAYLOAD };
        let EntryLimits { max_unconfirmed, window_ms, .. } = self.limits();
        self.first_keys.is_sound()
            && payloads.contains(&self.max_payload)
            && (1 << 16..=1 << 22).contains(&max_unconfirmed)
            && window_ms <= 600_000
    }

    /// Whether the form of rules 1 can hold this entry.
    pub(crate) fn fits_rules_1(&self) -> bool {
        self.kind != LedgerKind::Evm && self.limits() == self.kind.usual_limits()
    }

    /// Appends the form of rules 1, which is that of rules 2 without the [`EntryLimits`].
    pub(crate) fn encode_without_limits(&self, out: &mut Vec<u8>) {
        (&self.name, self.kind, &self.first_keys).encode(out);
        (self.max_clock_skew_ms, self.max_payload).encode(out);
    }

    /// Reads the form of `rules`.
    pub(crate) fn decode_as(rules: Rules, reader: &mut Reader) -> Result<Self, DecodeError> {
        let most_keys = if rules == Rules::ONE { usize::MAX } else { MAX_KEYS };
        let (name, kind): (_, LedgerKind) = reader.read()?;
        let (replicas, governors) = (reader.list(most_keys)?, reader.list(most_keys)?);
        let (governor_quorum, max_clock_skew_ms, max_payload) = reader.read()?;
        let own_limits = match (rules, kind) {
            (Rules::ONE, LedgerKind::Evm) => return Err(DecodeError::Invalid("kind of ledger")),
            (Rules::ONE, _) => None,
            _ => Some(reader.read()?).filter(|it| *it != kind.usual_limits()),
        };
        Ok(Self {
            name,
            kind,
            first_keys: LedgerKeys { replicas, governors, governor_quorum },
            max_clock_skew_ms,
            max_payload,
            own_limits,
        })
    }
}
