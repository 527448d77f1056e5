//! `tidewater recovery reconcile`: signs, as one governor of a restored ledger, what each other ledger
//! has recorded of its lost history (protocol.md, section 6, "After a restore").

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_cli::Output;
use tidewater_gateway::Contents;
use tidewater_governance::{
    DebitedAgain, LostHistory, PlannedReconciliation, ReconciliationError, ReconciliationInput,
    Statement, plan_reconciliation, reconciliation_submissions,
};
use tidewater_ledger_client::Client;
use tidewater_ledger_state::{Body, Content, Loss};
use tidewater_net::durable_file;
use tidewater_protocol::{
    Bytes, Decimal, Era, Lane, LedgerId, LedgerKind, LostSend, MessageId, MessageName, Pause,
    Reconciliation, ReconciliationPage, RecoveryProof, Sequence, Submission,
};

use super::plan::Plan;
use super::{REPEAT_ADVICE, SigningArgs, abandoned, defer, export, owed, statement};
use crate::connection::{retry, while_answering};
use crate::consent::ask_to_sign;
use crate::governance::GovernanceClient;
use crate::message_text::describe_message;
use crate::names;
use crate::network_dir::NetworkDirArg;
use crate::sender::is_transient;

/// What an order says of one pair of lanes.
#[derive(Serialize)]
struct Report {
    /// How many of the other ledger's messages are delivered again with the outcome that it has.
    known: u64,
    /// How many of those it knows to be refused.
    refused: usize,
    /// How many are delivered again although it has pruned their outcomes.
    in_doubt: u64,
    /// Whether `lost` has every lost transfer, notice and contract's message that it has applied.
    is_complete: bool,
    lost: Vec<Row>,
    /// How many of those are from the plan alone. They come first, or after a statement's.
    unchecked: usize,
    /// A statement of the lost payments that it has made claims, if `lost` lacks any.
    claimed: Option<String>,
    /// The value that it has credited for those, by the asset's name.
    worth: BTreeMap<String, Decimal>,
}

#[derive(Serialize)]
struct Row {
    message: MessageName,
    sender: String,
    is_delivered: bool,
    /// Absent if the other ledger has pruned it since the first governor signed.
    contents: Option<Contents>,
    #[serde(skip)]
    words: String,
}

#[derive(Serialize)]
#[serde(tag = "stage", rename_all = "lowercase")]
enum Stage {
    Unanswered {
        why: String,
    },
    /// The other ledger is gone and silent, and only its own lanes wait for it.
    Gone,
    Signed {
        signed: usize,
        needed: usize,
        report: Report,
    },
    Reconciled {
        report: Option<Report>,
    },
}

pub async fn run(
    signing: &SigningArgs,
    with: &[LedgerId],
    statement: Option<PathBuf>,
    governance: &GovernanceClient,
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<ExitCode> {
    let (mut plan, governor) = signing.open(&governance.genesis)?;
    let (ledger, timeout) = (governor.ledger, signing.wait.timeout);
    let name = names::ledger(ledger);
    let unread = || format!("cannot read ledger {name}, which must have begun its new era first");
    let lanes = retry(timeout, is_transient, async || client.limits(ledger).await).await;
    let lanes = lanes.with_context(unread)?;
    let statement = match &statement {
        Some(file) => {
            statement::load(file, ledger, ledger, &governance.network, client, timeout).await?
        }
        None => Statement::default(),
    };
    let known = governance.genesis.ledger_ids().count();
    let names_none = with.len() == known;
    let (mut stages, mut unadopted, mut text) = (Vec::new(), Vec::new(), String::new());
    for summary in lanes.iter().filter(|it| it.source != ledger && with.contains(&it.source)) {
        let (lane, other) =
            (Lane { source: summary.source, destination: ledger }, names::ledger(summary.source));
        let Some(loss) = summary.loss else {
            if let Some(line) = undebited_line(&statement, lane.reverse(), client, timeout).await? {
                let why = format!(
                    "its lanes are reconciled already, without the payment in line {line} of the statement. Give such lines to `tidewater limits debit`"
                );
                writeln!(text, "Nothing was signed about ledger {other}: {why}")?;
                stages.push((lane, Stage::Unanswered { why }));
                continue;
            }
            writeln!(
                text,
                "The lanes to and from ledger {other} do not wait for a reconciliation."
            )?;
            stages.push((lane, Stage::Reconciled { report: None }));
            continue;
        };
        // A gone ledger is read if it runs again, but only `--with` waits for it.
        let is_optional = names_none && governance.network.is_gone(lane.source);
        if is_optional && client.newest(lane.source).await.is_err() {
            // Rule 8.9: closing a lane defers its reconciliation.
            if summary.pause == Some(Pause::Closed)
                || defer::confirm(lane, loss, &plan, &governor, signing, governance).await?
            {
                writeln!(text, "Ledger {other} is gone, and ledger {name} goes on without it.")?;
                stages.push((lane, Stage::Gone));
                continue;
            }
            let why = format!(
                "it is gone, and does not answer. If it has paid or been paid since the backup, start it again. If not, go on with `--without {other}`"
            );
            writeln!(text, "Nothing was signed about ledger {other}, so its lanes wait: {why}")?;
            stages.push((lane, Stage::Unanswered { why }));
            continue;
        }
        let checked = async {
            let warning = abandoned::check(lane.reverse(), signing, client).await?;
            if statement.payments().iter().any(|it| it.message.lane == lane.reverse()) {
                statement::outbound_losses(
                    &statement,
                    lane.reverse(),
                    loss.new_era,
                    client,
                    timeout,
                )
                .await?;
            }
            anyhow::Ok((warning, read(lane, loss, &plan, signing, governance, client).await?))
        };
        let (warning, (history, adopted, cursor, owed)) = match checked.await {
            Ok(read) => read,
            Err(error) => {
                writeln!(
                    text,
                    "Nothing was signed about ledger {other}, so its lanes wait: {error:#}"
                )?;
                stages.push((lane, Stage::Unanswered { why: format!("{error:#}") }));
                continue;
            }
        };
        let source_era = history.order.source_era;
        let input = ReconciliationInput {
            loss,
            statement: &statement,
            draft: plan.reconciliation(lane, loss.new_era),
            has_waiting_sends: !names::register().is_reference(ledger),
            is_overridden: signing.overriding.is_given,
        };
        let planned = plan_reconciliation(history, input);
        if adopted < source_era && !matches!(planned, Err(ReconciliationError::UnstatedClaims(_))) {
            let plan = signing.plan.display();
            let adopt = format!("recovery adopt {plan} --from {other} --key GOVERNOR_KEY");
            writeln!(
                text,
                "Ledger {name} lacks the adoption of ledger {other}'s era {source_era}, and the lane from it stands until your governors have signed `{}`.",
                dir_arg.suggest(&adopt)
            )?;
            unadopted.push(lane.source);
        }
        let PlannedReconciliation { history, unchecked, is_completeness_unchecked } = match planned
        {
            Ok(planned) => planned,
            Err(error) => {
                let why = explain(error, lane, dir_arg)?;
                writeln!(
                    text,
                    "Nothing was signed about ledger {other}, so its lanes wait: {why}"
                )?;
                stages.push((lane, Stage::Unanswered { why }));
                continue;
            }
        };
        let LostHistory { mut order, pages, bodies, claimed } = history;
        let claimed = match claimed.is_empty() {
            true => None,
            false => Some(
                export::text(lane.reverse(), &claimed, &governance.network, client, timeout)
                    .await?,
            ),
        };
        let report = Report {
            unchecked,
            claimed,
            ..Report::of(&order, &pages, &bodies, cursor, loss.backup_era)
        };
        let mut question = report.describe(lane, governance, dir_arg)? + &warning;
        if is_completeness_unchecked {
            question += "That the list is complete is from the plan, and could NOT be checked. If it is not, a refund of a payment that it lacks is dropped.\n";
        }
        if loss.backup_era.next() < loss.new_era {
            question += "The lost history had a recovery. If its committee had forged messages, this list has those too.\n";
        }
        question += &owed::describe(&owed);
        ask_to_sign(&question, out)?;
        report.keep(&signing.plan, lane.source, loss.new_era)?;
        plan.set_reconciliation(&order, &pages);
        order.approvals = plan.sign(&governor, order.digest(governance.genesis.network));
        let mut claims = owed.claims(summary.next_order);
        for it in &mut claims {
            it.approvals = plan.sign(&governor, it.digest(governance.genesis.network));
        }
        plan.save(&signing.plan)?;
        let signed =
            claims.iter().map(|it| it.approvals.len()).fold(order.approvals.len(), Ord::min);
        let needed = governor.quorum;
        if signed < needed {
            writeln!(
                text,
                "The reconciliation with ledger {other} has {signed} of the {needed} signatures that it needs. \
                 Pass the plan on to another of ledger {name}'s governors."
            )?;
            stages.push((lane, Stage::Signed { signed, needed, report }));
            continue;
        }
        for submission in reconciliation_submissions(claims, &order, pages) {
            let submitted =
                governance.submit_until_executed(ledger, submission, signing.wait).await;
            submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
        }
        writeln!(text, "Ledger {name} is reconciled with ledger {other}.")?;
        stages.push((lane, Stage::Reconciled { report: Some(report) }));
    }
    // The ledger waits for each of its lanes, also for one whose source this command has not found.
    let unknown = lanes.iter().filter(|it| it.source.index() >= known && it.loss.is_some());
    for source in unknown.map(|it| it.source).filter(|_| names_none) {
        let why = "no ledger or validator has shown how it joined".to_owned();
        writeln!(text, "Nothing was signed about ledger {source}, so its lanes wait: {why}")?;
        stages.push((Lane { source, destination: ledger }, Stage::Unanswered { why }));
    }
    #[derive(Serialize)]
    struct Outcome {
        lane: Lane,
        #[serde(flatten)]
        stage: Stage,
    }
    let in_effect =
        stages.iter().all(|(_, it)| matches!(it, Stage::Reconciled { .. } | Stage::Gone));
    let is_unanswered = stages.iter().any(|(_, it)| matches!(it, Stage::Unanswered { .. }));
    let waits = |lane: &Lane| lanes.iter().any(|it| it.source == lane.source && it.loss.is_some());
    if stages.iter().any(|(lane, it)| matches!(it, Stage::Unanswered { .. }) && waits(lane)) {
        text += match governance.genesis.ledger(ledger)?.kind == LedgerKind::Reference {
            true => {
                "No transfer leaves for any ledger until all are reconciled, unless your governors add --without and name the rest.\n"
            }
            false => {
                "Keep the applications stopped until all ledgers are reconciled, or they can spend again what they had paid there.\n"
            }
        };
    }
    let lanes = Vec::from_iter(stages.into_iter().map(|(lane, stage)| Outcome { lane, stage }));
    out.result(&json!({ "lanes": lanes, "in_effect": in_effect, "unadopted": unadopted }), text)?;
    Ok(ExitCode::from(u8::from(is_unanswered)))
}

/// The first line of `statement` with a payment on `lane` that its source has not debited again.
async fn undebited_line(
    statement: &Statement,
    lane: Lane,
    client: &Client,
    timeout: Duration,
) -> Result<Option<u64>> {
    let mut stated = statement.payments().iter().filter(|it| it.message.lane == lane).peekable();
    if stated.peek().is_none() {
        return Ok(None);
    }
    let read = async || client.lost_transfers(lane.source, lane.destination, u64::MAX).await;
    let sent = retry(timeout, is_transient, read).await?.sent;
    let debited = owed::debited_from(sent, lane, client, timeout).await?.transfers;
    let debited = BTreeSet::from_iter(debited.iter().map(|it| it.sequence));
    Ok(stated.find(|it| !debited.contains(&it.message.sequence)).map(|it| it.line))
}

/// What a governor can do about the `error` of one lane. A bad statement ends the whole command.
fn explain(error: ReconciliationError, lane: Lane, dir_arg: &NetworkDirArg) -> Result<String> {
    let [other, name] = [lane.source, lane.destination].map(names::ledger);
    match error {
        ReconciliationError::Statement(error) => {
            Err(error.context(format!("about ledger {other}")))
        }
        ReconciliationError::UnstatedClaims(count) => {
            let export = dir_arg.suggest(&format!("recovery statement {name}/{other} claims.csv"));
            Ok(format!(
                "it has made claims of {count} lost payments, which may wait in your backup, and could then leave again. \
                 Export them with `{export}`, check that file, and add `--statement claims.csv`. If they are false, add --override"
            ))
        }
        ReconciliationError::UncheckedDraft(count) => Ok(format!(
            "the plan lists {count} older payments and notices, of which it has no record now. \
             Anybody who had the plan could have added them. Add --override to be shown them, and agree only if that ledger's operators confirm them. \
             To sign without them, delete `reconciliations` from the plan"
        )),
    }
}

/// Reads the records of the lane's source once they are final, and the lane's adopted era and cursor.
async fn read(
    lane: Lane,
    loss: Loss,
    plan: &Plan,
    signing: &SigningArgs,
    governance: &GovernanceClient,
    client: &Client,
) -> Result<(LostHistory, Era, Sequence, DebitedAgain)> {
    let timeout = signing.wait.timeout;
    let proof = async || -> Result<RecoveryProof> {
        match governance.history(lane.destination).await?.recovery() {
            Some(proof) if proof.recovery.era >= loss.new_era => Ok(proof.clone()),
            _ => bail!("the recovery cannot be read yet"),
        }
    };
    let proof = retry(timeout, |_| true, proof).await?;
    // Until it knows that the era has ended, a relayer could still bring it more of the lost history.
    governance
        .submit_until_executed(lane.source, Submission::EraEnded(proof), signing.wait)
        .await?;
    let lanes = retry(timeout, is_transient, async || client.inbound(lane.source).await).await?;
    let is_frozen = lanes.iter().any(|it| it.source == lane.destination && it.frozen);
    ensure!(
        !is_frozen || signing.overriding.is_given,
        "it has frozen the lane from your ledger, so a certificate does not show that your ledger sent a payment. \
         If the list is to be debited all the same, add --override, and read it before you agree"
    );
    let mut committees = governance.known_committees().await?;
    committees.push(plan.committee(&governance.genesis)?.0);
    let read = async || {
        let header = client.newest(lane.destination).await?.header().clone();
        let adopted = header.adopted.get(lane.source.index()).copied().unwrap_or_default();
        let history = client.lost_history(lane, loss, &committees);
        let mut history = while_answering(client, lane.source, timeout, history).await?;
        let cursor = Sequence(header.cursor(lane.source));
        if cursor < history.order.known_from {
            let older = client.older_refusals(lane, loss, cursor..history.order.known_from);
            while_answering(client, lane.source, timeout, older).await?.add_to(&mut history);
        }
        Ok((history, adopted, cursor))
    };
    let (history, adopted, cursor) =
        retry(timeout, |_: &tidewater_ledger_client::Error| true, read).await?;
    let owed = owed::read(lane, history.order.source_era, governance, client, signing.wait).await?;
    Ok((history, adopted, cursor, owed))
}

impl Report {
    /// Saves the report beside `plan`. Once its order is executed, no command can list it again.
    fn keep(&self, plan: &Path, peer: LedgerId, era: Era) -> Result<()> {
        let file =
            plan.with_added_extension(format!("lost-{}-era-{era}.json", names::ledger(peer)));
        durable_file::create_private(&file, &serde_json::to_vec(self)?)
            .with_context(|| format!("cannot write {}, so this was not signed", file.display()))
    }

    fn of(
        order: &Reconciliation,
        pages: &[ReconciliationPage],
        bodies: &[Bytes],
        cursor: Sequence,
        backup_era: Era,
    ) -> Self {
        let (register, mut worth) = (names::register(), BTreeMap::<_, u128>::new());
        let undated = |digest| LostSend::dated(digest, 0);
        let digest = |bytes: &[u8]| Some(undated(Body::parse(bytes)?.lost_digest()));
        let bodies = BTreeMap::from_iter(bodies.iter().filter_map(|it| Some((digest(it)?, it))));
        let sends = || pages.iter().flat_map(|page| &page.sends);
        for (asset, amount) in sends().filter_map(|it| it.paid()) {
            let sum = worth.entry(asset).or_default();
            *sum = sum.saturating_add(amount);
        }
        let lost = sends().map(|send| {
            let message = MessageId { lane: order.lane.reverse(), sequence: send.sequence };
            let bytes = bodies.get(&undated(send.body));
            let contents = bytes.map(|it| Contents::of(message, it, &register));
            let body = bytes.and_then(|it| Body::parse(it));
            let kind = match body.map(|it| it.content) {
                Some(Content::Call { .. }) => "call",
                Some(Content::Reply { .. }) => "reply",
                _ => "notice",
            };
            let mut words = match send.value {
                Some((asset, amount)) => {
                    format!("{} from {}", register.money(asset, amount), send.from)
                }
                None => format!("a {kind} from {}", send.from),
            };
            // The order debits the sender and the value that it names, whatever the body says.
            words.extend(
                contents
                    .iter()
                    .map(|it| format!(": {}", describe_message(message, it.body.as_ref()))),
            );
            let (sender, is_delivered) = (send.from.to_string(), send.refusal.is_none());
            let message = contents.as_ref().map_or(message.in_era(backup_era), |it| it.message);
            Row { message, sender, is_delivered, contents, words }
        });
        let worth = worth.into_iter();
        let refusals = pages.iter().flat_map(|page| &page.refusals).filter(|it| it.0 >= cursor);
        let older = refusals.clone().filter(|it| it.0 < order.known_from).count() as u64;
        Self {
            known: order.decided.0.saturating_sub(order.known_from.max(cursor).0) + older,
            refused: refusals.count(),
            in_doubt: order.known_from.0.saturating_sub(cursor.0) - older,
            is_complete: order.has_all_sends,
            lost: lost.collect(),
            unchecked: 0,
            claimed: None,
            worth: worth
                .map(|(it, sum)| (register.asset_name(it), register.decimal(it, sum)))
                .collect(),
        }
    }

    fn describe(
        &self,
        lane: Lane,
        governance: &GovernanceClient,
        dir_arg: &NetworkDirArg,
    ) -> Result<String> {
        let Self { known, refused, in_doubt, is_complete, lost, unchecked, claimed, worth } = self;
        let [other, name] = [lane.source, lane.destination].map(names::ledger);
        let claims = dir_arg.suggest(&format!("limits claims {other}/{name}"));
        let mut text = format!(
            "Lane {other}/{name}: {known} messages are delivered again, and keep the outcomes that ledger {other} has. {refused} of them were refused.\n"
        );
        if *in_doubt > 0 {
            writeln!(
                text,
                "Ledger {other} has pruned the outcomes of {in_doubt} earlier ones. Their transfers are in doubt, and will be held."
            )?;
        }
        writeln!(
            text,
            "`{claims}` will list whatever is held, with the command that resolves it."
        )?;
        writeln!(
            text,
            "Lane {name}/{other}: ledger {other} has applied {} lost transfers, notices and messages of contracts.",
            lost.len()
        )?;
        for Row { message, is_delivered, words, .. } in lost {
            let outcome = if *is_delivered { "delivered" } else { "refused" };
            writeln!(text, "  {} {outcome}, {words}", names::message(*message))?;
        }
        if *unchecked > 0 {
            writeln!(
                text,
                "The first {unchecked} are from the plan, and could NOT be checked: ledger {other} has no record of them now. If you gave a statement, count from the end of its payments."
            )?;
        }
        for (asset, sum) in worth {
            writeln!(text, "It has credited {sum:#} {asset} for them.")?;
        }
        let is_reference =
            governance.genesis.ledger(lane.destination)?.kind == LedgerKind::Reference;
        text += match is_reference {
            true => "This order debits their senders again.\n",
            false => {
                "Sends that wait in the restored store and are among them do not leave again. The ledger's owner must debit the senders of the others, which PostgreSQL will list in tidewater_private.lost_payments.\n"
            }
        };
        if !is_complete {
            writeln!(
                text,
                "Ledger {other} may have applied others, which it can no longer prove. Before the last governor signs, have its operators list those, and give each governor's command the list with --statement. \
                 Any that is left out is debited from nobody until `tidewater limits debit` names it, and `tidewater positions` will show their sum."
            )?;
        }
        if let Some(statement) = claimed {
            writeln!(
                text,
                "Ledger {other} has made claims of these, after a restore of its own. That is only its word. If your records confirm it, this is their statement:\n{statement}"
            )?;
        }
        if !is_reference {
            text += "Every other send that waits in the restored store is in doubt, until the owner resolves it: see docs/building/postgres.md, \"After a restore to an earlier time\".\n";
        }
        Ok(text)
    }
}
