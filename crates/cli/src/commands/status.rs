//! `tidewater status`: how far a message has come, and what it waits for.
//!
//! An outcome rests on a verified receipt. That there is none holds only as of a recent final block.

use std::process::ExitCode;

use anyhow::{Result, bail};
use indicatif::HumanCount;
use serde::Serialize;
use tidewater_client::{Client, MessageStatus};
use tidewater_proof::{Lane, MessageId};
use tidewater_wire::InboundLane;

use crate::fate::Fate;
use crate::online::with_client;
use crate::output::Output;
use crate::place::{Place, check_message};

#[derive(clap::Args)]
pub struct Args {
    /// The message, as SOURCE/DESTINATION/SEQUENCE
    message: MessageId,

    #[command(flatten)]
    place: Place,
}

#[derive(Serialize)]
struct Status {
    message: MessageId,
    /// `final`, `applied`, `refused`, `refunded`, or `pruned`: settled, and past the retention.
    stage: &'static str,
    waiting_for: Option<String>,
    receipt: Option<Fate>,
    /// Whether the source knows that it is settled.
    acknowledged: bool,
}

pub fn run(Args { message, place }: Args, out: Output) -> Result<ExitCode> {
    with_client(&place, async |site, client| {
        check_message(site.network(), message)?;
        let status = Status::of(message, client).await?;
        out.result(&status, &status)?;
        Ok(ExitCode::SUCCESS)
    })
}

impl Status {
    async fn of(message: MessageId, client: &Client) -> Result<Self> {
        let (found, reverse) =
            tokio::join!(client.status(message), inbound(message.lane.reverse(), client));
        let acknowledged = reverse.is_some_and(|lane| lane.acknowledged > message.sequence.0);
        let mut status =
            Self { message, stage: "final", waiting_for: None, receipt: None, acknowledged };
        match found {
            Ok(MessageStatus::Applied(receipt)) => {
                let fate = Fate::of(message, &receipt)?;
                let returned = fate
                    .refund
                    .zip(reverse)
                    .is_some_and(|(refund, lane)| lane.cursor > refund.sequence);
                status.stage = if returned { "refunded" } else { fate.stage() };
                status.receipt = Some(fate);
            }
            Ok(MessageStatus::Pruned) => status.stage = "pruned",
            _ if !client.is_sent(message).await? => {
                bail!(
                    "there is no message {message} yet: `tidewater lanes` shows how many each lane has"
                )
            }
            Ok(MessageStatus::Pending { .. }) => {
                status.waiting_for = Some(obstacle(message, inbound(message.lane, client).await))
            }
            Err(_) => status.waiting_for = Some(obstacle(message, None)),
        }
        Ok(status)
    }
}

async fn inbound(lane: Lane, client: &Client) -> Option<InboundLane> {
    client.inbound(lane.destination).await.ok()?.into_iter().find(|it| it.source == lane.source)
}

fn obstacle(message: MessageId, lane: Option<InboundLane>) -> String {
    match lane {
        None => format!("ledger {}, which does not answer", message.lane.destination),
        Some(lane) if lane.frozen => "a recovery: evidence has frozen its lane".into(),
        Some(lane) if lane.cursor < message.sequence => {
            format!(
                "the {} ahead of it on its lane",
                HumanCount(message.sequence.0 - lane.cursor.0)
            )
        }
        Some(_) => "a quorum of validators to certify it, and a relayer to deliver it".into(),
    }
}

impl std::fmt::Display for Status {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (message, source) = (self.message, self.message.lane.source);
        writeln!(f, "Message {message} is {}.", self.stage)?;
        match (&self.receipt, &self.waiting_for) {
            (Some(fate), _) => writeln!(f, "{fate}"),
            (_, Some(obstacle)) => writeln!(f, "It waits for {obstacle}."),
            _ => writeln!(f, "It was applied or refused so long ago that its receipt is gone."),
        }?;
        if self.acknowledged {
            writeln!(f, "Ledger {source} has the acknowledgement.")
        } else {
            Ok(())
        }
    }
}
