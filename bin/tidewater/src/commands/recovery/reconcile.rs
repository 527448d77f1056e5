//! `tidewater recovery reconcile`: signs, as one governor of a restored ledger, what each other ledger
//! has recorded of its lost history (protocol.md, section 6, "After a restore").

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tidewater_aggregator::{CommitteeChain, TrustAnchor};
use tidewater_cli::Output;
use tidewater_gateway::Contents;
use tidewater_governance::{Statement, add_statement};
use tidewater_ledger_client::{Client, LostHistory};
use tidewater_ledger_state::{Body, Loss};
use tidewater_protocol::{
    Bytes, Committee, Decimal, Digest, Encode, Epoch, Era, Lane, LedgerId, LedgerKind, LostSend,
    MessageId, Reconciliation, ReconciliationPage, RecoveryProof, Sequence, Submission,
};

use super::owed::Owed;
use super::plan::Plan;
use super::{REPEAT_ADVICE, SigningArgs, abandoned, statement};
use crate::connection::retry;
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
    /// Whether `lost` has every lost transfer and notice that it has applied.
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
    message: MessageId,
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
    Unanswered { why: String },
    Signed { signed: usize, needed: usize, report: Report },
    Reconciled { report: Option<Report> },
}

pub async fn run(
    signing: &SigningArgs,
    with: &[LedgerId],
    statement: Option<PathBuf>,
    governance: &GovernanceClient,
    client: &Client,
    dir_arg: &NetworkDirArg,
    out: Output,
) -> Result<()> {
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
    let (mut stages, mut unadopted, mut text) = (Vec::new(), Vec::new(), String::new());
    for summary in lanes.iter().filter(|it| it.source != ledger && with.contains(&it.source)) {
        let (lane, other) =
            (Lane { source: summary.source, destination: ledger }, names::ledger(summary.source));
        let Some(loss) = summary.loss else {
            writeln!(
                text,
                "The lanes to and from ledger {other} do not wait for a reconciliation."
            )?;
            stages.push((lane, Stage::Reconciled { report: None }));
            continue;
        };
        let checked = async {
            let warning = abandoned::check(lane.reverse(), signing, client).await?;
            anyhow::Ok((warning, read(lane, loss, &plan, signing, governance, client).await?))
        };
        let (warning, (mut history, adopted, cursor, owed)) = match checked.await {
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
        add_statement(&statement, &mut history.order, &mut history.pages, loss)
            .with_context(|| format!("about ledger {other}"))?;
        let LostHistory { order, pages, bodies, mut claimed } = history;
        let listed = BTreeSet::from_iter(
            pages.iter().flat_map(|it| &it.sends).map(|it| (it.era, it.sequence)),
        );
        claimed.retain(|it| !listed.contains(&it.position()));
        let claimed = (!claimed.is_empty())
            .then(|| Statement::text(lane.reverse(), &claimed, &names::register()))
            .transpose()?;
        if adopted < order.source_era {
            let plan = signing.plan.display();
            let adopt = format!("recovery adopt {plan} --from {other} --key GOVERNOR_KEY");
            writeln!(
                text,
                "Ledger {name} lacks the adoption of ledger {other}'s era {}, and the lane from it stands until your governors have signed `{}`.",
                order.source_era,
                dir_arg.suggest(&adopt)
            )?;
            unadopted.push(lane.source);
        }
        // Records are pruned all the time, so an earlier governor may have seen more of them.
        let is_complete = order.has_all_sends;
        let draft = plan.reconciliation(lane, loss.new_era);
        let (mut order, pages, unchecked) = match draft
            .and_then(|it| with_older_sends(&order, &pages, it))
        {
            Some(merged) if signing.overriding.is_given => merged,
            Some((.., count)) if count > 0 => {
                let why = format!(
                    "the plan lists {count} older payments and notices, of which it has no record now. \
                         Anybody who had the plan could have added them. Add --override to be shown them, and agree only if that ledger's operators confirm them. \
                         To sign without them, delete `reconciliations` from the plan"
                );
                writeln!(
                    text,
                    "Nothing was signed about ledger {other}, so its lanes wait: {why}"
                )?;
                stages.push((lane, Stage::Unanswered { why }));
                continue;
            }
            _ => (order, pages, 0),
        };
        let report = Report { unchecked, claimed, ..Report::of(&order, &pages, &bodies, cursor) };
        let mut question = report.describe(lane, governance, dir_arg)? + &warning;
        if order.has_all_sends && !is_complete {
            question += "That the list is complete is from the plan, and could NOT be checked. If it is not, a refund of a payment that it lacks is dropped.\n";
        }
        if loss.backup_era.next() < loss.new_era {
            question += "The lost history had a recovery. If its committee had forged messages, this list has those too.\n";
        }
        question += &owed.describe();
        ask_to_sign(&question, out)?;
        plan.set_reconciliation(&order, &pages);
        order.approvals = plan.sign(&governor, order.digest(governance.genesis.network));
        let mut claims = owed.orders(summary.next_order);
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
        // The claims come first, since a lane that is reconciled is not looked at again.
        let pages = (0..).zip(pages).map(|(index, page)| Submission::Reconciliation {
            order: order.clone(),
            index,
            page,
        });
        for submission in claims.into_iter().map(Submission::LimitOrder).chain(pages) {
            let submitted =
                governance.submit_until_executed(ledger, submission, signing.wait).await;
            submitted.map_err(|error| error.advising(|| REPEAT_ADVICE.into()))?;
        }
        writeln!(text, "Ledger {name} is reconciled with ledger {other}.")?;
        stages.push((lane, Stage::Reconciled { report: Some(report) }));
    }
    // The ledger waits for each of its lanes, also for one whose source this command has not found.
    let known = governance.genesis.ledger_ids().count();
    let unknown = lanes.iter().filter(|it| it.source.index() >= known && it.loss.is_some());
    for source in unknown.map(|it| it.source).filter(|_| with.len() == known) {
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
    let in_effect = stages.iter().all(|(_, it)| matches!(it, Stage::Reconciled { .. }));
    if stages.iter().any(|(_, it)| matches!(it, Stage::Unanswered { .. })) {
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
    out.result(&json!({ "lanes": lanes, "in_effect": in_effect, "unadopted": unadopted }), text)
}

/// The `fresh` order with what the plan's draft says of blocks that have been pruned since, and the
/// count of the sends that this adds. `None` if nothing was pruned, or the draft contradicts the rest.
fn with_older_sends(
    fresh: &Reconciliation,
    fresh_pages: &[ReconciliationPage],
    (draft, draft_pages): (Reconciliation, Vec<ReconciliationPage>),
) -> Option<(Reconciliation, Vec<ReconciliationPage>, usize)> {
    let [kept, listed] = [fresh_pages, &draft_pages]
        .map(|pages| Vec::from_iter(pages.iter().flat_map(|it| it.sends.iter().cloned())));
    // A statement's payments come first, and have no digest of a body. The earlier governor may have
    // had another statement, or none.
    let is_stated = |it: &&LostSend| it.body == Digest::default();
    let (stated, proved) = kept.split_at(kept.iter().take_while(is_stated).count());
    let older = listed.strip_suffix(proved).filter(|_| !fresh.has_all_sends)?;
    let by_number = BTreeSet::from_iter(stated.iter().map(|it| (it.era, it.sequence)));
    let older =
        Vec::from_iter(older.iter().filter(|it| !by_number.contains(&(it.era, it.sequence))));
    let listed = Vec::from_iter(stated.iter().chain(older.iter().copied()).chain(proved).cloned());
    // The outcomes are in the other ledger's state, so they are never taken from the plan.
    let refusals = Vec::from_iter(fresh_pages.iter().flat_map(|it| it.refusals.iter().copied()));
    let pages = ReconciliationPage::split(&refusals, &listed);
    let order = Reconciliation {
        has_all_sends: draft.has_all_sends,
        pages: pages.iter().map(ReconciliationPage::digest).collect(),
        ..fresh.clone()
    };
    Some((order, pages, older.len()))
}

/// Reads the records of the lane's source once they are final, and the lane's adopted era and cursor.
async fn read(
    lane: Lane,
    loss: Loss,
    plan: &Plan,
    signing: &SigningArgs,
    governance: &GovernanceClient,
    client: &Client,
) -> Result<(LostHistory, Era, Sequence, Owed)> {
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
    let committees = known_committees(plan, governance).await?;
    let read = async || {
        let header = client.newest(lane.destination).await?.header().clone();
        let adopted = header.adopted.get(lane.source.index()).copied().unwrap_or_default();
        let history = client.lost_history(lane, loss, &committees).await?;
        Ok((history, adopted, Sequence(header.cursor(lane.source))))
    };
    let (history, adopted, cursor) =
        retry(timeout, |_: &tidewater_ledger_client::Error| true, read).await?;
    let owed = Owed::read(lane, history.order.source_era, governance, client, signing.wait).await?;
    Ok((history, adopted, cursor, owed))
}

/// The committees that may have certified lost messages. Recoveries may have moved the trust anchor
/// since the backup, so the chains from genesis and from each earlier anchor count too.
async fn known_committees(plan: &Plan, governance: &GovernanceClient) -> Result<Vec<Committee>> {
    let GovernanceClient { network, genesis, .. } = governance;
    let stored = network.anchor_path().map(|it| TrustAnchor::load_all(&it, network.id()));
    let anchors = stored.transpose()?.into_iter().flatten().chain([TrustAnchor::of(genesis)]);
    let mut chains = Vec::from_iter(anchors.map(|it| CommitteeChain::new(genesis.clone(), it)));
    // Each change is verified, so it does not matter which ledger supplies it.
    for history in governance.histories().await.iter().flatten() {
        for chain in &mut chains {
            let mut asked = None;
            while asked.replace(chain.epoch()) != Some(chain.epoch()) {
                if let Ok(read) = governance.handovers(history.source(), chain.epoch()).await {
                    chain.extend_with(&read.changes);
                }
            }
        }
    }
    chains.push(governance.chain().await?);
    let on_chains = chains.iter().flat_map(|chain| {
        (0..=chain.epoch().0).rev().map_while(|it| chain.committee(Epoch(it)).cloned())
    });
    Ok(on_chains.chain([plan.committee()?.0]).collect())
}

impl Report {
    fn of(
        order: &Reconciliation,
        pages: &[ReconciliationPage],
        bodies: &[Bytes],
        cursor: Sequence,
    ) -> Self {
        let (register, mut worth) = (names::register(), BTreeMap::<_, u128>::new());
        let digest = |bytes: &[u8]| Some(Digest::of(&Body::parse(bytes)?.to_bytes()));
        let bodies = BTreeMap::from_iter(bodies.iter().filter_map(|it| Some((digest(it)?, it))));
        let sends = || pages.iter().flat_map(|page| &page.sends);
        for (asset, amount) in sends().filter_map(|it| it.paid()) {
            let sum = worth.entry(asset).or_default();
            *sum = sum.saturating_add(amount);
        }
        let lost = sends().map(|send| {
            let message = MessageId { lane: order.lane.reverse(), sequence: send.sequence };
            let contents = bodies.get(&send.body).map(|it| Contents::of(message, it, &register));
            let mut words = match send.value {
                Some((asset, amount)) => {
                    format!("{} from {}", register.money(asset, amount), send.from)
                }
                None => format!("a notice from {}", send.from),
            };
            // The order debits the sender and the value that it names, whatever the body says.
            words.extend(
                contents
                    .iter()
                    .map(|it| format!(": {}", describe_message(message, it.body.as_ref()))),
            );
            let (sender, is_delivered) = (send.from.to_string(), send.refusal.is_none());
            Row { message, sender, is_delivered, contents, words }
        });
        let worth = worth.into_iter();
        Self {
            known: order.decided.0.saturating_sub(order.known_from.max(cursor).0),
            refused: pages
                .iter()
                .flat_map(|page| &page.refusals)
                .filter(|it| it.0 >= cursor)
                .count(),
            in_doubt: order.known_from.0.saturating_sub(cursor.0),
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
            "Lane {name}/{other}: ledger {other} has applied {} lost transfers and notices.",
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

#[cfg(test)]
mod tests {
    use tidewater_protocol::AssetId;

    use super::*;

    /// An order that lists the payments with these numbers. Those below 10 are from a statement.
    fn order(numbers: &[u8]) -> (Reconciliation, Vec<ReconciliationPage>) {
        let sends = Vec::from_iter(numbers.iter().map(|&it| LostSend {
            era: Era(0),
            sequence: Sequence(it.into()),
            body: if it < 10 { Digest::default() } else { Digest::of(&[it]) },
            from: Default::default(),
            to: Default::default(),
            value: Some((AssetId(0), 1)),
            refusal: None,
        }));
        let pages = ReconciliationPage::split(&[], &sends);
        let lane = Lane { source: LedgerId(1), destination: LedgerId(0) };
        let digests = pages.iter().map(ReconciliationPage::digest).collect();
        (Reconciliation { pages: digests, ..Reconciliation::deferral(lane, Era(1)) }, pages)
    }

    #[test]
    fn a_statement_drops_no_payment_that_was_pruned_between_two_signatures() {
        let ((fresh, pages), (whole, all)) = (order(&[1, 12]), order(&[1, 11, 12]));
        for draft in [order(&[1, 11, 12]), order(&[11, 12])] {
            let merged = with_older_sends(&fresh, &pages, draft);
            assert_eq!(merged, Some((whole.clone(), all.clone(), 1)));
        }
        let unchanged = with_older_sends(&fresh, &pages, order(&[1, 12]));
        assert_eq!(unchanged, Some((fresh, pages, 0)));
    }
}
