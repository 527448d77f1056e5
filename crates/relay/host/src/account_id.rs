//! The number of an account, and the address that such a number has.

use std::{fmt, num::ParseIntError, str::FromStr};

use tidewater_protocol::{AccountAddress, canonical};

/// The number of an account within a ledger that numbers its accounts.
///
/// Messages name accounts only by address. The host uses numbers only for sponsors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AccountId(pub u64);

canonical!(struct AccountId(_));

impl AccountId {
    /// The number as an index.
    pub fn index(self) -> usize {
        self.0 as usize
    }

    /// The account's address: the number in decimal ASCII digits.
    #[inline]
    pub fn address(self) -> AccountAddress {
        let (mut digits, mut left) = ([0; 20], self.0);
        let digits = &mut digits[..=left.checked_ilog10().unwrap_or(0) as usize];
        for digit in digits.iter_mut().rev() {
            (*digit, left) = (b'0' + (left % 10) as u8, left / 10);
        }
        AccountAddress::new(digits).expect("a number has at most 20 digits")
    }

    /// The number whose [`address`](Self::address) this is. A leading zero is not allowed.
    #[inline]
    pub fn from_address(address: &[u8]) -> Option<Self> {
        if matches!(address, [] | [b'0', _, ..]) {
            return None;
        }
        let append = |number: u64, digit: &u8| {
            number.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)?.into())
        };
        address.iter().try_fold(0, append).map(Self)
    }
}

impl From<AccountId> for AccountAddress {
    fn from(account: AccountId) -> Self {
        account.address()
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for AccountId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}
