//! Reads a day from the archives of its two ledgers.

use std::io::Write;

use futures::future::{join, join3};
use tidewater_aggregator::load_stored_changes;
use tidewater_protocol::{Decode, Encode, Lane};
use tokio::time::timeout;

use super::file::{Head, write_frame};
use super::tally::Tally;
use super::{Answer, Closing, DAY_FILE_MAGIC, NoFigure, Part, Question, Terms};
use crate::lookup::LEDGER_TIMEOUT;
use crate::{Archives, pb};

impl Archives {
    /// Returns the verified figure for `terms`, and writes the day's file to `file`.
    pub async fn close(&self, terms: &Terms, mut file: impl Write) -> Result<Closing, NoFigure> {
        let [out, back] = terms.lanes();
        let frozen = join(self.is_frozen(out), self.is_frozen(back));
        let changes = load_stored_changes(&self.network, &self.dialer);
        let (eras, frozen, _) = join3(self.newest_eras(out), frozen, changes).await;
        // After a fork, nobody knows yet which blocks and receipts will stand.
        if frozen.0 == Some(true) || frozen.1 == Some(true) {
            return Err(NoFigure::NotYet("evidence has frozen a lane between the two".into()));
        }
        let network = self.network.latest();
        let head = Head::new(terms, &network);
        let genesis = head.genesis(&network)?;
        file.write_all(DAY_FILE_MAGIC)?;
        write_frame(&mut file, &head)?;
        let next = async |lane: Lane, question: Question| {
            let Answer { source_era, destination_era, part } = self.part(lane, question).await?;
            let (source, destination) = if lane == out { eras } else { (eras.1, eras.0) };
            let has_receipts = matches!(part, Part::Runs(_));
            if source_era < source || has_receipts && destination_era < destination {
                let name = network.register().ledger_name(lane.source);
                let why = format!("the archive of ledger {name} has yet to follow a recovery");
                return Err(NoFigure::NotYet(why));
            }
            write_frame(&mut file, &part)?;
            Ok(part)
        };
        let closing = Tally::new(terms.clone(), &genesis).complete(next).await?;
        // A silent ledger may hold such evidence, or have been recovered.
        let silent = match frozen {
            (Some(_), Some(_)) => return Ok(closing),
            (None, _) => out.destination,
            (_, None) => back.destination,
        };
        let name = network.register().ledger_name(silent);
        Err(NoFigure::NotYet(format!("ledger {name} does not answer whether its lane is frozen")))
    }

    async fn part(&self, lane: Lane, question: Question) -> Result<Answer, NoFigure> {
        let request = pb::DayRequest { question: (lane.destination, question).to_bytes() };
        let reply = self.call(lane.source, |mut it| async move { it.day(request).await }).await?;
        Ok(Answer::from_bytes(reply.answer).map_err(|it| self.unavailable(lane.source, it))?)
    }

    /// Whether the destination says that `lane` is frozen. `None` if it does not answer.
    async fn is_frozen(&self, lane: Lane) -> Option<bool> {
        let lanes = timeout(LEDGER_TIMEOUT, self.client.inbound(lane.destination)).await;
        Some(lanes.ok()?.ok()?.iter().any(|it| it.source == lane.source && it.frozen))
    }
}
