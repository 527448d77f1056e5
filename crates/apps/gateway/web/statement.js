// A ledger's statement, from its archive: a form that filters it, one page of rows, and the CSV file.

import { ask, explain, isProblem } from "./api.js";
import { accountLink, badge, banner, card, heading, html, link, messageLink, table } from "./dom.js";
import { count, moment, money } from "./format.js";
import { TONES, untrusted } from "./message.js";
import { laneName, ledgerId, ledgerName } from "./names.js";

const ROWS = 50;
// A page may be empty though more follow. A search reads at most so many.
const SEARCHED_PAGES = 20;
const TITLES = ["Message", "Time", "Outcome", "Kind", "From", "To", "Amount", "Reference"];
const FIELDS = [
  ["Account", "account", "text"],
  ["Reference", "reference", "text"],
  ["First day (UTC)", "from", "date"],
  ["Last day (UTC)", "to", "date"],
];

const asQuery = (fields) => new URLSearchParams(Object.entries(fields).filter(([, value]) => value));
export const statementRoute = (ledger, fields = {}) => `statement/${ledger}?${asQuery(fields)}`;

// Why a statement with no row may still lack one, if it may.
function doubt(name, { complete, more, gaps }) {
  if (complete) return;
  const why = more ? "has more rows than one search reads" : gaps.length ? "has a gap" : "has not read all of its ledger's blocks";
  return `the archive of ledger ${name} ${why}`;
}

// The statements that have a transfer with this reference, and why others cannot be ruled out. An archive that this gateway may not read has none.
export async function byReference(ledgers, reference) {
  const read = async ({ name }) => {
    let page = { more: true };
    for (let count = 0; page.more && count < SEARCHED_PAGES; count++) {
      page = await ask(`ledgers/${name}/statement?${asQuery({ reference, limit: 1, after: page.next })}`);
      if (page.items.length) return { route: statementRoute(name, { reference }) };
    }
    return { doubt: doubt(name, page) };
  };
  const explained = (error) => {
    if (!isProblem(error)) throw error;
    return { doubt: error.status !== 403 && explain(error).replace("cannot tell: ", "") };
  };
  const results = await Promise.all(ledgers.filter((it) => it.archive).map((it) => read(it).catch(explained)));
  const all = (key) => [...new Set(results.map((it) => it[key]).filter(Boolean))];
  return { found: all("route"), doubts: all("doubt") };
}

function form(ledger, filter) {
  const field = ([title, name, type]) => html("label", {}, title, html("input", { name, type, value: filter[name] ?? "" }));
  const element = html("form", { class: "transfer" }, FIELDS.map(field), html("button", { class: "button" }, "Show"));
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    const hash = `#/${statementRoute(ledger, Object.fromEntries(new FormData(element)))}`;
    if (location.hash === hash) dispatchEvent(new HashChangeEvent("hashchange"));
    else location.hash = hash;
  });
  return element;
}

function row({ message, time_ms, body, outcome, reason }) {
  const [source, destination] = message.split("/");
  const contents = body
    ? [body.kind, accountLink(source, body.from), accountLink(destination, body.to), body.amount ? money(body.amount, body.asset) : "–", untrusted(body.data, 48)]
    : ["unknown"];
  const tone = TONES[outcome === "delivered" ? "applied" : outcome] ?? "idle";
  return [messageLink(message), moment(time_ms), [badge(tone, outcome), reason && html("small", { class: "reason" }, reason)], ...contents];
}

const gap = ({ missing, source, destination, start, end }) =>
  banner("warn", html("b", {}, "A gap: "), `the archive lacks the ${missing} of ${laneName(source, destination)}, from ${start} to before ${end}, which were pruned unread.`);

export async function statement(_, ledger, query = "") {
  const given = Object.fromEntries(new URLSearchParams(query));
  const filter = Object.fromEntries(FIELDS.map(([, name]) => [name, given[name]]));
  const top = [heading("Statement", ledgerName(ledgerId(ledger))), card("Filter", "", form(ledger, filter))];
  let page;
  try {
    page = await ask(`ledgers/${ledger}/statement?${asQuery({ ...filter, after: given.after, limit: ROWS })}`);
  } catch (error) {
    if (!isProblem(error)) throw error;
    return [top, banner("bad", html("b", {}, `${error.title}: `), explain(error))];
  }
  const isBehind = !page.more && !page.current;
  const partial = isBehind || page.one_spelling || page.gaps.length > 0 || page.time_ms < Date.parse(`${filter.to}T24:00Z`);
  const file = `v1/ledgers/${ledger}/statement.csv?${asQuery({ ...filter, partial })}`;
  return [
    top,
    page.gaps.map(gap),
    isBehind && banner("warn", html("b", {}, "Not complete: "), "the archive has not read to the end of this period."),
    page.one_spelling && banner("warn", html("b", {}, "Only this address: "), "the archive cannot tell whether the ledger accepts other spellings for its account."),
    card(
      "Messages",
      page.height ? `oldest first, up to height ${count(page.height)} at ${moment(page.time_ms)}` : "the archive has read no block yet",
      table(TITLES, page.items.map(row), page.complete ? "No message matches." : "No message matches so far."),
      page.more && html("p", {}, link(statementRoute(ledger, { ...filter, after: page.next }), "Later messages")),
      html("p", {}, html("a", { class: "button", href: file, download: "" }, partial ? "Download what the archive has, as CSV" : "Download all as CSV")),
    ),
  ];
}
