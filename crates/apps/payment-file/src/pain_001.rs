//! Reads payments from ISO 20022's pain.001, a customer's credit transfer initiation.
//!
//! It reads the elements that decide a payment, which versions 3 and later share, and passes over the rest.

use std::collections::HashMap;
use std::mem::take;

use tidewater_archive::{Day, Reference, Remittance};

use crate::amounts::shortest;
use crate::payments::{Invalid, Payer, Payment, Payments, check_sum};
use crate::xml::{Element, is_printable, walk};

const ROOT: &str = "/Document/CstmrCdtTrfInitn/";
/// What stands for an end-to-end id that the payer has not given.
const NOT_PROVIDED: &str = "NOTPROVIDED";

/// What a reader of pain.001 must know besides the [`Payer`].
#[derive(Clone, Copy)]
pub struct Routing<'a> {
    /// The payer's address, which each block must name as its debtor's account.
    pub debtor: &'a str,
    /// The name of the ledger of a creditor's agent, given its BIC or other id, which may be empty.
    pub ledger_of: &'a dyn Fn(&str) -> Result<String, String>,
    /// No block may ask for a later day.
    pub today: Day,
}

/// What a status report must repeat of a pain.001.
#[derive(Debug, Default)]
pub struct Initiation {
    pub(crate) message_id: String,
    /// Such as `pain.001.001.09`.
    pub(crate) message_name: String,
    pub(crate) blocks: Vec<Block>,
    /// Whether the group header has a control sum.
    pub has_sum: bool,
}

/// One `PmtInf`.
#[derive(Debug)]
pub(crate) struct Block {
    pub id: String,
    pub transfers: Vec<TransferIds>,
}

#[derive(Debug)]
pub(crate) struct TransferIds {
    pub instruction: Option<String>,
    pub end_to_end: String,
}

/// The values that have been read of one header, block or transfer.
#[derive(Default)]
struct Fields(HashMap<&'static str, String>);

impl Fields {
    /// Of two values, neither could be known to be the one that is meant.
    fn set(&mut self, name: &'static str, value: &str) -> Result<(), String> {
        self.0.insert(name, value.into()).map_or(Ok(()), |_| Err(format!("{name} is given twice")))
    }

    fn optional(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    fn required(&self, name: &str) -> Result<&str, String> {
        self.optional(name).filter(|it| !it.is_empty()).ok_or_else(|| format!("{name} is missing"))
    }

    /// A value of the type `Max35Text`, which the report can repeat.
    fn id(&self, name: &str) -> Result<String, String> {
        let id = self.required(name)?;
        if id.chars().count() > 35 || !id.chars().all(is_printable) {
            return Err(format!("{name} must be one line of at most 35 characters"));
        }
        Ok(id.into())
    }

    /// Checks `NbOfTxs` and `CtrlSum`, where they are given.
    fn check_totals(&self, payments: &[Payment], payer: Payer) -> Result<(), String> {
        let count = payments.len();
        if let Some(stated) = self.optional("NbOfTxs").filter(|it| it.parse() != Ok(count)) {
            return Err(format!("NbOfTxs is {stated:?}, but there are {count} transfers"));
        }
        self.optional("CtrlSum").map_or(Ok(()), |sum| check_sum(payments, sum, payer.register))
    }
}

struct Reader<'a> {
    payer: Payer<'a>,
    routing: Routing<'a>,
    header: Fields,
    header_line: usize,
    block: Fields,
    transfer: Fields,
    /// The remittance information of the present transfer.
    text: String,
    /// The transfers of the present block.
    transfers: Vec<TransferIds>,
    blocks: Vec<Block>,
    payments: Payments,
}

/// Reads a [decoded](crate::decode) file, and checks its counts and control sums.
pub fn read_pain_001(
    text: &str,
    payer: Payer,
    routing: Routing,
) -> Result<(Vec<Payment>, Initiation), Invalid> {
    let (header, block, transfer, transfers, blocks, payments) = Default::default();
    let mut reader = Reader {
        payer,
        routing,
        header,
        header_line: 1,
        block,
        transfer,
        text: String::new(),
        transfers,
        blocks,
        payments,
    };
    let namespace = walk(text, |element| reader.on_element(element))?;
    let Reader { header, header_line, blocks, payments, .. } = reader;
    let message_name = namespace.find("pain.001.").and_then(|at| namespace.get(at..at + 15));
    let Some(message_name) = message_name.filter(|_| !blocks.is_empty()) else {
        return Err(Invalid::at(1, "this is not a pain.001 of version 3 or later with a transfer"));
    };
    let checked = header.required("NbOfTxs").and(header.check_totals(&payments.list, payer));
    let message_id = checked.and(header.id("MsgId")).map_err(|it| Invalid::at(header_line, it))?;
    let has_sum = header.optional("CtrlSum").is_some();
    Ok((
        payments.list,
        Initiation { message_id, message_name: message_name.into(), blocks, has_sum },
    ))
}

impl Reader<'_> {
    fn on_element(
        &mut self,
        Element { path, line, text, currency }: Element,
    ) -> Result<(), String> {
        let Some(path) = path.strip_prefix(ROOT) else { return Ok(()) };
        if let Some(path) = path.strip_prefix("PmtInf/CdtTrfTxInf/") {
            let name = match path {
                "PmtId/InstrId" => "InstrId",
                "PmtId/EndToEndId" => "EndToEndId",
                "Amt/InstdAmt" => self.transfer.set("Ccy", currency).map(|()| "InstdAmt")?,
                "CdtrAgt/FinInstnId/BIC" | "CdtrAgt/FinInstnId/BICFI" => "BIC",
                "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId" => "MmbId",
                "Cdtr/Nm" => "Cdtr/Nm",
                "CdtrAcct/Id/IBAN" | "CdtrAcct/Id/Othr/Id" => "CdtrAcct",
                "RmtInf/Ustrd" | "RmtInf/Strd/CdtrRefInf/Ref" => {
                    self.text.extend([" ", text]);
                    return Ok(());
                }
                _ => return Ok(()),
            };
            return self.transfer.set(name, text);
        }
        match path {
            "GrpHdr/MsgId" => self.header.set("MsgId", text),
            "GrpHdr/NbOfTxs" => self.header.set("NbOfTxs", text),
            "GrpHdr/CtrlSum" => self.header.set("CtrlSum", text),
            "GrpHdr" => {
                self.header_line = line;
                Ok(())
            }
            "PmtInf/PmtInfId" => self.block.set("PmtInfId", text),
            "PmtInf/PmtMtd" => self.block.set("PmtMtd", text),
            "PmtInf/NbOfTxs" => self.block.set("NbOfTxs", text),
            "PmtInf/CtrlSum" => self.block.set("CtrlSum", text),
            "PmtInf/ReqdExctnDt" | "PmtInf/ReqdExctnDt/Dt" | "PmtInf/ReqdExctnDt/DtTm"
                if !text.is_empty() =>
            {
                self.block.set("ReqdExctnDt", text)
            }
            "PmtInf/Dbtr/Nm" => self.block.set("Dbtr/Nm", text),
            "PmtInf/DbtrAcct/Id/IBAN" | "PmtInf/DbtrAcct/Id/Othr/Id" => {
                self.block.set("DbtrAcct", text)
            }
            "PmtInf/CdtTrfTxInf" => self.end_transfer(line),
            "PmtInf" => self.end_block(),
            _ => Ok(()),
        }
    }

    fn end_transfer(&mut self, line: usize) -> Result<(), String> {
        let (fields, text) = (take(&mut self.transfer), take(&mut self.text));
        let id = fields.id("EndToEndId")?;
        // Nothing else of a transfer stays the same when its file is exported again.
        if id == NOT_PROVIDED {
            return Err(format!(
                "EndToEndId is {NOT_PROVIDED}: give each transfer its own, since only that keeps it from being paid twice"
            ));
        }
        let instruction = fields.optional("InstrId").map(|_| fields.id("InstrId")).transpose()?;
        let agent = fields.optional("BIC").or(fields.optional("MmbId")).unwrap_or_default();
        let ledger = (self.routing.ledger_of)(agent)?;
        let to = (self.payer.parse_account)(&format!("{ledger}/{}", fields.required("CdtrAcct")?))?;
        // The schema's decimals may end in any number of zeros.
        let amount = shortest(fields.required("InstdAmt")?);
        let (asset, amount) = self.payer.parse_money(fields.required("Ccy")?, &amount)?;
        let line_of = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
        let remittance = Remittance {
            end_to_end_id: id.clone(),
            debtor: line_of(self.block.optional("Dbtr/Nm").unwrap_or_default()),
            creditor: line_of(fields.optional("Cdtr/Nm").unwrap_or_default()),
            text: line_of(&text),
        };
        let reference = Reference::Payment(remittance).to_string();
        self.transfers.push(TransferIds { instruction, end_to_end: id.clone() });
        self.payments.add(Payment { line, id, to, asset, amount, reference }, self.payer)
    }

    fn end_block(&mut self) -> Result<(), String> {
        let (fields, transfers) = (take(&mut self.block), take(&mut self.transfers));
        let Routing { debtor, today, .. } = self.routing;
        if fields.required("PmtMtd")? != "TRF" || transfers.is_empty() {
            return Err("a PmtInf must have the PmtMtd TRF, and a transfer".into());
        }
        let account = fields.required("DbtrAcct")?;
        if account != debtor {
            return Err(format!("DbtrAcct is {account:?}, but the account that pays is {debtor}"));
        }
        let date = fields.required("ReqdExctnDt")?;
        let day = date.get(..10).and_then(|it| it.parse::<Day>().ok());
        if day.ok_or_else(|| format!("ReqdExctnDt is no date: {date:?}"))? > today {
            return Err(format!(
                "ReqdExctnDt is {date:?}, and today is {today} in UTC: send it on that day"
            ));
        }
        let first = self.payments.list.len() - transfers.len();
        fields.check_totals(&self.payments.list[first..], self.payer)?;
        self.blocks.push(Block { id: fields.id("PmtInfId")?, transfers });
        Ok(())
    }
}
