//! Writes outcomes as ISO 20022's pain.002, a customer's payment status report.

use std::io;

use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesText, Event};
use tidewater_archive::timestamp;

use crate::pain_001::{Initiation, TransferIds};
use crate::xml::is_printable;
use crate::{Outcome, Status};

/// The namespace of the reports.
pub const PAIN_002: &str = "urn:iso:std:iso:20022:tech:xsd:pain.002.001.10";
/// The longest `AddtlInf`, in characters.
const MAX_NOTE: usize = 105;

type Xml = Writer<Vec<u8>>;

fn leaf(xml: &mut Xml, name: &str, text: &str) -> io::Result<()> {
    xml.create_element(name).write_text_content(BytesText::new(text)).map(drop)
}

fn branch(
    xml: &mut Xml,
    name: &str,
    inner: impl FnOnce(&mut Xml) -> io::Result<()>,
) -> io::Result<()> {
    xml.create_element(name).write_inner_content(inner).map(drop)
}

/// The report, with this `id` and time, of the outcomes of all of `original`'s payments, in their order.
pub fn write_pain_002(
    original: &Initiation,
    outcomes: &[Outcome],
    id: &str,
    time_ms: u64,
) -> io::Result<Vec<u8>> {
    let mut xml = Writer::new_with_indent(Vec::new(), ' ', 1);
    xml.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
    let report = |xml: &mut Xml| {
        branch(xml, "GrpHdr", |xml| {
            leaf(xml, "MsgId", id)?;
            leaf(xml, "CreDtTm", &timestamp(time_ms))
        })?;
        branch(xml, "OrgnlGrpInfAndSts", |xml| {
            leaf(xml, "OrgnlMsgId", &original.message_id)?;
            leaf(xml, "OrgnlMsgNmId", &original.message_name)?;
            leaf(xml, "OrgnlNbOfTxs", &outcomes.len().to_string())
        })?;
        let mut outcomes = outcomes.iter();
        original.blocks.iter().try_for_each(|block| {
            branch(xml, "OrgnlPmtInfAndSts", |xml| {
                leaf(xml, "OrgnlPmtInfId", &block.id)?;
                block.transfers.iter().zip(&mut outcomes).try_for_each(|(ids, outcome)| {
                    branch(xml, "TxInfAndSts", |xml| transfer(xml, ids, outcome))
                })
            })
        })
    };
    let document = xml.create_element("Document").with_attribute(("xmlns", PAIN_002));
    document.write_inner_content(|xml| branch(xml, "CstmrPmtStsRpt", report))?;
    Ok(xml.into_inner())
}

fn transfer(xml: &mut Xml, ids: &TransferIds, outcome: &Outcome) -> io::Result<()> {
    ids.instruction.iter().try_for_each(|id| leaf(xml, "OrgnlInstrId", id))?;
    leaf(xml, "OrgnlEndToEndId", &ids.end_to_end)?;
    let status = match outcome.status {
        Status::Delivered => "ACCC",
        Status::Refused | Status::Failed | Status::Conflict => "RJCT",
        Status::Pending | Status::Unknown => "PDNG",
    };
    leaf(xml, "TxSts", status)?;
    let notes = [
        ("status", outcome.status.name()),
        ("repeat", if outcome.is_repeat { "yes" } else { "" }),
        ("message", &outcome.message),
        ("reason", &outcome.reason),
    ];
    branch(xml, "StsRsnInf", |xml| {
        notes.iter().filter(|(_, value)| !value.is_empty()).try_for_each(|(name, value)| {
            let note = format!("{name}: {value}");
            let note = note.chars().filter(|it| is_printable(*it)).take(MAX_NOTE);
            leaf(xml, "AddtlInf", &String::from_iter(note))
        })
    })
}
