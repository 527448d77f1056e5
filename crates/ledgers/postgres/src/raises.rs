//! Tells the error that a `RAISE` statement raises from an error in that statement's arguments.
//!
//! The first refuses an effect, and the second may pass. They look alike in PL/pgSQL, but a client is told
//! which of the server's routines has reported an error. So `apply.sql` lets each kind reach the connector once.

use serde_json::{Value, json};

/// The most kinds that one session learns. A further one fails its step, and so begins a new session.
const MAX_KINDS: usize = 256;

/// The SQLSTATEs with which the routine for `RAISE` fails by itself: for a null option, a repeated one, and
/// a bare `RAISE` outside a handler. Their messages have that keyword in every language.
const MALFORMED: [&str; 3] = ["22004", "42601", "0Z002"];

/// The kinds of error at a `RAISE` statement that a session has seen.
#[derive(Default)]
pub(crate) struct Raises(Vec<Value>);

impl Raises {
    /// Notes a step's error, and returns whether it is of a new kind, so that the step should be repeated.
    pub fn learn(&mut self, error: &tokio_postgres::Error) -> bool {
        let Some(error) = error.as_db_error() else { return false };
        let (code, stack) = (error.code().code(), error.where_().unwrap_or_default());
        let is_malformed = MALFORMED.contains(&code) && error.message().contains("RAISE");
        let is_explicit = error.routine() == Some("exec_stmt_raise") && !is_malformed;
        let kind = json!({ "code": code, "stack": stack, "is_explicit": is_explicit });
        let is_new = stack.contains("RAISE")
            && !code.starts_with("TW")
            && self.0.len() < MAX_KINDS
            && !self.0.contains(&kind);
        self.0.extend(is_new.then_some(kind));
        is_new
    }

    pub fn kinds(&self) -> &[Value] {
        &self.0
    }
}
