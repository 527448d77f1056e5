// Picks the page that the address names, and keeps it fresh for as long as somebody can see it.

import { ask, isProblem } from "./api.js";
import { card, html, patch } from "./dom.js";
import { ledger } from "./ledgers.js";
import { limits } from "./limits.js";
import { message } from "./message.js";
import { setLedgers } from "./names.js";
import { overview } from "./overview.js";
import { account, evidence, lane, transaction } from "./records.js";
import { send } from "./send.js";

const REFRESH_MS = 1000;
const PAGES = [
  [/^$/, overview],
  [/^message\/([\w-]+)\/([\w-]+)\/(\d+(?:@\d+)?)$/, message],
  [/^lane\/([\w-]+)\/([\w-]+)$/, lane],
  [/^account\/([\w-]+)\/([^/]+)(?:\/([^/]+))?$/, account],
  [/^transaction\/([\w-]+\/[\da-f]{64})$/i, transaction],
  [/^evidence(?:\/([\da-f]+))?$/, evidence],
  [/^ledger\/([\w-]+)$/, ledger],
  [/^limits(?:\/([\w-]+))?$/, limits],
  [/^send$/, send],
];

const find = (selector) => document.querySelector(selector);
const notice = (title, text) => card(title, "", html("p", {}, text));
let [turn, timer] = [0];

async function render(route) {
  // Ledgers and assets can be added at any time.
  const network = await ask("network");
  setLedgers(network.ledgers);
  find("#send").hidden = !network.faucet;
  find("footer").textContent = `Network ${network.id.slice(0, 16)}`;
  const [pattern, page] = PAGES.find(([pattern]) => pattern.test(route)) ?? [];
  if (!page) return notice("Nothing found", "A message is written london/frankfurt/17 and an account london/7. A transaction's id is its ledger, a slash and 64 hex digits.");
  return page(network, ...route.match(pattern).slice(1));
}

async function refresh() {
  const [mine, route, began] = [++turn, location.hash.slice(2), Date.now()];
  clearTimeout(timer);
  const content = await render(route).catch((error) => (isProblem(error) ? notice(error.title, error.detail) : console.error(error)));
  if (mine !== turn) return;
  find("#offline").hidden = content != null;
  if (content) patch(find("main"), html("main", {}, content));
  if (!document.hidden && !(content && route === "send")) timer = setTimeout(refresh, began + REFRESH_MS - Date.now());
}

find("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = event.target.query.value.trim();
  const kind = /[\da-f]{64}/i.test(query) ? "transaction" : query.split("/").length === 2 ? "account" : "message";
  location.hash = `#/${kind}/${query}`;
  event.target.reset();
});
addEventListener("hashchange", () => {
  find("main").replaceChildren();
  refresh();
});
document.addEventListener("visibilitychange", () => document.hidden || refresh());
refresh();
