//! Files of payments, and the journal.

mod iso_20022;
mod journal;
mod spreadsheet;

use tidewater_payment_file::Payer;
use tidewater_protocol::{LedgerId, Register, testing::Testnet};

/// Runs `read` for a payer on `london`.
fn as_payer<T>(read: impl FnOnce(Payer) -> T) -> T {
    let register = &register();
    let parse_account = &|text: &str| register.parse_account(text).map_err(|it| it.to_string());
    read(Payer { register, ledger: LedgerId(0), parse_account })
}

fn register() -> Register {
    let testnet = Testnet::new(4, 2).genesis.register;
    let (mut ledgers, mut assets) = (testnet.ledgers().to_vec(), testnet.assets().to_vec());
    (ledgers[0].name, ledgers[1].name) = ("london".into(), "frankfurt".into());
    (assets[1].name, assets[1].decimals) = ("KWD".into(), 3);
    Register::new(tidewater_protocol::RegisterEntries { ledgers, assets })
}
