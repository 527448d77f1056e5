// The pages of a lane, an account, a transaction, and the evidence.

import { ask } from "./api.js";
import { accountLink, badge, banner, card, download, facts, heading, html, link, messageLink, table } from "./dom.js";
import { count, duration, money } from "./format.js";
import { laneLimits, pauseBanner } from "./limits.js";
import { SLOW_MS } from "./map.js";
import { TONES, untrusted } from "./message.js";
import { laneName, ledgerId, ledgerName, messageId } from "./names.js";
import { findEvidence, nothingFound, shortId } from "./search.js";
import { statementRoute } from "./statement.js";
import { timeline, whyItWaits } from "./timeline.js";
import { findings } from "./verdict.js";

const ROWS = 20;

const MESSAGE_TITLES = ["Message", "Outcome", "Kind", "From", "To", "Amount", "Data"];
// The most messages of one transaction whose outcomes are shown.
const LISTED_MESSAGES = 256;

// How long the end of a refused transfer is kept. A recovery or a pay-out can change it.
const END_TTL_MS = 30_000;
// By a refused transfer's id: its stage once it has ended, and when to ask again.
const ends = new Map();

// What became of a refused transfer's value, as far as is known. Only a status tells, which is slow, so a later refresh shows it.
function endOf(message) {
  const known = ends.get(message) ?? { due: 0 };
  const asking = [...ends.values()].filter((it) => it.due === Infinity).length;
  if (known.due <= performance.now() && asking < 4) {
    if (ends.size > 4 * LISTED_MESSAGES) ends.clear();
    ends.set(message, { ...known, due: Infinity });
    const keep = ({ stage }) => {
      const hasEnded = ["refunded", "suspended", "resolved"].includes(stage);
      ends.set(message, { stage: hasEnded ? stage : undefined, due: performance.now() + (hasEnded ? END_TTL_MS : 2000) });
    };
    ask(`messages/${message}`).then(keep, keep);
  }
  return known.stage;
}

function messageRow({ message, body, outcome, reason }) {
  const end = outcome === "refused" && body?.kind === "transfer" && endOf(message);
  const [source, destination] = message.split("/");
  const contents = body
    ? [body.kind, accountLink(source, body.from), accountLink(destination, body.to), body.amount ? money(body.amount, body.asset) : "–", untrusted(body.data, 48)]
    : ["unknown"];
  return [messageLink(message), [badge(TONES[outcome] ?? "idle", outcome), end && [" ", badge(TONES[end], end)], reason && html("small", { class: "reason" }, reason)], ...contents];
}

export async function lane(_, from, to) {
  const [source, destination] = [from, to].map(ledgerId);
  const network = await ask(`health?ledger=${to}`);
  const health = network.lanes.find((it) => it.source == source && it.destination == destination);
  const after = health?.sent > ROWS ? `&after=${health.sent - ROWS - 1}` : "";
  // The rest of the page is worth showing without a source that does not answer.
  const { items } = health?.sent === null ? {} : await ask(`lanes/${from}/${to}/messages?limit=${ROWS}${after}`);
  const standing = facts({
    Sent: count(health.sent),
    Applied: `${count(health.applied)}, now ${count(health.rate)} a second`,
    Waiting: [health.backlog == null && !health.closed ? "unknown" : count(health.backlog), health.backlog > 0 && `, the oldest for ${duration(health.oldest_ms)}`],
    "Time left": health.left_ms >= SLOW_MS ? `about ${duration(health.left_ms)}` : null,
    "Next to be applied": health.backlog && health.applied != null ? messageLink(`${source}/${destination}/${health.applied}`) : null,
  });
  return [
    heading("Lane", laneName(source, destination), health.frozen && badge("bad", `frozen by ${health.freeze?.cause ?? "evidence"}`)),
    findings(network),
    pauseBanner(health),
    card("Standing", "", standing),
    await laneLimits(source, destination),
    card("Newest messages", "", table(MESSAGE_TITLES, items?.reverse().map(messageRow) ?? [], items ? "Nothing has been sent." : "The source does not answer.")),
  ];
}

export async function account({ ledgers }, ledger, number, after) {
  const path = `ledgers/${ledger}/accounts/${number}`;
  const paging = `limit=${ROWS}${after ? `&after=${after}` : ""}`;
  const [found, { items, next }] = await Promise.all([ask(path), ask(`${path}/notices?${paging}`)]);
  const balances = Object.fromEntries(Object.entries(found.balances).map(([asset, balance]) => [asset, money(balance, asset)]));
  const statement = ledgers[found.ledger].archive && link(statementRoute(ledger, { account: decodeURIComponent(number) }), "Statement");
  const row = (it) => [messageLink(it.message), accountLink(it.message.split("/")[0], it.from), untrusted(it.data, 120)];
  return [
    heading(found.key ? "Account" : "Contract", `${ledgerName(found.ledger)}/${decodeURIComponent(number)}`, statement),
    card("Holdings", "", facts({ ...balances, Key: found.key && html("code", {}, found.key), "Next nonce": String(found.next_nonce) })),
    card(
      "Notices",
      "oldest first",
      table(["Message", "From", "Text"], items.map(row), "No notices."),
      items.length === ROWS && html("p", {}, link(`account/${ledger}/${number}/${next}`, "Later notices")),
    ),
  ];
}

// The first messages of a final transaction. One that its lane does not list has an unknown outcome.
async function messagesOf(receipt) {
  let left = LISTED_MESSAGES;
  const read = async ({ destination, start, end }) => {
    const length = Math.min(end - start, left);
    left -= length;
    const path = `lanes/${receipt.ledger}/${destination}/messages?limit=${length}${start ? `&after=${start - 1}` : ""}`;
    const { items = [] } = length ? await ask(path).catch(() => ({})) : {};
    const ids = Array.from({ length }, (_, index) => messageId(receipt, destination, start + index));
    return ids.map((message) => items.find((it) => it.message === message) ?? { message, outcome: "unknown" });
  };
  return (await Promise.all(receipt.spans.map(read))).flat();
}

export async function transaction(_, id) {
  const status = await ask(`transactions/${id}/status`);
  const it = status.receipt;
  const messages = it ? await messagesOf(it) : [];
  const total = it?.spans.reduce((sum, { start, end }) => sum + end - start, 0);
  const failed = messages.filter((it) => ["refused", "suspended"].includes(it.outcome));
  const isDone = messages.filter((it) => it.outcome === "applied").length === total;
  const tone = it?.reason ? "bad" : isDone ? "good" : "idle";
  return [
    heading("Transaction", shortId(status.transaction), badge(tone, it?.outcome ?? status.stage), failed.length > 0 && badge("bad", `${failed.length} ${failed[0].outcome}`)),
    whyItWaits(status),
    failed.length > 0 && banner("bad", html("b", {}, "Not delivered: "), messageLink(failed[0].message), `, because ${failed[0].reason}.`, ends.get(failed[0].message)?.stage === "refunded" && " It was refunded."),
    html("div", { class: "pair" }, timeline(status, ["final"]), it && outcome(it)),
    total > 0 && card("Messages", total > messages.length ? `the first ${messages.length} of ${count(total)}` : "", table(MESSAGE_TITLES, messages.map(messageRow))),
  ];
}

function outcome(it) {
  const span = ({ destination, start, end }) => {
    const name = (sequence) => messageLink(messageId(it, destination, sequence));
    return html("div", {}, name(start), end - start > 1 && [" to ", name(end - 1)]);
  };
  const rows = facts({
    Id: html("code", {}, it.id),
    Account: accountLink(it.ledger, it.account),
    Nonce: String(it.nonce),
    Messages: it.spans.length ? it.spans.map(span) : null,
    Created: it.created && accountLink(it.ledger, it.created),
    Reason: it.reason,
  });
  return card("On its source", "", rows, download("Download the receipt", `${it.id.slice(0, 12)}.receipt`, it.receipt));
}

export async function evidenceById(_, prefix) {
  const items = await findEvidence(prefix);
  return items.length ? evidencePage({ items }) : nothingFound();
}

export const evidence = async (_, after) => evidencePage(await ask(`evidence?limit=${ROWS}${after ? `&after=${after}` : ""}`));

function evidencePage({ items, next }) {
  const names = (...lists) => lists.flat().map((it) => it.name).join(", ");
  const piece = ({ id, source, height, offence, clash, validators, replicas, freezes, evidence }) =>
    card(
      id.slice(0, 16),
      freezes && badge("bad", "enough to freeze"),
      facts({ About: source === null ? "a change of committee" : `ledger ${ledgerName(source)}, at height ${count(height)}`, Offence: offence.replace("-", " "), Shows: clash, [`Guilty (${validators.length + replicas.length})`]: names(validators, replicas) || "nobody is named" }),
      html("p", {}, "Check it offline, with ", html("code", {}, `tidewater evidence verify ${id.slice(0, 16)}.evidence --network network.toml`)),
      download("Download the evidence", `${id.slice(0, 16)}.evidence`, evidence),
    );
  const none = card("Nothing on record", "", html("p", {}, "When a validator or a replica signs two things that cannot both be true, the proof appears here."));
  return [heading("", "Evidence"), items.length ? items.map(piece) : none, next && items.length === ROWS && link(`evidence/${next}`, "More")];
}
