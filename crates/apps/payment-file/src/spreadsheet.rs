//! Reads payments from CSV.
//!
//! A file that a spreadsheet has opened and saved again must keep its ids, or it would pay twice. So
//! no id and no recipient may look like a number, which a spreadsheet would rewrite.

use csv::{ReaderBuilder, StringRecord, Trim};

use crate::amounts::{DecimalMark, plain};
use crate::payments::{Invalid, Payer, Payment, Payments, is_name};

/// The columns. All but the last are required.
const COLUMNS: [&str; 5] = ["id", "to", "amount", "asset", "reference"];
const HEADER: &str =
    "the first line must name the columns id, to, amount and asset, and may name reference";
/// The longest line. It bounds the memory of one record.
const MAX_LINE_BYTES: usize = 16 << 10;

/// Reads a [decoded](crate::decode) file. Its header's first comma, semicolon or tab is its delimiter.
pub fn read_csv(
    text: &str,
    mark: Option<DecimalMark>,
    payer: Payer,
) -> Result<Vec<Payment>, Invalid> {
    if let Some(index) = text.lines().position(|it| it.len() > MAX_LINE_BYTES) {
        let cause = format!("a line may have at most {MAX_LINE_BYTES} bytes");
        return Err(Invalid::at(index + 1, cause));
    }
    let delimiter = text.bytes().find(|it| b",;\t".contains(it)).unwrap_or(b',');
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let (mut header, mut payments) = (None, Payments::default());
    for record in builder.from_reader(text.as_bytes()).records() {
        let record = record.map_err(|error| Invalid::at(1, error))?;
        if record.iter().all(str::is_empty) {
            continue;
        }
        // A record's position is before any empty lines that precede it.
        let line = record.position().map_or(1, |at| {
            let empty = text.bytes().skip(at.byte() as usize).take_while(|it| *it == b'\n');
            at.line() as usize + empty.count()
        });
        let read = match &header {
            None => Header::read(&record).map(|it| header = Some(it)),
            Some(header) => {
                header.payment(&record, line, mark, payer).and_then(|it| payments.add(it, payer))
            }
        };
        read.map_err(|cause| Invalid::at(line, cause))?;
    }
    if payments.list.is_empty() {
        return Err(Invalid::at(1, format!("the file has no payment: {HEADER}")));
    }
    Ok(payments.list)
}

/// The place in [`COLUMNS`] of each of the file's columns. One without a name must stay empty.
struct Header(Vec<Option<usize>>);

impl Header {
    fn read(record: &StringRecord) -> Result<Self, String> {
        let mut places = Vec::new();
        for name in record {
            let place = COLUMNS.iter().position(|it| it.eq_ignore_ascii_case(name));
            if place.is_none() && !name.is_empty() {
                return Err(format!("{HEADER}, but it has {name:?}"));
            }
            if place.is_some() && places.contains(&place) {
                return Err(format!("two columns are named {name}"));
            }
            places.push(place);
        }
        match (0..COLUMNS.len() - 1).find(|it| !places.contains(&Some(*it))) {
            Some(missing) => Err(format!("{HEADER}, but it lacks {}", COLUMNS[missing])),
            None => Ok(Self(places)),
        }
    }

    fn payment(
        &self,
        record: &StringRecord,
        line: usize,
        mark: Option<DecimalMark>,
        payer: Payer,
    ) -> Result<Payment, String> {
        const QUOTE: &str = "A cell that contains the delimiter, such as 12,50, needs quotes";
        if record.iter().any(|it| it.contains(char::is_control)) {
            return Err(
                "a cell has a line break or a control character. Is a quote left open?".into()
            );
        }
        if record.len() != self.0.len() {
            let (found, named) = (record.len(), self.0.len());
            return Err(format!("it has {found} cells, and the header has {named}. {QUOTE}"));
        }
        let mut cells = [""; COLUMNS.len()];
        for (cell, place) in record.iter().zip(&self.0) {
            match place {
                Some(place) => cells[*place] = cell,
                None if cell.is_empty() => {}
                None => return Err(format!("a column without a name has {cell:?}. {QUOTE}")),
            }
        }
        let [id, to, amount, asset, reference] = cells;
        if !is_name(id) || !id.is_ascii() {
            return Err(format!(
                "an id must be ASCII and begin with a letter, like salary-2027-01-17, since a spreadsheet rewrites numbers: it is {id:?}"
            ));
        }
        let recipient = (payer.parse_account)(to)?;
        if !is_name(to) {
            return Err(format!(
                "write the ledger's name in {to:?}, since a spreadsheet takes numbers for a date"
            ));
        }
        let (asset, amount) = payer.parse_money(asset, &plain(amount, mark)?)?;
        Ok(Payment {
            line,
            id: id.into(),
            to: recipient,
            asset,
            amount,
            reference: reference.into(),
        })
    }
}
