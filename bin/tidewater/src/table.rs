//! Formats tables and lists for a terminal.

use std::fmt;

/// A longer table is summarised, unless the user names a ledger.
pub const MAX_ROWS: usize = 140;
/// The most items that [`abridged`] names.
const MAX_NAMED: usize = 40;

/// Rows under a heading. By default the first column is left-aligned, and the others are
/// right-aligned.
pub struct Table {
    rows: Vec<Vec<String>>,
    left_columns: usize,
}

impl Table {
    pub fn new(heading: impl IntoIterator<Item = impl ToString>) -> Self {
        let mut table = Self { rows: Vec::new(), left_columns: 1 };
        table.row(heading);
        table
    }

    /// Left-aligns every column.
    pub fn left_aligned(self) -> Self {
        Self { left_columns: usize::MAX, ..self }
    }

    pub fn row(&mut self, cells: impl IntoIterator<Item = impl ToString>) {
        self.rows.push(cells.into_iter().map(|cell| cell.to_string()).collect());
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut widths = Vec::new();
        for row in &self.rows {
            widths.resize(widths.len().max(row.len()), 0);
            widths
                .iter_mut()
                .zip(row)
                .for_each(|(width, cell)| *width = cell.chars().count().max(*width));
        }
        for row in &self.rows {
            let pad = |(column, (cell, &width)): (usize, (&String, &usize))| {
                if column < self.left_columns {
                    format!("{cell:<width$}")
                } else {
                    format!("{cell:>width$}")
                }
            };
            let cells: Vec<_> = row.iter().zip(&widths).enumerate().map(pad).collect();
            writeln!(f, "{}", cells.join("   ").trim_end())?;
        }
        Ok(())
    }
}

/// Joins the items with commas, as in `0, 2, 5`.
pub fn comma_separated(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

/// Like [`comma_separated`], but a long list ends with how many more there are.
pub fn abridged(items: impl IntoIterator<Item = impl ToString>) -> String {
    let mut items = items.into_iter();
    match (comma_separated(items.by_ref().take(MAX_NAMED)), items.count()) {
        (named, 0) => named,
        (named, more) => format!("{named} and {more} more"),
    }
}
