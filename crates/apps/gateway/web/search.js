// The search box: finds the page of whatever the explorer or a command prints.

import { ask } from "./api.js";
import { banner, card, html, link } from "./dom.js";
import { ledgerId, listedAddress } from "./names.js";
import { byReference } from "./statement.js";

const REMEMBERED_IDS = 1000;
const HELP =
  "Search for a ledger (london), a lane (london/frankfurt), a message (london/frankfurt/17), an account (london/7), " +
  "an IBAN on a reference ledger, a payment's reference on a ledger with an archive, or the id of a transaction or of evidence. " +
  "A shortened id finds a transaction only in a browser that has shown it.";

// A ledger finds a transaction only by its whole hash, so the browser remembers those that it has shortened.
function shownIds() {
  try {
    return JSON.parse(localStorage.transactions);
  } catch {
    return [];
  }
}

export function shortId(id) {
  try {
    localStorage.transactions = JSON.stringify([id, ...shownIds().filter((it) => it !== id)].slice(0, REMEMBERED_IDS));
    return id.slice(0, id.indexOf("/") + 13);
  } catch {
    return id;
  }
}

export const nothingFound = () => card("Nothing found", "", html("p", {}, HELP));

// Only a quorum's "not yet" or "too old" rules a ledger out. Any other problem ends the search.
async function holds(name, hash) {
  try {
    return await ask(`transactions/${name}/${hash}/status`);
  } catch (error) {
    if (![404, 410].includes(error.status)) throw error;
  }
}

async function byHash(ledgers, hash) {
  const transactions = async ({ name }) => ((await holds(name, hash)) ? [`transaction/${name}/${hash}`] : []);
  const evidence = async () => ((await findEvidence(hash)).length ? [`evidence/id/${hash}`] : []);
  const candidates = hash.length === 64 ? ledgers.filter((it) => it.kind === "reference") : [];
  const results = await Promise.allSettled([...candidates.map(transactions), evidence()]);
  const [found, failed] = [results.flatMap((it) => it.value ?? []), results.find((it) => it.reason)];
  if (!found.length && failed) throw failed.reason;
  return found;
}

export async function findEvidence(prefix) {
  const found = new Map();
  for (let after = ""; ; ) {
    const { items, next } = await ask(`evidence${after}`);
    if (!items.length) return [...found.values()];
    for (const piece of items) if (piece.id.startsWith(prefix)) found.set(piece.id, piece);
    after = `?after=${next}`;
  }
}

// The pages that `query` names by its form. Unless `isSure`, it may as well be a payment's reference.
async function byForm(ledgers, query) {
  const parts = query.replace("→", "/").split("/").map((it) => it.trim());
  const [first, second] = parts;
  const isLedger = (text) => ledgers[ledgerId(text)] != null;
  const isName = (text) => isLedger(text) && !/^\d+$/.test(text);
  const [sure, likely] = [true, false].map((isSure) => (routes) => ({ routes, isSure }));
  const hash = parts.at(-1).toLowerCase().replace(/^0x|…$/g, "");
  const isHash = /^[\da-f]{8,64}$/.test(hash);
  const matches = (id) => id.split("/")[1].startsWith(hash) && (parts.length === 1 || ledgerId(id.split("/")[0]) === ledgerId(first));
  const shown = isHash && parts.length < 3 ? shownIds().filter(matches).map((id) => `transaction/${id}`) : [];
  if (parts.length === 1) {
    if (isLedger(first)) return likely([`ledger/${first}`]);
    const accounts = ledgers.flatMap(({ name }, id) => (listedAddress(id, first) ? [`account/${name}/${encodeURIComponent(listedAddress(id, first))}`] : []));
    const found = shown.length || !isHash ? shown : await byHash(ledgers, hash);
    return (found.length && hash.length >= 12 ? sure : likely)([...accounts, ...found]);
  }
  if (!isLedger(first)) return likely([]);
  if (parts.length === 3) return (isName(first) && isName(second) ? sure : likely)([`message/${parts.join("/")}`]);
  if (parts.length === 2 && isHash && hash.length === 64) return sure([`transaction/${first}/${hash}`]);
  if (parts.length === 2 && isName(second)) return likely([`lane/${first}/${second}`]);
  if (shown.length) return (hash.length >= 12 ? sure : likely)(shown);
  const address = parts.slice(1).join("/");
  return likely([`account/${first}/${encodeURIComponent(listedAddress(ledgerId(first), address) ?? address)}`]);
}

// Every reading is listed, since anybody can choose a reference, and none may hide another.
export async function search({ ledgers }, query) {
  const text = decodeURIComponent(query);
  const { routes, isSure } = await byForm(ledgers, text);
  const { found: statements, doubts } = isSure ? { found: [], doubts: [] } : await byReference(ledgers, text);
  const found = [...routes, ...statements];
  if (found.length === 1 && !doubts.length && location.hash === `#/search/${query}`) location.replace(`#/${found[0]}`);
  const choice = (route) => html("p", {}, link(route, decodeURIComponent(route.replace("/", " ").replace(/\?.*/, ""))));
  const warnings = doubts.map((it) => banner("warn", html("b", {}, "A payment with this reference may be missing: "), `${it}.`));
  if (found.length) return [card(statements.length ? "Found" : "It may mean", "", found.map(choice)), warnings];
  return doubts.length ? [card("Nothing found so far", "", html("p", {}, HELP)), warnings] : nothingFound();
}
