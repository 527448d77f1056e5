// The pages of a lane, an account, a transaction, and the evidence.

import { ask } from "./api.js";
import { accountLink, badge, card, download, facts, heading, html, link, messageLink, table } from "./dom.js";
import { count, duration, money } from "./format.js";
import { laneLimits, pauseBanner } from "./limits.js";
import { untrusted } from "./message.js";
import { laneName, ledgerId, ledgerName, messageId } from "./names.js";
import { timeline, whyItWaits } from "./timeline.js";

const ROWS = 20;

export async function lane(_, from, to) {
  const [source, destination] = [from, to].map(ledgerId);
  const health = (await ask(`health?ledger=${to}`)).lanes.find((it) => it.source == source && it.destination == destination);
  const after = health?.sent > ROWS ? `&after=${health.sent - ROWS - 1}` : "";
  const { items } = await ask(`lanes/${from}/${to}/messages?limit=${ROWS}${after}`);
  const row = ({ message, body }) => [
    messageLink(message),
    body ? [body.kind, accountLink(source, body.from), accountLink(destination, body.to), body.amount ? money(body.amount, body.asset) : "–", untrusted(body.data, 48)] : "unreadable",
  ];
  const standing = facts({
    Sent: count(health.sent),
    Applied: `${count(health.applied)}, now ${count(health.rate)} a second`,
    Waiting: [count(health.backlog), health.backlog > 0 && `, the oldest for ${duration(health.oldest_ms)}`],
    "Next to be applied": health.backlog && health.applied != null ? messageLink(`${source}/${destination}/${health.applied}`) : null,
  });
  const titles = ["Message", "Kind", "From", "To", "Amount", "Data"];
  return [
    heading("Lane", laneName(source, destination), health.frozen && badge("bad", `frozen by ${health.freeze?.cause ?? "evidence"}`)),
    pauseBanner(health),
    card("Standing", "", standing),
    await laneLimits(source, destination),
    card("Newest messages", "", table(titles, items.reverse().map((it) => row(it).flat()), "Nothing has been sent.")),
  ];
}

export async function account(_, ledger, number, after) {
  const path = `ledgers/${ledger}/accounts/${number}`;
  const paging = `limit=${ROWS}${after ? `&after=${after}` : ""}`;
  const [found, { items, next }] = await Promise.all([ask(path), ask(`${path}/notices?${paging}`)]);
  const balances = Object.fromEntries(Object.entries(found.balances).map(([asset, balance]) => [asset, money(balance, asset)]));
  const row = (it) => [messageLink(it.message), accountLink(it.message.split("/")[0], it.from), untrusted(it.data, 120)];
  return [
    heading(found.key ? "Account" : "Contract", `${ledgerName(found.ledger)}/${decodeURIComponent(number)}`),
    card("Holdings", "", facts({ ...balances, Key: found.key && html("code", {}, found.key), "Next nonce": String(found.next_nonce) })),
    card(
      "Notices",
      "oldest first",
      table(["Message", "From", "Text"], items.map(row), "No notices."),
      items.length === ROWS && html("p", {}, link(`account/${ledger}/${number}/${next}`, "Later notices")),
    ),
  ];
}

export async function transaction(_, id) {
  const status = await ask(`transactions/${id}/status`);
  const it = status.receipt;
  return [
    heading("Transaction", id.slice(0, 12), it ? badge(it.reason ? "bad" : "good", it.outcome) : badge("idle", status.stage)),
    whyItWaits(status),
    html("div", { class: "pair" }, timeline(status, ["final"]), it && outcome(it)),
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
  return card("Outcome", "", rows, download("Download the receipt", `${it.id.slice(0, 12)}.receipt`, it.receipt));
}

export async function evidence(_, after) {
  const { items, next } = await ask(`evidence?limit=${ROWS}${after ? `&after=${after}` : ""}`);
  const names = (...lists) => lists.flat().map((it) => it.name).join(", ");
  const piece = ({ id, source, height, offence, clash, validators, replicas, freezes, evidence }) =>
    card(
      id.slice(0, 16),
      freezes && badge("bad", "enough to freeze"),
      facts({ About: source === null ? "a change of committee" : `ledger ${ledgerName(source)}, at height ${count(height)}`, Offence: offence.replace("-", " "), Shows: clash, [`Guilty (${validators.length + replicas.length})`]: names(validators, replicas) || "nobody is named" }),
      html("p", {}, "Check it offline, with ", html("code", {}, `tidewater evidence verify ${id.slice(0, 16)}.evidence`)),
      download("Download the evidence", `${id.slice(0, 16)}.evidence`, evidence),
    );
  const none = card("Nothing on record", "", html("p", {}, "When a validator or a replica signs two things that cannot both be true, the proof appears here."));
  return [heading("", "Evidence"), items.length ? items.map(piece) : none, items.length === ROWS && link(`evidence/${next}`, "More")];
}
