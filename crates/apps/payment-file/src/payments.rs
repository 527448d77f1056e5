//! The payments of a file, and the rules and limits that every format shares.

use std::collections::HashMap;

use tidewater_ledger_state::{Payload, SendRequest};
use tidewater_protocol::{AccountAddress, AssetId, Decimal, LedgerId, Register};

use crate::amounts::shortest;

/// The largest file.
pub const MAX_FILE_BYTES: usize = 128 << 20;
/// The most payments in a file.
pub const MAX_PAYMENTS: usize = 200_000;
/// The longest id.
pub const MAX_ID_BYTES: usize = 128;
/// The longest reference.
pub const MAX_REFERENCE_BYTES: usize = 1024;

/// Why a file is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}")]
pub struct Invalid {
    /// The line, counted from 1.
    pub line: usize,
    /// What is wrong there.
    pub cause: String,
}

impl Invalid {
    pub(crate) fn at(line: usize, cause: impl ToString) -> Self {
        // A cause quotes the file, whose cells may be of any length.
        Self { line, cause: cause.to_string().chars().take(400).collect() }
    }
}

/// An account on another ledger.
pub type Recipient = (LedgerId, AccountAddress);

/// What a reader must know of the account that pays.
#[derive(Clone, Copy)]
pub struct Payer<'a> {
    /// The network's ledgers and assets.
    pub register: &'a Register,
    /// The account's ledger.
    pub ledger: LedgerId,
    /// Parses `LEDGER/ADDRESS`, by the rules of that ledger's kind.
    pub parse_account: &'a dyn Fn(&str) -> Result<Recipient, String>,
}

impl Payer<'_> {
    /// Parses an asset's name, and an amount that has only digits and a point.
    pub(crate) fn parse_money(&self, asset: &str, amount: &str) -> Result<(AssetId, u128), String> {
        // A number is more likely the rest of an amount than an asset's number.
        if !is_name(asset) {
            return Err(format!("write the asset's name in place of {asset:?}"));
        }
        if !amount.bytes().all(|it| it.is_ascii_digit() || it == b'.') {
            return Err(format!("the amount {amount:?} may have only digits and a point"));
        }
        self.register.parse_payment(asset, amount).map_err(|it| it.to_string())
    }
}

/// Whether `text` begins like a name, and not like a number.
pub(crate) fn is_name(text: &str) -> bool {
    text.starts_with(|it: char| it.is_ascii_alphabetic())
}

/// One transfer of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The line on which it begins.
    pub line: usize,
    /// Its idempotency key.
    pub id: String,
    /// Whom it pays.
    pub to: Recipient,
    /// The asset.
    pub asset: AssetId,
    /// The amount, in minor units.
    pub amount: u128,
    /// The text for the recipient.
    pub reference: String,
}

impl Payment {
    /// The payment as a transaction holds it.
    pub fn request(&self) -> SendRequest {
        let Self { to: (destination, to), asset, amount, .. } = *self;
        let payload = Payload::Transfer { asset, amount, reference: self.reference.clone().into() };
        SendRequest { destination, to, expires_ms: None, payload }
    }
}

/// The payments that have been read so far. No two have one id.
#[derive(Default)]
pub(crate) struct Payments {
    pub list: Vec<Payment>,
    lines: HashMap<String, usize>,
}

impl Payments {
    pub fn add(&mut self, payment: Payment, payer: Payer) -> Result<(), String> {
        let Payment { id, reference, .. } = &payment;
        if self.list.len() == MAX_PAYMENTS {
            return Err(format!("a file may have at most {MAX_PAYMENTS} payments"));
        }
        if id.is_empty() || id.len() > MAX_ID_BYTES || id.contains(char::is_control) {
            return Err(format!("an id must be one line of 1 to {MAX_ID_BYTES} bytes"));
        }
        if reference.len() > MAX_REFERENCE_BYTES {
            return Err(format!("a reference may have at most {MAX_REFERENCE_BYTES} bytes"));
        }
        if payment.to.0 == payer.ledger {
            let name = payer.register.ledger_name(payer.ledger);
            return Err(format!("payments go between ledgers, and {name} is the payer's own"));
        }
        if let Some(line) = self.lines.insert(id.clone(), payment.line) {
            return Err(format!("line {line} has the id {id:?} too"));
        }
        self.list.push(payment);
        Ok(())
    }
}

/// A file's text, without a byte order mark, and with `\n` at the end of each line.
pub fn decode(bytes: &[u8]) -> Result<String, Invalid> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(Invalid::at(
            1,
            format!("a file may have at most {} MiB", MAX_FILE_BYTES >> 20),
        ));
    }
    // UTF-16 without a byte order mark is valid UTF-8, with zero bytes.
    let valid = bytes.utf8_chunks().next().map_or("", |it| it.valid());
    let valid = valid.split('\0').next().unwrap_or_default();
    let text = valid.trim_start_matches('\u{feff}').replace("\r\n", "\n").replace('\r', "\n");
    if valid.len() < bytes.len() {
        let cause = "this is not UTF-8 text. It may be UTF-16, Windows-1252 or a workbook: \
                     save the file as UTF-8, which a spreadsheet calls \"CSV UTF-8\"";
        return Err(Invalid::at(text.matches('\n').count() + 1, cause));
    }
    Ok(text)
}

/// Fails unless the amounts add up to `stated`, whatever their assets.
pub fn check_sum(payments: &[Payment], stated: &str, register: &Register) -> Result<(), String> {
    let amounts = || payments.iter().map(|it| register.decimal(it.asset, it.amount));
    let decimals = amounts().map(|it| it.decimals).max().unwrap_or_default();
    let minor = amounts().try_fold(0u128, |sum, it| {
        let scale = 10u128.checked_pow((decimals - it.decimals).into())?;
        sum.checked_add(it.minor.checked_mul(scale)?)
    });
    let minor = minor.ok_or("the amounts are too large to be added up")?;
    let (sum, count) = (Decimal { is_negative: false, minor, decimals }, payments.len());
    if shortest(&sum.to_string()) != shortest(stated) {
        return Err(format!(
            "the control sum is {stated:?}, but the {count} amounts add up to {sum}"
        ));
    }
    Ok(())
}
