//! The audit's violations. One bug can break a promise millions of times, so only a few examples of
//! each are kept.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

const EXAMPLES: usize = 3;

/// What the audit checks.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's message is its documentation")]
pub enum Promise {
    #[error("an honest replica answers for what it holds")]
    Readable,
    #[error("every block has a finality proof and follows the one before")]
    Finality,
    #[error("replicas agree")]
    Agreement,
    #[error("a message is applied only under a valid certificate of a final block")]
    Certified,
    #[error("a valid transaction becomes final")]
    Included,
    #[error("every sender gets an answer")]
    Answered,
    #[error("no invalid transaction is accepted")]
    NoInvalid,
    #[error("everything takes effect exactly once")]
    ExactlyOnce,
    #[error("a lane keeps its order")]
    Order,
    #[error("a message arrives byte for byte")]
    Intact,
    #[error("nothing is applied that was not sent")]
    NothingElse,
    #[error("every final message is applied")]
    Delivered,
    #[error("every outcome is the intended one")]
    Intended,
    #[error("what a client was told is still true")]
    Receipts,
    #[error("refused value returns to its sender")]
    Refunded,
    #[error("every asset is conserved")]
    Conserved,
    #[error("no credit exceeds a cap, and no honest source its budget")]
    Limited,
    #[error("evidence is valid and names only the guilty")]
    Accountable,
}

/// One promise that was broken.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// How often the promise was broken.
    pub count: u64,
    /// The first few occurrences.
    pub examples: Vec<String>,
}

/// Collects violations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings(BTreeMap<Promise, Violation>);

impl Findings {
    /// Notes that `promise` was broken once. `how` is called only if an example is wanted.
    pub fn add(&mut self, promise: Promise, how: impl FnOnce() -> String) {
        let violation = self.of(promise);
        violation.count += 1;
        if violation.examples.len() < EXAMPLES {
            violation.examples.push(how());
        }
    }

    /// Adds all of `other`.
    pub fn absorb(&mut self, other: Self) {
        for Violation { promise, count, examples } in other.into_violations() {
            let violation = self.of(promise);
            violation.count += count;
            violation.examples.extend(examples);
            violation.examples.truncate(EXAMPLES);
        }
    }

    /// One for each broken promise.
    pub fn into_violations(self) -> Vec<Violation> {
        self.0.into_values().collect()
    }

    fn of(&mut self, promise: Promise) -> &mut Violation {
        self.0.entry(promise).or_insert(Violation { promise, count: 0, examples: Vec::new() })
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A missing answer fails the run, but nobody was told anything wrong.
        match self.promise {
            Promise::Answered => write!(f, "unanswered: ")?,
            promise => write!(f, "\"{promise}\" is broken: ")?,
        }
        write!(f, "{}", self.examples.join("; "))?;
        match self.count - self.examples.len() as u64 {
            0 => Ok(()),
            more => write!(f, "; and {more} more"),
        }
    }
}
