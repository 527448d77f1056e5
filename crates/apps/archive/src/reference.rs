//! The structured reference of a transfer (docs/reference/ledger.md, "Structured references").
//!
//! Each value has exactly one spelling, so a search for the whole reference finds all that have it.
//! Anybody can type one, so it is only a claim of its sender.

use std::fmt;

use tidewater_protocol::MessageName;

use crate::Day;

const PREFIX: &str = "tw:";

/// What a structured reference says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reference {
    /// An ordinary payment.
    Payment(Remittance),
    /// The transfer claims to settle this day.
    Settles(Day),
    /// The transfer claims to return this one.
    Returns(MessageName),
}

/// What ISO 20022 says of a payment. An empty field is absent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Remittance {
    /// The payer's own id of the payment.
    pub end_to_end_id: String,
    /// The payer's name.
    pub debtor: String,
    /// The payee's name.
    pub creditor: String,
    /// Free text for the payee.
    pub text: String,
}

impl Reference {
    /// Reads a transfer's reference. `None` if it is plain text, as any other spelling is.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let fields = text.strip_prefix(PREFIX)?;
        let value = |name: &str| {
            let found = fields.split('&').find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
            found.unwrap_or_default().replace("%26", "&").replace("%25", "%")
        };
        let reference = match fields.split_once('=')? {
            ("settles", day) => Self::Settles(day.parse().ok()?),
            ("returns", name) => Self::Returns(name.parse().ok()?),
            _ => {
                let [end_to_end_id, debtor, creditor, text] = Remittance::NAMES.map(value);
                Self::Payment(Remittance { end_to_end_id, debtor, creditor, text })
            }
        };
        (reference.to_string() == text).then_some(reference)
    }
}

impl Remittance {
    const NAMES: [&str; 4] = ["e2e", "debtor", "creditor", "text"];
}

/// A payment without any field has the empty reference.
impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Settles(day) => write!(f, "{PREFIX}settles={day}"),
            Self::Returns(name) => write!(f, "{PREFIX}returns={name}"),
            Self::Payment(Remittance { end_to_end_id, debtor, creditor, text }) => {
                let fields = Remittance::NAMES.iter().zip([end_to_end_id, debtor, creditor, text]);
                let mut separator = PREFIX;
                for (name, value) in fields.filter(|(_, value)| !value.is_empty()) {
                    let value = value.replace('%', "%25").replace('&', "%26");
                    write!(f, "{separator}{name}={value}")?;
                    separator = "&";
                }
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_has_one_spelling_and_a_payers_text_makes_no_other_field() {
        let (debtor, text) = ("Smith & Co".into(), "5%26 &settles=2027-01-31".into());
        let payment = Reference::Payment(Remittance { debtor, text, ..Remittance::default() });
        let spelt = [
            (payment, "tw:debtor=Smith %26 Co&text=5%2526 %26settles=2027-01-31"),
            (Reference::Settles("2027-01-31".parse().unwrap()), "tw:settles=2027-01-31"),
            (Reference::Returns("0/1/17".parse().unwrap()), "tw:returns=0/1/17"),
        ];
        for (reference, text) in spelt {
            assert_eq!(reference.to_string(), text);
            assert_eq!(Reference::parse(text.as_bytes()), Some(reference));
        }
        let plain = [
            "tw:",
            "tw:e2e=",
            "tw:text=a&e2e=b",
            "tw:e2e=a&e2e=a",
            "tw:e2e=%41",
            "tw:other=a",
            "tw:returns=0/1/017",
            "tw:settles=2027-01-31&text=a",
            "settles=2027-01-31",
        ];
        for text in plain {
            assert_eq!(Reference::parse(text.as_bytes()), None, "{text}");
        }
    }
}
