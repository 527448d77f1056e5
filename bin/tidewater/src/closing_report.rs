//! How `positions --day` and `verify` show closing figures.

use serde::Serialize;
use tidewater_archive::{Closing, Day, timestamp};
use tidewater_protocol::{Decimal, Register};

use crate::table::Table;

/// One pair of ledgers, one day and one asset.
#[derive(Serialize)]
pub struct Figure {
    day: Day,
    debtor: String,
    creditor: String,
    asset: String,
    owed: Decimal,
    paid_by_debtor: Decimal,
    paid_by_creditor: Decimal,
    /// The number of payments in both directions.
    payments: u64,
    /// The settlements, of any day, that were sent on this one. They are in no other column.
    settlements: Decimal,
}

const COLUMNS: [&str; 9] = [
    "day",
    "debtor",
    "creditor",
    "asset",
    "owed",
    "paid_by_debtor",
    "paid_by_creditor",
    "payments",
    "settlements",
];

impl Figure {
    /// One for each asset of which anything was delivered.
    pub fn all(closing: &Closing, register: &Register) -> Vec<Self> {
        let figure = |asset| {
            let (debtor, creditor, owed) = closing.net(asset);
            let (out, back) = (debtor.sum(asset), creditor.sum(asset));
            let decimal = |minor| register.decimal(asset, minor);
            let unknown = || format!("minor units of asset {asset}");
            Self {
                day: closing.terms.day,
                debtor: register.ledger_name(debtor.lane.source),
                creditor: register.ledger_name(creditor.lane.source),
                asset: register.asset(asset).map_or_else(unknown, |it| it.name.clone()),
                owed: decimal(owed),
                paid_by_debtor: decimal(out.paid),
                paid_by_creditor: decimal(back.paid),
                payments: out.count + back.count,
                settlements: decimal(out.settled.saturating_add(back.settled)),
            }
        };
        closing.assets().into_iter().map(figure).collect()
    }

    fn cells(&self, show: impl Fn(Decimal) -> String) -> Vec<String> {
        let names = [&self.debtor, &self.creditor, &self.asset].map(String::clone);
        let amounts = [self.owed, self.paid_by_debtor, self.paid_by_creditor].map(&show);
        let rest = [self.payments.to_string(), show(self.settlements)];
        [self.day.to_string()].into_iter().chain(names).chain(amounts).chain(rest).collect()
    }
}

pub fn table(figures: &[Figure]) -> String {
    let mut table = Table::new(COLUMNS.map(|column| column.replace('_', " ")));
    figures.iter().for_each(|figure| table.row(figure.cells(|it| format!("{it:#}"))));
    if figures.is_empty() { String::new() } else { format!("{table}\n") }
}

/// Names and amounts hold no comma or quote, so no cell needs quoting.
pub fn csv(figures: &[Figure]) -> String {
    let rows = figures.iter().map(|it| it.cells(|it| it.to_string()).join(","));
    Vec::from_iter([COLUMNS.join(",")].into_iter().chain(rows)).join("\n")
}

pub fn describe_period(day: Day, period: &std::ops::Range<u64>) -> String {
    format!("Day {day} runs from {} to before {}.", timestamp(period.start), timestamp(period.end))
}
