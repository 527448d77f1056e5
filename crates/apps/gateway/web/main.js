// Picks the page that the address names, and keeps it fresh for as long as somebody can see it.

import { ask, explain, isProblem } from "./api.js";
import { card, html } from "./dom.js";
import { moment } from "./format.js";
import { ledger } from "./ledgers.js";
import { limits } from "./limits.js";
import { message } from "./message.js";
import { setLedgers } from "./names.js";
import { overview } from "./overview.js";
import { patch } from "./patch.js";
import { account, evidence, evidenceById, lane, transaction } from "./records.js";
import { nothingFound, search } from "./search.js";
import { send } from "./send.js";
import { statement } from "./statement.js";

const REFRESH_MS = 1000;
// What was read longer ago than this is marked as old.
const STALE_MS = 5000;
const PAGES = [
  [/^$/, overview],
  [/^message\/([\w-]+)\/([\w-]+)\/(\d+(?:@\d+)?(?:~[0-9a-f]{16})?)$/, message],
  [/^lane\/([\w-]+)\/([\w-]+)$/, lane],
  [/^account\/([\w-]+)\/([^/]+)(?:\/([^/]+))?$/, account],
  [/^transaction\/([\w-]+\/[\da-f]{64})$/i, transaction],
  [/^evidence(?:\/([\da-f]+))?$/, evidence],
  [/^evidence\/id\/([\da-f]+)$/, evidenceById],
  [/^search\/(.+)$/, search],
  [/^ledger\/([\w-]+)$/, ledger],
  [/^limits(?:\/([\w-]+))?$/, limits],
  [/^statement\/([\w-]+)(?:\?(.*))?$/, statement],
  [/^send$/, send],
];

const find = (selector) => document.querySelector(selector);
const notice = (title, text) => card(title, "", html("p", {}, text));
let [turn, timer] = [0];
// When the reading of what is shown began, whether it is final, and whether the last attempt failed.
let shown = { at: performance.now() };

async function render(route) {
  // Ledgers and assets can be added at any time.
  const network = await ask("network");
  setLedgers(network.ledgers);
  find("#send").hidden = !network.faucet;
  find("footer").textContent = `Network ${network.id.slice(0, 16)}`;
  const [pattern, page] = PAGES.find(([pattern]) => pattern.test(route)) ?? [];
  if (!page) return nothingFound();
  return page(network, ...route.match(pattern).slice(1));
}

// It runs on a timer of its own, since a gateway that hangs ends no refresh.
function markAge() {
  const isOld = shown.hasFailed || (!shown.isFinal && performance.now() - shown.at > STALE_MS);
  const age = shown.readMs ? ` What you see is out of date: it was read at ${moment(shown.readMs).replace(/\.\d+/, "")}.` : "";
  const words = isOld ? `The gateway ${shown.hasFailed ? "does not answer" : "has not answered yet"}.${age}` : "";
  if (find("#offline").textContent !== words) find("#offline").textContent = words;
  find("#offline").hidden = !isOld;
  find("main").classList.toggle("old", Boolean(isOld));
}

async function refresh() {
  const [mine, route, began, at] = [++turn, location.hash.slice(2), Date.now(), performance.now()];
  clearTimeout(timer);
  const explained = (error) => (isProblem(error) ? notice(error.title, explain(error)) : error instanceof URIError ? nothingFound() : console.error(error));
  // The form is not refreshed, and neither is a search that has ended, since it may ask every ledger.
  let isFinal = false;
  const rendered = (page) => {
    isFinal = /^(send$|search\/)/.test(route);
    return page;
  };
  const content = await render(route).then(rendered, explained);
  if (mine !== turn) return;
  if (content) patch(find("main"), html("main", {}, content));
  shown = content ? { at, readMs: began, isFinal } : { ...shown, hasFailed: true };
  markAge();
  if (!document.hidden && !isFinal) timer = setTimeout(refresh, began + REFRESH_MS - Date.now());
}

find("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  const hash = `#/search/${encodeURIComponent(event.target.query.value.trim() || " ")}`;
  if (location.hash === hash) refresh();
  else location.hash = hash;
  event.target.reset();
});
addEventListener("hashchange", () => {
  // The next Tab leads into the new page. Whoever is typing a search keeps the focus.
  if (!find("#search").query.value) find("main").focus({ preventScroll: true });
  find("main").replaceChildren(...(location.hash.startsWith("#/search/") ? [notice("Searching", "An archive that is behind takes a few seconds.")] : []));
  shown = { at: performance.now() };
  refresh();
});
document.addEventListener("visibilitychange", () => {
  markAge();
  if (!document.hidden && !shown.isFinal) refresh();
});
setInterval(markAge, REFRESH_MS / 2);
refresh();
