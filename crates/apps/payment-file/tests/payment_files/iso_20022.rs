//! pain.001 in, and pain.002 out.

use tidewater_payment_file::{
    Initiation, Outcome, Payment, Routing, Status, decode, read_pain_001, write_pain_002,
};

use crate::as_payer;

const FILE: &str = include_str!("payroll.xml");

fn read(text: &str) -> Result<(Vec<Payment>, Initiation), String> {
    let ledger_of = &|agent: &str| match agent {
        "COBADEFFXXX" => Ok("frankfurt".into()),
        _ => Err(format!("no ledger for {agent:?}")),
    };
    let routing = Routing { debtor: "1", ledger_of, today: "2020-05-29".parse().expect("a day") };
    as_payer(|payer| read_pain_001(&decode(text.as_bytes())?, payer, routing))
        .map_err(|it| it.to_string())
}

#[test]
fn a_transfer_has_its_end_to_end_id_as_its_key_and_its_parties_in_its_reference() {
    let (payments, _) = read(FILE).unwrap();
    let found = Vec::from_iter(
        payments.iter().map(|it| (it.line, &*it.id, &*it.to.1, it.amount, &*it.reference)),
    );
    let first = "tw:e2e=MAY-<1>&debtor=Smith %26 Co&creditor=Müller&text=Salary for May";
    let expected = [
        (18, "MAY-<1>", &b"2"[..], 1250, first),
        (26, "MAY-2", b"NO9386011117947", 300, "tw:e2e=MAY-2&debtor=Smith %26 Co&text=RF18"),
    ];
    assert_eq!(found, expected);

    let version_3 = FILE.replace("001.09", "001.03").replace("BICFI", "BIC");
    let version_3 = version_3.replace("<Dt>", "").replace("</Dt>", "");
    let prefixed = FILE.replace("xmlns=", "xmlns:p=").replace("Document", "p:Document");
    for text in [version_3, prefixed, format!("\u{feff}{}", FILE.replace('\n', "\r\n"))] {
        assert_eq!(read(&text).unwrap().0, payments);
    }
}

#[test]
fn an_invalid_initiation_is_refused_with_its_line_and_cause() {
    let deep = "<a>".repeat(40);
    let changes = [
        ("<CtrlSum>15.50", "<CtrlSum>15.51", "line 4: the control sum is \"15.51\""),
        ("<CtrlSum>15.5<", "<CtrlSum>15<", "line 10: the control sum is \"15\""),
        ("<NbOfTxs>2", "<NbOfTxs>3", "line 4: NbOfTxs is \"3\""),
        ("TRF", "CHK", "line 10: a PmtInf must have the PmtMtd TRF"),
        ("<Id>1<", "<Id>7<", "line 10: DbtrAcct is \"7\""),
        ("2020-05-29<", "2020-05-30<", "line 10: ReqdExctnDt is \"2020-05-30\", and today"),
        ("12.500", "12.505", "line 18: 12.505 is finer"),
        ("12.500", "1,250", "line 18: the amount \"1,250\""),
        ("12.500", "1<a/>2.5", "line 18: InstdAmt is missing"),
        ("\"EUR\"", "\"CHF\"", "line 18: there is no asset CHF"),
        ("COBADEFFXXX", "DEUTDEFF", "line 18: no ledger for \"DEUTDEFF\""),
        ("MAY-2", "MAY-&lt;1>", "line 26: line 18 has the id"),
        ("MAY-2", "NOTPROVIDED", "line 26: EndToEndId is NOTPROVIDED"),
        ("</Amt>", "<InstdAmt Ccy='EUR'>1</InstdAmt></Amt>", "line 20: Ccy is given twice"),
        ("</Amt>", "</Amount>", "line 20: "),
        ("</Amt>", &deep, "line 20: elements may nest at most 32 deep"),
        ("&amp;", "&more;", "line 15: an entity is unknown"),
        ("<Document", "<!DOCTYPE a><Document", "line 2: a DOCTYPE is not allowed"),
        ("pain.001", "pain.008", "line 1: this is not a pain.001"),
        ("</Document>", "", "the file ends before its document does"),
        ("</Document>", "</Document><Document/>", "a second document"),
    ];
    for (old, new, cause) in changes {
        let error = read(&FILE.replacen(old, new, 1)).unwrap_err();
        assert!(error.contains(cause), "{new}: {error}");
    }
}

#[test]
fn a_report_has_each_transfers_status_and_keeps_text_as_text() {
    let delivered = Outcome { is_repeat: true, ..Outcome::new(Status::Delivered, "") };
    let refused = Outcome::new(Status::Refused, format!("</a>\0{}", "ü".repeat(200)));
    let report = write_pain_002(&read(FILE).unwrap().1, &[delivered, refused], "R-1", 0).unwrap();
    let report = String::from_iter(str::from_utf8(&report).unwrap().lines().map(str::trim));
    let parts = [
        "<OrgnlMsgId>PAYROLL-5</OrgnlMsgId><OrgnlMsgNmId>pain.001.001.09</OrgnlMsgNmId>",
        "<OrgnlInstrId>I-1</OrgnlInstrId><OrgnlEndToEndId>MAY-&lt;1&gt;</OrgnlEndToEndId><TxSts>ACCC<",
        "<AddtlInf>status: delivered</AddtlInf><AddtlInf>repeat: yes</AddtlInf>",
        "<OrgnlEndToEndId>MAY-2</OrgnlEndToEndId><TxSts>RJCT<",
        &format!("<AddtlInf>reason: &lt;/a&gt;{}</AddtlInf>", "ü".repeat(93)),
    ];
    for part in parts {
        assert!(report.contains(part), "{part} is not in {report}");
    }
}
