//! A statement: a CSV file in which another ledger's operators name the lost payments that no ledger
//! can prove any more (limits.md, "Lost transfers").

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim, Writer};
use tidewater_protocol::{
    AccountAddress, AssetId, Era, Lane, LedgerId, LostTransfer, MessageId, MessageName, Register,
};

/// The header of a statement that has only the required columns.
const HEADER: &str = "message,sender,amount,asset,payee";

/// The payments of a statement, checked against the register.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Statement(Vec<StatedPayment>);

/// One line of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StatedPayment {
    /// The line's number in its file, from 1.
    pub line: u64,
    /// The payment's lane and number.
    pub message: MessageId,
    /// Its sender, on the lane's source.
    pub sender: AccountAddress,
    /// Its payee, on the lane's destination.
    pub payee: AccountAddress,
    /// Whether the line says that the restored ledger's account was opened after the backup.
    pub is_of_lost_account: bool,
    /// Whether the line says that it may be one of the sends that wait in a restored database.
    pub(crate) may_be_waiting: bool,
    value: (AssetId, u128),
    /// The era in the payment's id. It cannot have been applied in an earlier one.
    earliest_era: Era,
    /// The era in which it was applied, if the line says so.
    era: Option<Era>,
}

/// The position of each column.
struct Columns {
    message: usize,
    sender: usize,
    amount: usize,
    asset: usize,
    payee: usize,
    era: Option<usize>,
    lost_account: Option<usize>,
    may_be_waiting: Option<usize>,
    count: usize,
}

impl Statement {
    /// The size of the largest file, in bytes.
    pub const MAX_BYTES: usize = 16 << 20;

    /// Parses a statement of the payments that `source` has sent.
    pub fn parse(text: &str, source: LedgerId, register: &Register) -> Result<Self> {
        let mut reader = ReaderBuilder::new()
            .has_headers(false)
            .flexible(true)
            .trim(Trim::All)
            .from_reader(text.as_bytes());
        let is_blank = |row: &StringRecord| row.iter().all(str::is_empty);
        let mut rows = reader.records().filter(|row| !row.as_ref().is_ok_and(is_blank));
        let columns = Columns::of(&rows.next().transpose()?.unwrap_or_default())?;
        let payments = rows.map(|row| {
            let row = row?;
            let line = row.position().map_or(0, |it| first_line(text, it));
            columns.parse(&row, line, source, register).with_context(|| format!("in line {line}"))
        });
        let payments = payments.collect::<Result<Vec<_>>>()?;
        ensure!(!payments.is_empty(), "it names no payment");
        Ok(Self(payments))
    }

    /// The text of a statement that names these `transfers` of `lane`, for its restored source. The
    /// `lost_accounts` are the senders that were opened after its backup.
    pub fn text(
        lane: Lane,
        transfers: &[LostTransfer],
        lost_accounts: &BTreeSet<AccountAddress>,
        register: &Register,
    ) -> Result<String> {
        let [source, destination] =
            [lane.source, lane.destination].map(|it| register.ledger_name(it));
        let mut writer = Writer::from_writer(Vec::new());
        writer.write_record(HEADER.split(',').chain(["era", "lost_account", "may_be_waiting"]))?;
        let flag = |is_set| if is_set { "yes" } else { "no" }.to_owned();
        for &LostTransfer { era, sequence, from, to, asset, amount } in transfers {
            writer.write_record([
                format!("{source}/{destination}/{sequence}"),
                format!("{source}/{from}"),
                register.decimal(asset, amount).to_string(),
                register.asset_name(asset),
                format!("{destination}/{to}"),
                era.to_string(),
                flag(lost_accounts.contains(&from)),
                flag(!register.is_reference(lane.source)),
            ])?;
        }
        Ok(String::from_utf8(writer.into_inner()?)?)
    }

    /// The payments, in the file's order.
    pub fn payments(&self) -> &[StatedPayment] {
        &self.0
    }

    /// The payments, so that a ledger's own spelling can replace their addresses.
    pub fn payments_mut(&mut self) -> &mut [StatedPayment] {
        &mut self.0
    }
}

/// The line on which a record begins. The reader gives the position before the line ends that it skips.
fn first_line(text: &str, position: &csv::Position) -> u64 {
    let skipped = text.bytes().skip(position.byte() as usize).take_while(|it| b"\r\n".contains(it));
    position.line() + skipped.filter(|it| *it == b'\n').count() as u64
}

impl Columns {
    fn of(header: &StringRecord) -> Result<Self> {
        ensure!(
            !header.iter().any(|name| name.contains([';', '\t'])),
            "its columns are separated by semicolons or tabs: save it with commas, and with a decimal point in the amounts"
        );
        let optional = |name: &str| {
            let mut found = (0..header.len()).filter(|it| header[*it].eq_ignore_ascii_case(name));
            let first = found.next();
            ensure!(found.next().is_none(), "it has two columns named `{name}`");
            Ok(first)
        };
        let required = |name: &str| {
            optional(name)?.ok_or_else(|| {
                anyhow!("it has no column `{name}`: a statement is CSV, and begins with the header `{HEADER}`")
            })
        };
        Ok(Self {
            message: required("message")?,
            sender: required("sender")?,
            amount: required("amount")?,
            asset: required("asset")?,
            payee: required("payee")?,
            era: optional("era")?,
            lost_account: optional("lost_account")?,
            may_be_waiting: optional("may_be_waiting")?,
            count: header.len(),
        })
    }

    fn parse(
        &self,
        row: &StringRecord,
        line: u64,
        source: LedgerId,
        register: &Register,
    ) -> Result<StatedPayment> {
        // An unclosed quote would make one field of all later payments.
        ensure!(
            !row.as_slice().contains(['\n', '\r']),
            "a field runs over several lines: close its quotes, or remove its line breaks"
        );
        let (found, expected) = (row.len(), self.count);
        ensure!(found == expected, "it has {found} fields, and the header has {expected}");
        let given = |column: Option<usize>| column.map(|it| &row[it]).filter(|it| !it.is_empty());
        let parse_era = |text: &str| {
            text.parse().map(Era).map_err(|_| anyhow!("{text:?} is no era: write its number"))
        };
        let MessageName { id: message, era: earliest_era } =
            register.parse_message(&row[self.message])?;
        let name = register.ledger_name(source);
        ensure!(message.lane.source == source, "that is not a message of ledger {name}");
        let flag = |column, name| match given(column).map(str::to_lowercase).as_deref() {
            None | Some("no") => Ok(false),
            Some("yes") => Ok(true),
            Some(other) => bail!("`{name}` is {other:?}: write yes, no or nothing"),
        };
        Ok(StatedPayment {
            line,
            message,
            sender: parse_account(&row[self.sender], source, register).context("in `sender`")?,
            payee: parse_account(&row[self.payee], message.lane.destination, register)
                .context("in `payee`")?,
            is_of_lost_account: flag(self.lost_account, "lost_account")?,
            may_be_waiting: flag(self.may_be_waiting, "may_be_waiting")?,
            value: register.parse_payment(&row[self.asset], &row[self.amount])?,
            earliest_era,
            era: given(self.era).map(parse_era).transpose()?,
        })
    }
}

/// Parses an account of `ledger`, written `LEDGER/ADDRESS`, or `ADDRESS` if that has no slash.
fn parse_account(text: &str, ledger: LedgerId, register: &Register) -> Result<AccountAddress> {
    let (named, address) = match text.contains('/') {
        true => register.parse_account(text)?,
        false => (ledger, text.parse()?),
    };
    ensure!(!address.is_empty(), "it names no account");
    ensure!(named == ledger, "{text:?} is not on ledger {}", register.ledger_name(ledger));
    Ok(address)
}

impl StatedPayment {
    /// The transfer, which was applied in one of the `lost` eras. Its era is never guessed: an era
    /// and a number identify a payment, so a wrong guess would debit one twice, or leave one out.
    pub(crate) fn transfer(&self, lost: RangeInclusive<Era>) -> Result<LostTransfer> {
        let (sequence, (asset, amount)) = (self.message.sequence, self.value);
        let (first, last) = (self.earliest_era.max(*lost.start()), *lost.end());
        ensure!(
            self.era.is_some() || first >= last,
            "eras {first} to {last} may each have had a message {sequence}: name the one in which it was applied, in a column `era`"
        );
        let era = self.era.unwrap_or(first);
        ensure!(era >= self.earliest_era, "its id is of a later era than {era}");
        ensure!(lost.contains(&era), "message {sequence} is of era {era}, which is not a lost one");
        Ok(LostTransfer { era, sequence, from: self.sender, to: self.payee, asset, amount })
    }
}
