// Picks the page that the address names, and keeps it fresh for as long as somebody can see it.

import { ask, isProblem } from "./api.js";
import { card, html, patch } from "./dom.js";
import { limits } from "./limits.js";
import { message } from "./message.js";
import { overview } from "./overview.js";
import { account, evidence, lane, transaction } from "./records.js";
import { send } from "./send.js";

const REFRESH_MS = 1000;
const PAGES = [
  [/^$/, overview],
  [/^message\/(\d+)\/(\d+)\/(\d+)$/, message],
  [/^lane\/(\d+)\/(\d+)$/, lane],
  [/^account\/(\d+)\/(\d+)(?:\/([\d-]+))?$/, account],
  [/^transaction\/(\d+\/[\da-f]{64})$/i, transaction],
  [/^evidence(?:\/([\da-f]+))?$/, evidence],
  [/^limits$/, limits],
  [/^send$/, send],
];

const find = (selector) => document.querySelector(selector);
const notice = (title, text) => card(title, "", html("p", {}, text));
let network;
let [turn, timer] = [0];

async function render(route) {
  network ??= await ask("network");
  find("#send").hidden = !network.faucet;
  find("footer").textContent = `Network ${network.id.slice(0, 16)}`;
  const [pattern, page] = PAGES.find(([pattern]) => pattern.test(route)) ?? [];
  if (!page) return notice("Nothing found", "A message is written 0/1/17 and an account 0/7. A transaction's id is its ledger, a slash and 64 hex digits.");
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
