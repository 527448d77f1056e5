//! What the commands of a succession print: its figures, and each further step.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use serde_json::{Value, json};
use tidewater_cli::Output;
use tidewater_governance::succession::{Advice, Succession, Waiting, Witness};
use tidewater_protocol::{Digest, LedgerId};

use super::copy::LedgerCopy;
use super::succession_file::{extract_path, opening_path};
use crate::names;
use crate::table::{MAX_ROWS, Table, comma_separated};

const KEYS: &str = "--key GOVERNOR_KEY --key OTHER_KEY";

/// Prints what must happen before the file can be written. The `unmarked` ledgers are not gone yet.
pub fn waiting(
    ended: LedgerId,
    waiting: &BTreeMap<LedgerId, Waiting>,
    unmarked: &[LedgerId],
    out: Output,
) -> Result<()> {
    let (ended, mut steps, mut peers) = (names::ledger(ended), Vec::new(), Vec::new());
    for (&id, waits_for) in waiting {
        let (peer, mut claims) = (names::ledger(id), Vec::new());
        let (word, step) = match waits_for {
            Waiting::Answer => (
                "answer",
                format!(
                    "Ledger {peer} does not answer. Start it. If it has ended too, add `--peer-copy {peer}=PLACE`, and if it has a successor already, also `--peer-file FOLDER/for-{ended}.json`. If it is gone and has left neither, add `--without {peer}`."
                ),
            ),
            Waiting::Closing => (
                "closing",
                format!(
                    "The governors of {peer} close their lanes:\n  tidewater limits close {ended}/{peer} {KEYS}"
                ),
            ),
            Waiting::Page => (
                "page",
                format!(
                    "Ledger {peer} has yet to make claims of its last transfers. Its relayers see to that."
                ),
            ),
            Waiting::Claims(advice) => {
                let row = |it: &Advice| json!({ "claim": it.claim, "pay": it.is_to_pay(), "reason": it.reason });
                claims.extend(advice.iter().map(row));
                let commands = decisions(advice).map(|it| {
                    format!("\n  tidewater limits {} {ended}/{peer} {} {KEYS}", it.0, it.1)
                });
                (
                    "claims",
                    format!(
                        "The governors of {peer} decide their claims:{}",
                        String::from_iter(commands)
                    ),
                )
            }
        };
        // No claim is paid before the mark, and no mark is proposed before the closings.
        steps.push((u8::from(word != "closing") * 2, step));
        peers.push(json!({ "peer": peer, "waits_for": word, "claims": claims }));
    }
    let unmarked = Vec::from_iter(unmarked.iter().copied().map(names::ledger));
    if !unmarked.is_empty() {
        steps.push((1, format!(
            "The committee marks {} as gone:\n  tidewater committee propose gone.toml --gone {}\n  tidewater committee approve gone.toml --key VOTE_KEY",
            unmarked.join(" and "),
            unmarked.join(" "),
        )));
    }
    steps.sort_by_key(|it| it.0);
    let steps =
        numbered(steps.into_iter().map(|it| it.1).chain(["Run this command again.".into()]));
    let text = format!(
        "Nothing was written, because the records of {ended}'s peers can still change.\n{steps}"
    );
    out.result(&json!({ "written": false, "not_gone": unmarked, "peers": peers }), text)
}

/// The subcommand and the flags of each order. One order dismisses a whole run of claims.
fn decisions(advice: &[Advice]) -> impl Iterator<Item = (&'static str, String)> {
    /// An EVM ledger dismisses no more at once.
    const MOST_DISMISSED: usize = 512;
    let is_run =
        |a: &Advice, b: &Advice| !a.is_to_pay() && !b.is_to_pay() && a.claim + 1 == b.claim;
    advice.chunk_by(is_run).flat_map(|it| it.chunks(MOST_DISMISSED)).map(|run| {
        let (first, last) = (run[0].claim, run[run.len() - 1].claim);
        match run[0].is_to_pay() {
            true => ("pay-out", format!("--claim {first}")),
            false => ("dismiss", format!("--claim {first} --through {last}")),
        }
    })
}

fn numbered(steps: impl IntoIterator<Item = String>) -> String {
    String::from_iter(
        (1..).zip(steps).map(|(number, step): (u32, _)| format!("\n{number}. {step}")),
    )
}

/// Prints the figures of a `file` that has been written to `folder`, and the steps that remain.
pub fn written(
    file: &Succession,
    digest: Digest,
    folder: &Path,
    copy: &LedgerCopy,
    out: Output,
) -> Result<()> {
    let Succession { ended, successor, .. } = file;
    let (place, extract) = (folder.display(), extract_path(folder, "PEER"));
    let create = match copy {
        LedgerCopy::Connector(_) => format!(
            "Make a store whose books have the accounts of {}, and one named `suspense`. Then:\n  \
             tidewater ledger candidate {successor} --kind connector --socket SOCKET --succeeds {place}",
            opening_path(folder).display()
        ),
        LedgerCopy::Database(..) => format!(
            "Make a database whose books are empty, and open its accounts, with one named `suspense`. Then:\n  \
             tidewater ledger candidate {successor} --kind postgres --database AGENT_URL --succeeds {place}\n  \
             tidewater ledger post {place} --database OWNER_URL"
        ),
        LedgerCopy::Reference(_) => format!(
            "Create the successor:\n  tidewater ledger candidate {successor} --succeeds {place} --suspense-key PUBLIC_KEY"
        ),
    };
    let steps = numbered([
        create,
        format!(
            "The committee admits it:\n  tidewater committee propose next.toml --add-ledger {successor}.ledger\n  tidewater committee approve next.toml --key VOTE_KEY"
        ),
        format!(
            "Its governors close its lanes with {ended}, and open the others:\n  tidewater limits close {ended}/{successor} {KEYS}\n  tidewater limits open {successor} --from-all --cap ASSET=AMOUNT {KEYS}"
        ),
        format!(
            "Each peer's governors get their extract, check it, and open their lane:\n  tidewater ledger check {} --key GOVERNOR_KEY\n  tidewater limits open PEER --from {successor} --cap ASSET=AMOUNT {KEYS}",
            extract.display()
        ),
        format!(
            "Settle the positions of {ended} outside the network, and pay out of the suspense account what it holds for others."
        ),
    ]);
    let mut value = summary(file);
    (value["written"], value["folder"], value["digest"]) =
        (true.into(), json!(folder), json!(digest));
    out.result(
        &value,
        format!("Wrote {place}, whose digest is {digest}.\n\n{}{steps}", figures(file)),
    )
}

/// An amount of one of the file's assets, in that asset's own units.
pub fn decimal(file: &Succession, asset: &str, minor: i128) -> String {
    let decimals = usize::from(file.totals.get(asset).map_or(0, |it| it.decimals));
    let digits = format!("{:0>width$}", minor.unsigned_abs(), width = decimals + 1);
    let (whole, fraction) = digits.split_at(digits.len() - decimals);
    let (sign, point) = (if minor < 0 { "-" } else { "" }, if decimals > 0 { "." } else { "" });
    format!("{sign}{whole}{point}{fraction}")
}

/// The file's main figures, for `--json`.
pub fn summary(file: &Succession) -> Value {
    let totals = file.totals.iter().filter(|_| file.accounts.is_some()).map(|(asset, it)| {
        let [balances, suspense] = [it.balances, it.suspense].map(|it| decimal(file, asset, it));
        (asset.clone(), json!({ "balances": balances, "suspense": suspense }))
    });
    json!({
        "ended": file.ended, "successor": file.successor, "totals": Value::from_iter(totals),
        "entries": file.lanes.iter().map(|it| it.entries.len()).sum::<usize>(),
        "returned": file.returned.len(), "made": file.made.len(),
        "in_doubt": file.in_doubt.len(), "refused_returns": file.refused_returns.len(),
        "left_out": file.left_out.len(),
        "is_complete": file.lanes.iter().all(|it| !it.may_lack_sent && !it.may_lack_received),
    })
}

/// The file's totals, positions and suspense account, as tables.
pub fn figures(file: &Succession) -> String {
    let mut totals = Table::new(["asset", "in accounts", "in suspense"]);
    for (asset, it) in &file.totals {
        totals.row([
            asset.clone(),
            decimal(file, asset, it.balances),
            decimal(file, asset, it.suspense),
        ]);
    }
    let mut positions =
        Table::new(["peer", "asset", "entries", "unexplained", &format!("owes {}", file.ended)]);
    for lane in &file.lanes {
        for (asset, it) in lane.positions.iter().filter(|it| *it.1 != Default::default()) {
            let entries = lane.entries.iter().filter(|it| it.asset == *asset).count();
            let [unexplained, owed] =
                [it.unexplained, it.at_end].map(|it| decimal(file, asset, it));
            positions.row([&lane.peer, asset, &entries.to_string(), &unexplained, &owed]);
        }
    }
    let mut text = match file.accounts {
        Some(_) => format!("{totals}\n{positions}"),
        None => positions.to_string(),
    };
    if !file.suspense.is_empty() {
        let mut lines = Table::new(["suspense", "of", "asset", "amount"]);
        for it in file.suspense.iter().take(MAX_ROWS) {
            let cause = json!(it.cause).as_str().unwrap_or_default().to_owned();
            lines.row([&cause, &it.subject, &it.asset, &decimal(file, &it.asset, it.amount)]);
        }
        text += &format!("\n{lines}");
        if file.suspense.len() > MAX_ROWS {
            text += &format!("The file has all {} lines.\n", file.suspense.len());
        }
    }
    let unheard = file.lanes.iter().filter(|it| it.witness == Witness::Nobody).map(|it| &it.peer);
    if let unheard @ [_, ..] = &Vec::from_iter(unheard)[..] {
        text += &format!(
            "\nNot heard, so their positions are the copy's: {}.",
            comma_separated(unheard)
        );
    }
    let (made, returned) = (file.made.len(), file.returned.len());
    let twice = file.returned.iter().filter(|it| it.may_have_been_made).count();
    text += &format!(
        "\nUnder `made`, the file lists {made} payments that the copy has no outcome of, and that must not be repeated.\n"
    );
    let lacking = file.lanes.iter().filter(|it| it.may_lack_sent).map(|it| &it.peer);
    if let lacking @ [_, ..] = &Vec::from_iter(lacking)[..] {
        text += &format!(
            "That list may be INCOMPLETE for {}, whose records have a gap. The senders of the missing payments are not debited, even if nothing is unexplained. Repeat no payment there before its payee has been asked.\n",
            comma_separated(lacking)
        );
    }
    let lacking = file.lanes.iter().filter(|it| it.may_lack_received).map(|it| &it.peer);
    if let lacking @ [_, ..] = &Vec::from_iter(lacking)[..] {
        text += &format!(
            "Payments and refunds from {} may be missing from their payees' balances, even if nothing is unexplained.\n",
            comma_separated(lacking)
        );
    }
    if let refused @ 1.. = file.refused_returns.len() {
        text += &format!(
            "Under `refused_returns`, it lists {refused} returned sends that the books had refused. Nobody is credited for them: assign those that you had not.\n"
        );
    }
    let left_out = BTreeSet::from_iter(file.left_out.iter().map(|it| &it.asset));
    if !left_out.is_empty() {
        text += &format!(
            "Under `left_out`, it lists {} balances that the successor does NOT get, since the network lacks {}. Enter them in its books yourself.\n",
            file.left_out.len(),
            comma_separated(&left_out)
        );
    }
    if returned > 0 {
        text += &format!(
            "Under `returned`, it lists {returned} sends that had no number. {twice} of them may have been made since, and are marked.\n"
        );
    }
    if let in_doubt @ 1.. = file.in_doubt.len() {
        text += &format!(
            "Under `in_doubt`, it lists {in_doubt} payments of whose fate no record is left. Their senders stay debited.\n"
        );
    }
    text
}
