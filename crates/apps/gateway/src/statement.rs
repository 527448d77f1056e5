//! The JSON and CSV forms of a statement, for the commands, the HTTP API and webhooks alike.

use serde::Serialize;
use serde_json::json;
use tidewater_archive::{Entry, EntryOutcome, Gap, JsonForms, Missing, Statement, timestamp};
use tidewater_protocol::{AccountAddress, LedgerId, LedgerKind, MessageName, Register};
use utoipa::ToSchema;

use crate::{Contents, MessageBody};

/// The forms in which webhooks carry rows and gaps.
pub const JSON_FORMS: JsonForms = JsonForms {
    entry: |entry, register| json!(PostedRow::of(entry, register)),
    gap: |gap| json!(StatementGap::of(gap)),
};

/// The most bytes of a reference that an event carries. Its payer chooses its length, and an event that a
/// receiver refuses for its size would hold up all later ones.
const POSTED_DATA_BYTES: usize = 4096;

/// The first line of a statement in CSV.
pub const CSV_HEADER: &str =
    "position,time,message,kind,from,to,asset,amount,reference,outcome,reason\n";

/// One page of a statement. It is the word of the ledger's archive, and has no proof.
#[derive(Serialize, ToSchema)]
pub struct StatementPage {
    /// The messages, in the order of the ledger's blocks.
    pub items: Vec<StatementRow>,
    /// What to pass as `after` for the following page, now or later.
    pub next: String,
    /// Whether another page follows now. If so, this one may be short, or even empty.
    pub more: bool,
    /// Whether the statement ends with this page, and lacks nothing: the archive has no gap in the
    /// period, it is `current`, and it is not of `one_spelling`.
    pub complete: bool,
    /// Whether the archive has read to the end of the period. Without a last day, that end is the time
    /// of the request.
    pub current: bool,
    /// Whether it lists only the very address in `account`, because the ledger's books may accept other
    /// spellings of it.
    pub one_spelling: bool,
    /// What was pruned before the archive could read it, and may be of the period.
    pub gaps: Vec<StatementGap>,
    /// The newest block that the archive has read, or 0.
    pub height: u64,
    /// That block's time.
    pub time_ms: u64,
}

/// A message that a ledger has sent or applied.
#[derive(Serialize, ToSchema)]
pub struct StatementRow {
    /// How many messages the archive stored before this one.
    pub position: u64,
    /// The time of this ledger's block that sent or applied it.
    pub time_ms: u64,
    /// If that block was pruned unread, `time_ms` is a later one's, and the true time is not before this.
    pub earliest_ms: Option<u64>,
    /// Its id and body.
    #[serde(flatten)]
    pub contents: Contents,
    /// Its id with a digest, which `status` and `proof` need if a fork has made `message` ambiguous.
    #[schema(value_type = String)]
    pub exact_message: MessageName,
    /// `pending`, `delivered`, `unposted`, `refused`, `refunded`, `suspended` or `unknown`.
    pub outcome: &'static str,
    /// Why it was refused.
    pub reason: Option<String>,
}

/// A row in a webhook's event, whose `data` may be only the start of the reference.
#[derive(Serialize)]
struct PostedRow {
    #[serde(flatten)]
    row: StatementRow,
    /// The length of the whole reference.
    data_bytes: usize,
}

impl PostedRow {
    fn of(entry: &Entry, register: &Register) -> Self {
        let (mut row, mut data_bytes) = (StatementRow::of(entry, register), 0);
        if let Some(MessageBody { data, .. }) = &mut row.contents.body {
            data_bytes = data.len();
            data.truncate(POSTED_DATA_BYTES);
        }
        Self { row, data_bytes }
    }
}

/// Consecutive messages of which an archive lacks something.
#[derive(Serialize, ToSchema)]
pub struct StatementGap {
    /// `messages`, `outcomes` or `times`.
    pub missing: &'static str,
    /// The source of their lane.
    pub source: u16,
    /// The destination of their lane.
    pub destination: u16,
    /// For an inbound lane, the era of its source under which they were applied.
    pub era: u64,
    /// The first sequence number.
    pub start: u64,
    /// One past the last.
    pub end: u64,
    /// They were sent or applied at this time or later.
    pub from_ms: u64,
    /// They were sent or applied before this time.
    pub to_ms: u64,
}

impl StatementPage {
    /// Reads an archive's answer.
    pub fn of(statement: &Statement, register: &Register) -> Self {
        let register = statement.register(register);
        Self {
            items: statement.entries.iter().map(|it| StatementRow::of(it, &register)).collect(),
            next: statement.next.to_string(),
            more: statement.has_more,
            complete: statement.is_complete(),
            current: statement.is_current,
            one_spelling: statement.is_one_spelling,
            gaps: statement.gaps.iter().map(StatementGap::of).collect(),
            height: statement.height.0,
            time_ms: statement.time_ms,
        }
    }

    /// The rows as lines of CSV.
    pub fn csv(&self, register: &Register) -> Vec<u8> {
        let mut writer =
            csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(Vec::new());
        for row in &self.items {
            writer.write_record(row.cells(register)).expect("all rows are equally long");
        }
        writer.into_inner().expect("it is written to memory")
    }
}

impl StatementRow {
    fn of(entry: &Entry, register: &Register) -> Self {
        let (outcome, reason) = match entry.outcome {
            EntryOutcome::Pending => ("pending", None),
            EntryOutcome::Delivered => ("delivered", None),
            EntryOutcome::Refused(reason) => ("refused", Some(reason.to_string())),
            EntryOutcome::Refunded(reason) => ("refunded", Some(reason.to_string())),
            EntryOutcome::Suspended => ("suspended", None),
            EntryOutcome::Unknown => ("unknown", None),
            EntryOutcome::Unposted => ("unposted", None),
        };
        let contents =
            Contents { message: entry.name(), ..Contents::of(entry.id, &entry.body, register) };
        let (&Entry { position, time_ms, earliest_ms, .. }, exact_message) =
            (entry, entry.exact_name());
        Self { position, time_ms, earliest_ms, contents, exact_message, outcome, reason }
    }

    fn cells(&self, register: &Register) -> impl Iterator<Item = String> {
        let Contents { message, body } = &self.contents;
        let account = |ledger, address: &str| account_cell(register, ledger, address);
        let of_body = |it: &MessageBody| {
            [
                format!("{:?}", it.kind).to_lowercase(),
                account(message.id.lane.source, &it.from),
                account(message.id.lane.destination, &it.to),
                it.asset.clone().unwrap_or_default(),
                it.amount.map(|it| it.to_string()).unwrap_or_default(),
                text_cell(&it.data),
            ]
        };
        [self.position.to_string(), timestamp(self.time_ms), register.message_name(*message)]
            .into_iter()
            .chain(body.as_ref().map(of_body).unwrap_or_default())
            .chain([self.outcome.into(), self.reason.clone().unwrap_or_default()])
    }
}

impl StatementGap {
    fn of(Gap { missing, lane, era, sequences, period }: &Gap) -> Self {
        Self {
            missing: match missing {
                Missing::Messages => "messages",
                Missing::Outcomes => "outcomes",
                Missing::Times => "times",
            },
            source: lane.source.0,
            destination: lane.destination.0,
            era: era.0,
            start: sequences.start.0,
            end: sequences.end.0,
            from_ms: period.start,
            to_ms: period.end,
        }
    }
}

/// An account as a cell, from the form that its `address` has in JSON. It is text where that leads back to the
/// account, and can be told from any other by eye.
fn account_cell(register: &Register, ledger: LedgerId, address: &str) -> String {
    let kind = register.ledger(ledger).map(|it| it.kind);
    let bytes = address.parse::<AccountAddress>().unwrap_or_default();
    let is_visible = |it: char| it == ' ' || it.is_ascii_graphic() || it.is_alphanumeric();
    let is_text = |it: &&str| {
        let leads_back = it.parse() == Ok(bytes) || kind == Some(LedgerKind::Connector);
        kind != Some(LedgerKind::Evm)
            && leads_back
            && it.trim() == *it
            && it.chars().all(is_visible)
    };
    let text = str::from_utf8(&bytes).ok().filter(is_text).unwrap_or(address);
    let text = if is_plain(text) { text.into() } else { as_hex(&bytes) };
    format!("{}/{text}", register.ledger_name(ledger))
}

/// A payer's bytes as a cell. A spreadsheet would compute a formula, and rewrite a number, so text that
/// begins with no letter gets an apostrophe in front. Bytes that are not plain are shown in hex.
pub fn text_cell(data: &[u8]) -> String {
    match str::from_utf8(data).ok().filter(|it| is_plain(it)) {
        Some(text) if text.chars().next().is_none_or(char::is_alphabetic) => text.into(),
        Some(text) => format!("'{text}"),
        None => as_hex(data),
    }
}

/// Whether `text` is one line, in which no formula can follow a semicolon. A spreadsheet that splits at
/// semicolons ignores the quotes around all but a line's first cell.
fn is_plain(text: &str) -> bool {
    let is_harmless = |piece: &str| {
        piece.chars().find(|it| !it.is_whitespace() && *it != '"').is_none_or(char::is_alphanumeric)
    };
    !text.contains(char::is_control) && text.split(';').skip(1).all(is_harmless)
}

fn as_hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_is_no_formula_number_or_second_line_in_a_spreadsheet() {
        for text in ["=1+1", " @SUM(A1)", "-2", "\u{ff1d}1", "007", "1/2", "'x", "0x0a"] {
            assert_eq!(text_cell(text.as_bytes()), format!("'{text}"));
        }
        assert_eq!(["", "Müller; \"7\""].map(|it| text_cell(it.as_bytes())), ["", "Müller; \"7\""]);
        assert_eq!([&b"a\n=1"[..], b"\xff"].map(text_cell), ["0x610a3d31", "0xff"]);
        assert_eq!([&b"a;=1"[..], b"a; \"@"].map(text_cell), ["0x613b3d31", "0x613b202240"]);
    }
}
