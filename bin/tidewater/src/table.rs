//! Formats tables and lists for a terminal.

use std::fmt;

pub use tidewater_gateway::comma_separated;

/// A longer table is summarised, unless the user names a ledger.
pub const MAX_ROWS: usize = 140;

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
