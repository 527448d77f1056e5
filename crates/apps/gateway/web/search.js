// The search box: finds the page of whatever the explorer or a command prints.

import { ask } from "./api.js";
import { card, html, link } from "./dom.js";
import { ledgerId } from "./names.js";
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

// An IBAN is often written in groups, or in lower case.
function address(text) {
  const compact = text.replace(/\s/g, "").toUpperCase();
  return /^[A-Z]{2}\d{2}[A-Z\d]{11,30}$/.test(compact) ? compact : text;
}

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

async function routes(ledgers, query) {
  const parts = query.replace("→", "/").split("/").map((it) => it.trim());
  const [first, second] = parts;
  const isLedger = (text) => ledgers[ledgerId(text)] != null;
  const hash = parts.at(-1).toLowerCase().replace(/^0x|…$/g, "");
  const referenced = parts.length > 1 && !isLedger(first) ? await byReference(ledgers, query) : [];
  if (referenced.length) return referenced;
  if (parts.length === 3) return [`message/${parts.join("/")}`];
  if (parts.length === 1 && isLedger(first)) return [`ledger/${first}`];
  if (parts.length === 2 && /^[\da-f]{64}$/.test(hash)) return [`transaction/${first}/${hash}`];
  if (parts.length === 2 && isLedger(second) && !/^\d+$/.test(second)) return [`lane/${first}/${second}`];
  const isHash = /^[\da-f]{8,64}$/.test(hash);
  const matches = (id) => id.split("/")[1].startsWith(hash) && (parts.length === 1 || ledgerId(id.split("/")[0]) === ledgerId(first));
  const shown = isHash ? shownIds().filter(matches) : [];
  if (shown.length) return shown.map((id) => `transaction/${id}`);
  if (parts.length > 1) return [`account/${first}/${encodeURIComponent(address(parts.slice(1).join("/")))}`];
  const holders = ledgers.filter((it) => Object.hasOwn(it.addresses, address(first)));
  if (holders.length) return holders.map((it) => `account/${it.name}/${encodeURIComponent(address(first))}`);
  // Anybody can type a reference, so it must not hide a hash or an account.
  const found = isHash ? await byHash(ledgers, hash) : [];
  return found.length ? found : byReference(ledgers, query);
}

export async function search({ ledgers }, query) {
  const found = await routes(ledgers, decodeURIComponent(query));
  if (found.length === 1 && location.hash === `#/search/${query}`) location.replace(`#/${found[0]}`);
  const choice = (route) => html("p", {}, link(route, decodeURIComponent(route.replace("/", " ").replace(/\?.*/, ""))));
  return found.length ? card("Found", "", found.map(choice)) : nothingFound();
}
