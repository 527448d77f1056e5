//! Names and amounts as people write them: `frankfurt`, `london/frankfurt/17` and `12.50 EUR`.
//!
//! Signed bytes hold only numbers and minor units. This module is the one place that converts
//! between those and text. A number is valid wherever a name is, and an id that the register lacks
//! is shown as its number. No amount is ever rounded.

use alloc::collections::BTreeMap;
use alloc::format;
use alloc::string::{String, ToString};
use core::fmt;

use crate::{
    AccountAddress, AddressTooLong, AssetId, Lane, LedgerId, MAX_AMOUNT, MessageName, Register,
};

/// Why text is not a name, an address or an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum TextError {
    #[error("there is no ledger {found}: this network has {known}")]
    UnknownLedger { found: String, known: String },
    #[error("there is no asset {found}: this network has {known}")]
    UnknownAsset { found: String, known: String },
    #[error("there is no lane from ledger {0} to itself")]
    NoLane(String),
    #[error("{0}")]
    Form(&'static str),
    #[error(transparent)]
    Address(#[from] AddressTooLong),
    #[error("{found} is finer than {asset} allows: it has {decimals} decimals")]
    Dust { found: String, asset: String, decimals: u8 },
    #[error("the amount is too large: the limit is {limit}")]
    TooLarge { limit: String },
    #[error("the amount of a transfer must be more than zero")]
    Zero,
}

/// An exact decimal number: a count of minor units, and where its decimal point is.
///
/// It is shown as `1234.50`, or as `1,234.50` with the `#` flag. In JSON it is a string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decimal {
    /// Whether the number is below zero.
    pub is_negative: bool,
    /// The absolute value, in minor units.
    pub minor: u128,
    /// The number of digits after the decimal point.
    pub decimals: u8,
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = usize::from(self.decimals);
        let mut text = format!("{:0width$}", self.minor, width = decimals + 1);
        let point = text.len() - decimals;
        if decimals > 0 {
            text.insert(point, '.');
        }
        if f.alternate() {
            (1..point.saturating_sub(2)).rev().step_by(3).for_each(|at| text.insert(at, ','));
        }
        write!(f, "{}{text}", if self.is_negative { "-" } else { "" })
    }
}

#[cfg(feature = "serde")]
impl serde::Serialize for Decimal {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Formatting.
impl Register {
    /// A ledger's name, such as `london`.
    pub fn ledger_name(&self, ledger: LedgerId) -> String {
        self.ledger(ledger).map_or_else(|| ledger.to_string(), |info| info.name.clone())
    }

    /// A lane's name, such as `london/frankfurt`.
    pub fn lane_name(&self, lane: Lane) -> String {
        format!("{}/{}", self.ledger_name(lane.source), self.ledger_name(lane.destination))
    }

    /// A message's id with names, such as `london/frankfurt/17`, or `london/frankfurt/17@1` after a restore.
    pub fn message_name(&self, name: impl Into<MessageName>) -> String {
        let name = name.into();
        name.to_string().replacen(&name.id.lane.to_string(), &self.lane_name(name.id.lane), 1)
    }

    /// An asset's name, such as `EUR`.
    pub fn asset_name(&self, asset: AssetId) -> String {
        self.asset(asset).map_or_else(|| asset.to_string(), |info| info.name.clone())
    }

    /// An amount of `minor` units as a decimal number. `None` for an unknown asset, whose minor units
    /// a reader would take for whole ones.
    pub fn decimal(&self, asset: AssetId, minor: u128) -> Option<Decimal> {
        Some(Decimal { is_negative: false, minor, decimals: self.asset(asset)?.decimals })
    }

    /// Like [`decimal`](Self::decimal), for an amount that may be negative.
    pub fn signed_decimal(&self, asset: AssetId, minor: i128) -> Option<Decimal> {
        Some(Decimal { is_negative: minor < 0, ..self.decimal(asset, minor.unsigned_abs())? })
    }

    /// Balances that are indexed by asset, as decimal numbers by the asset's name. `None` if any amount
    /// of an unknown asset is held.
    pub fn balances(&self, minor: &[u128]) -> Option<BTreeMap<String, Decimal>> {
        let pairs = (0..).map(AssetId).zip(minor.iter().copied());
        let listed = pairs.filter(|(asset, minor)| *minor > 0 || self.asset(*asset).is_some());
        listed.map(|(it, minor)| Some((self.asset_name(it), self.decimal(it, minor)?))).collect()
    }

    /// An amount with its asset, such as `1,234.50 EUR`.
    pub fn money(&self, asset: AssetId, minor: u128) -> String {
        match self.decimal(asset, minor) {
            Some(decimal) => format!("{decimal:#} {}", self.asset_name(asset)),
            None => format!("{minor} minor units of the unknown asset {asset}"),
        }
    }
}

/// Parsing.
impl Register {
    /// Parses a ledger's name or number.
    pub fn parse_ledger(&self, text: &str) -> Result<LedgerId, TextError> {
        self.find_ledger(text).ok_or_else(|| TextError::UnknownLedger {
            found: text.escape_debug().to_string(),
            known: first_names(self.ledgers().iter().map(|info| &*info.name)),
        })
    }

    /// Parses an asset's name or number.
    pub fn parse_asset(&self, text: &str) -> Result<AssetId, TextError> {
        self.find_asset(text).ok_or_else(|| TextError::UnknownAsset {
            found: text.escape_debug().to_string(),
            known: first_names(self.assets().iter().map(|info| &*info.name)),
        })
    }

    /// Parses `SOURCE/DESTINATION`. The two may be the same ledger.
    pub fn parse_lane(&self, text: &str) -> Result<Lane, TextError> {
        const FORM: &str = "a lane is written SOURCE/DESTINATION, like london/frankfurt";
        let (source, destination) = text.split_once('/').ok_or(TextError::Form(FORM))?;
        Ok(Lane {
            source: self.parse_ledger(source)?,
            destination: self.parse_ledger(destination)?,
        })
    }

    /// Parses `SOURCE/DESTINATION/SEQUENCE`, which may end in `@ERA`.
    pub fn parse_message(&self, text: &str) -> Result<MessageName, TextError> {
        const FORM: &str = "a message is written SOURCE/DESTINATION/SEQUENCE, like london/frankfurt/17, \
                            and ends in @ERA after a restore";
        let parts = text.rsplit_once('/').filter(|(lane, _)| lane.contains('/'));
        let (lane, rest) = parts.ok_or(TextError::Form(FORM))?;
        let lane = self.parse_lane(lane)?;
        let name = MessageName::on(lane, rest).ok_or(TextError::Form(FORM))?;
        if lane.source == lane.destination {
            return Err(TextError::NoLane(self.ledger_name(lane.source)));
        }
        Ok(name)
    }

    /// Parses `LEDGER/ADDRESS`. The address may itself contain slashes.
    pub fn parse_account(&self, text: &str) -> Result<(LedgerId, AccountAddress), TextError> {
        const FORM: &str = "an account is written LEDGER/ADDRESS, like london/17";
        let parts = text.split_once('/').filter(|(_, address)| !address.is_empty());
        let (ledger, address) = parts.ok_or(TextError::Form(FORM))?;
        Ok((self.parse_ledger(ledger)?, address.parse()?))
    }

    /// Parses a decimal amount of `asset`, such as `12.50`, into at most [`MAX_AMOUNT`] minor units.
    ///
    /// Countries disagree on which of the point and the comma separates thousands. So even zeros
    /// beyond the asset's decimals are refused, and a comma or the asset's name is accepted only in
    /// an amount that is written exactly as [`money`](Self::money) shows it.
    pub fn parse_amount(&self, asset: AssetId, text: &str) -> Result<u128, TextError> {
        let number = text.split_once(' ').map_or(text, |(number, _)| number);
        let is_as_shown = |minor| {
            self.decimal(asset, minor).is_some_and(|it| text == format!("{it:#}"))
                || text == self.money(asset, minor)
        };
        match self.parse_plain_amount(asset, &number.replace(',', "")) {
            Ok(minor) if is_as_shown(minor) => Ok(minor),
            _ => self.parse_plain_amount(asset, text),
        }
    }

    fn parse_plain_amount(&self, asset: AssetId, text: &str) -> Result<u128, TextError> {
        const FORM: &str = "an amount is written with digits and at most one point, like 12.50";
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
        if !text.splitn(2, '.').all(is_digits) {
            return Err(TextError::Form(FORM));
        }
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let decimals = self.asset(asset).map_or(0, |info| info.decimals);
        if fraction.len() > decimals.into() {
            let (found, asset) = (text.into(), self.asset_name(asset));
            return Err(TextError::Dust { found, asset, decimals });
        }
        let minor = format!("{whole}{fraction:0<width$}", width = decimals.into()).parse().ok();
        let too_large = || TextError::TooLarge { limit: self.money(asset, MAX_AMOUNT) };
        minor.filter(|minor| *minor <= MAX_AMOUNT).ok_or_else(too_large)
    }

    /// Parses the asset and the amount of a transfer, which must not be zero.
    pub fn parse_payment(&self, asset: &str, amount: &str) -> Result<(AssetId, u128), TextError> {
        let asset = self.parse_asset(asset)?;
        match self.parse_amount(asset, amount)? {
            0 => Err(TextError::Zero),
            minor => Ok((asset, minor)),
        }
    }
}

/// The first few of `names`, for an error message.
fn first_names<'a>(names: impl ExactSizeIterator<Item = &'a str>) -> String {
    const SHOWN: usize = 12;
    let more = (names.len() > SHOWN).then_some("...");
    alloc::vec::Vec::from_iter(names.take(SHOWN).chain(more)).join(", ")
}
