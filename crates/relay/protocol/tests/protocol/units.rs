//! Names and amounts as people write them.

use proptest::prelude::*;
use tidewater_protocol::{testing::Testnet, *};

const EUR: AssetId = AssetId(0);
const JPY: AssetId = AssetId(3);

fn register() -> Register {
    Testnet::new(4, 2).genesis.register
}

#[test]
fn an_amount_is_exact_or_an_error() {
    let register = register();
    let parse = |text| register.parse_amount(EUR, text).map_err(|error| error.to_string());
    for (text, minor) in [("12.50", 1250), ("12.5", 1250), ("12", 1200), ("0.01", 1), ("0", 0)] {
        assert_eq!(parse(text), Ok(minor), "{text}");
    }
    assert_eq!(parse("12.505").unwrap_err(), "12.505 is finer than EUR allows: it has 2 decimals");
    for text in ["", ".", ".5", "5.", "-1", "+1", "1,5", "1e3", "1.2.3", " 1", "١"] {
        assert!(parse(text).unwrap_err().starts_with("an amount is written"), "{text}");
    }
    for text in ["792281625142643375935439503.36", "99999999999999999999999999999999999999999"] {
        assert!(parse(text).unwrap_err().starts_with("the amount is too large"), "{text}");
    }
    assert!(matches!(register.parse_amount(JPY, "0.5"), Err(TextError::Dust { .. })));
    assert_eq!(register.parse_payment("eur", "0.00"), Err(TextError::Zero));
    let unknown = register.parse_payment("CHF", "1").unwrap_err().to_string();
    assert_eq!(unknown, "there is no asset CHF: this network has EUR, USD, GBP, JPY");
}

#[test]
fn an_amount_that_countries_read_differently_is_refused() {
    let register = register();
    for (asset, text) in [(EUR, "25.000"), (JPY, "25.000"), (JPY, "25.0"), (EUR, "0.010")] {
        let parsed = register.parse_amount(asset, text);
        assert!(matches!(parsed, Err(TextError::Dust { .. })), "{text}: {parsed:?}");
    }
    for text in ["25,000", "25,00", "1.000,00", "12,34.50", "1,234.5", "1,234.50 USD", "1 000"] {
        assert!(register.parse_amount(EUR, text).is_err(), "{text}");
    }
}

#[test]
fn an_amount_is_shown_with_all_its_decimals() {
    let register = register();
    let shown = [(EUR, 5), (EUR, 99_999), (EUR, 123_456_750), (JPY, 1000), (AssetId(9), 7)];
    assert_eq!(
        shown.map(|(asset, minor)| register.money(asset, minor)),
        [
            "0.05 EUR",
            "999.99 EUR",
            "1,234,567.50 EUR",
            "1,000 JPY",
            "7 minor units of the unknown asset 9"
        ]
    );
    assert_eq!(format!("{:#}", register.signed_decimal(EUR, -12_345_600).unwrap()), "-123,456.00");
}

#[test]
fn an_amount_of_an_unknown_asset_is_no_decimal() {
    let assets = AssetInfo::defaults(1)[..1].to_vec();
    let register = Register::new(RegisterEntries { assets, ledgers: Vec::new() });
    assert!(register.decimal(JPY, 1250).is_none() && register.signed_decimal(JPY, -1).is_none());
    assert!(register.balances(&[5, 1250]).is_none());
    assert_eq!(register.balances(&[5, 0]).unwrap().len(), 1);
}

#[test]
fn a_number_is_valid_wherever_a_name_is() {
    let register = register();
    let id = register.parse_message("0/Frankfurt/17").unwrap();
    assert_eq!(
        (id.to_string(), register.message_name(id)),
        ("0/1/17".into(), "london/frankfurt/17".into())
    );
    let exact = id.with_digest_of(b"body");
    assert_eq!(register.parse_message(&register.message_name(exact)).unwrap(), exact);
    assert!(exact.rules_out(b"other") && !exact.rules_out(b"body") && !id.rules_out(b"other"));
    assert!(register.parse_message("0/1/17~ab").is_err());
    let restored = register.parse_message("london/1/17@2").unwrap();
    assert_eq!(register.message_name(restored), "london/frankfurt/17@2");
    assert_eq!((restored.id, "0/1/17@2".parse().ok()), (id.id, Some(restored)));
    for text in [
        "0/1/17@",
        "0/1/@2",
        "0/1/17@2@3",
        "london/17",
        "london/london/1",
        "london/paris/1",
        "0/2/1",
        "0/1/x",
    ] {
        assert!(register.parse_message(text).is_err(), "{text}");
    }
    let (ledger, address) = register.parse_account("frankfurt/a/b").unwrap();
    assert_eq!((ledger, &*address), (LedgerId(1), &b"a/b"[..]));
    let long = register.parse_account(&format!("1/{}", "x".repeat(65)));
    assert_eq!(long, Err(AddressTooLong { found: 65 }.into()));
}

proptest! {
    #[test]
    fn what_is_shown_parses_to_the_same_value(
        minor in 0..=MAX_AMOUNT,
        shift in 0..96u32,
        bytes in prop_oneof![prop::collection::vec(any::<u8>(), 0..=64), "0x[0-9a-g]{0,4}".prop_map(Vec::from)],
    ) {
        let register = Register::new(RegisterEntries { assets: AssetInfo::defaults(1), ledgers: Vec::new() });
        for asset in [EUR, JPY] {
            let (minor, decimal) = (minor >> shift, register.decimal(asset, minor >> shift).unwrap());
            for text in [format!("{decimal}"), format!("{decimal:#}"), register.money(asset, minor)] {
                prop_assert_eq!(register.parse_amount(asset, &text), Ok(minor));
            }
        }
        let address = AccountAddress::new(&bytes).unwrap();
        prop_assert!(address.to_string().bytes().all(|byte| byte.is_ascii_graphic()));
        prop_assert_eq!(address.to_string().parse(), Ok(address));
    }
}
