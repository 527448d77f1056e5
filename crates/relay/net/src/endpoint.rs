//! An address in a configuration, which other machines are to dial.

use std::net::IpAddr;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

/// The longest address that a record can carry.
const MAX_LENGTH: usize = 255;

/// A `host:port` whose host is a name, or the address of one machine.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Endpoint(String);

impl Endpoint {
    /// The text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Endpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let is_host = |host: &str| match host.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) => !ip.is_unspecified() && text.parse::<std::net::SocketAddr>().is_ok(),
            Err(_) => {
                let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b".-_".contains(&it);
                !host.is_empty() && host.bytes().all(is_allowed)
            }
        };
        let is_valid = (text.rsplit_once(':'))
            .is_some_and(|(host, port)| is_host(host) && port.parse::<NonZeroU16>().is_ok());
        match is_valid && text.len() <= MAX_LENGTH {
            true => Ok(Self(text)),
            false => Err(format!(
                "other nodes cannot dial {text:?}: write it like west.example.org:7100"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_address_that_others_can_dial_is_an_endpoint() {
        let is_valid = |text: &str| Endpoint::try_from(text.to_owned()).is_ok();
        assert!(["west.example.org:7100", "10.0.0.5:1", "[::1]:7100"].into_iter().all(is_valid));
        let wrong =
            ["west", ":1", "west:0", "0.0.0.0:1", "[::]:1", "::1:1", "http://west:1", "a b:1"];
        assert!(!wrong.into_iter().any(is_valid));
    }
}
