//! CSV, as spreadsheets save it.

use tidewater_payment_file::DecimalMark::{self, Comma, Point};
use tidewater_payment_file::{Payment, check_sum, decode, read_csv};

use crate::{as_payer, register};

const CLEAN: &str =
    "id,to,amount,asset,reference\na-1,frankfurt/7,1234.50,EUR,Müller\na-2,frankfurt/007,3,JPY,\n";

fn read(bytes: impl AsRef<[u8]>, mark: Option<DecimalMark>) -> Result<Vec<Payment>, String> {
    as_payer(|payer| read_csv(&decode(bytes.as_ref())?, mark, payer)).map_err(|it| it.to_string())
}

fn amount(text: &str, asset: &str, mark: Option<DecimalMark>) -> Result<u128, String> {
    Ok(read(format!("id;to;amount;asset\na;frankfurt/7;{text};{asset}"), mark)?[0].amount)
}

#[test]
fn a_file_that_a_spreadsheet_has_saved_gives_the_same_payments() {
    let clean = read(CLEAN, None).unwrap();
    assert_eq!((clean[0].amount, &*clean[0].reference, clean[0].line), (123_450, "Müller", 2));
    assert_eq!((clean[1].amount, &*clean[1].to.1), (3, &b"007"[..]));
    let saved = [
        format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
        CLEAN.replace('\n', "\r"),
        CLEAN.replace(',', ";"),
        CLEAN.replace(',', "\t"),
        CLEAN.replace(',', " , ").replace("amount", "Amount"),
        CLEAN.replace('\n', ",,\n") + ",,,,,,\n\n",
        CLEAN.replace("1234.50", "\"1234.5\"").trim_end().into(),
    ];
    for text in saved {
        assert_eq!(read(&text, None).as_ref(), Ok(&clean), "{text}");
    }
}

#[test]
fn an_amount_is_read_as_declared_or_its_ambiguity_is_named() {
    for (text, mark) in
        [("1,234.50", Point), ("1'234.5", Point), ("1.234,50", Comma), ("1\u{a0}234,5", Comma)]
    {
        assert_eq!(amount(text, "EUR", Some(mark)), Ok(123_450), "{text}");
        assert!(amount(text, "EUR", None).unwrap_err().contains("ambiguous"), "{text}");
    }
    let marks = [Some(Point), Some(Comma)];
    assert_eq!(marks.map(|it| amount("25.000", "KWD", it)), [Ok(25_000), Ok(25_000_000)]);
    assert!(amount("25.000", "KWD", None).unwrap_err().contains("ambiguous"));
    assert_eq!(amount("0.125", "KWD", None), Ok(125));
    assert!(amount("1.2E+7", "EUR", None).unwrap_err().contains("exponent"));
    for text in [
        "12,50", "0,500", "1234,567", ",123", "1.2.3", "1.234,5", "25.000", "-1", "0", "", "5.",
        "€5",
    ] {
        assert!(amount(text, "EUR", Some(Point)).is_err(), "{text}");
    }
}

#[test]
fn an_invalid_file_is_refused_with_its_line_and_cause() {
    let long = format!("b,frankfurt/7,1,EUR,{}", "x".repeat(1025));
    let rows = [
        ("a-1,frankfurt/7,1,EUR,", "line 2 has the id"),
        ("007,frankfurt/7,1,EUR,", "begin with a letter"),
        ("b,1/7,1,EUR,", "the ledger's name"),
        ("b,paris/7,1,EUR,", "no ledger paris"),
        ("b,london/7,1,EUR,", "the payer's own"),
        ("b,frankfurt/7,12,50,EUR,", "needs quotes"),
        ("b,frankfurt/7,12,0,EUR", "the asset's name"),
        ("b,frankfurt/7,1,EUR,\"open\nc,frankfurt/7,1,EUR,", "a quote left open"),
        (&long, "at most 1024 bytes"),
    ];
    for (row, cause) in rows {
        let error = read(format!("{CLEAN}\n\n{row}\n").replace('\n', "\r\n"), None).unwrap_err();
        assert!(error.starts_with("line 6: ") && error.contains(cause), "{error}");
    }
    let utf16 = Vec::from_iter("id,to".encode_utf16().flat_map(u16::to_le_bytes));
    let files = [
        (utf16.clone(), "line 1: this is not UTF-8"),
        ([&[0xff, 0xfe], &utf16[..]].concat(), "line 1: this is not UTF-8"),
        (b"id,to,amount,asset\n\xfc".into(), "line 2: this is not UTF-8"),
        (CLEAN.replace("reference", "referance").into(), "it has \"referance\""),
        (CLEAN.replace("reference", "amount").into(), "two columns"),
        (b"id,to,amount\n".into(), "it lacks asset"),
        (Vec::new(), "no payment"),
    ];
    for (bytes, cause) in files {
        let error = read(bytes, None).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn the_control_sum_adds_the_amounts_of_all_assets() {
    let (payments, register) = (read(CLEAN, None).unwrap(), register());
    let sums = ["1237.50", "1237.5", "1237.51", "12375", "1234.53", "1,237.50", ""];
    let passed = sums.map(|it| check_sum(&payments, it, &register).is_ok());
    assert_eq!(passed, [true, true, false, false, false, false, false]);
}
