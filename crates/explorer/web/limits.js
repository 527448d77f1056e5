// The limits: what each ledger has at stake with each other one, and what it holds back.

import { ask } from "./api.js";
import { accountLink, badge, banner, card, heading, html, link, messageLink, quiet, table } from "./dom.js";
import { count, duration } from "./format.js";

const ROWS = 20;

const share = ({ position, cap }) => (cap > 0 ? Math.max(0, Number(position)) / Number(cap) : 1);

const gauge = (asset) => [
  html("meter", { value: Math.min(1, share(asset)), high: 0.8, optimum: 0, "aria-label": "The share of the cap that is used" }),
  ` ${Math.floor(100 * share(asset))}%`,
];

const figures = (asset, number) => [
  number,
  count(asset.position),
  count(asset.cap),
  gauge(asset),
  `${count(asset.rate)} in ${duration(asset.period_ms)}`,
  asset.held ? badge("warn", `${count(asset.held)}, worth ${count(asset.held_amount)}`) : quiet("none"),
];

const TITLES = ["Asset", "Position", "Cap", "Cap used", "Rate limit", "Held"];

export const pauseBanner = ({ source, destination, paused }) =>
  paused && banner("bad", html("b", {}, `Lane ${source} → ${destination} is paused: `), paused.reason);

export async function limits({ ledgers }) {
  const { lanes, silent } = await ask("limits");
  const rows = (lane) =>
    lane.assets.map((asset, number) => [number ? "" : link(`lane/${lane.source}/${lane.destination}`, `ledger ${lane.source}`), ...figures(asset, number)]);
  const ledger = (_, id) =>
    card(
      `Ledger ${id}`,
      "a position is what it has credited from a source, less what it has sent there",
      table(["From", ...TITLES], lanes.filter((it) => it.destination === id).flatMap(rows), silent.includes(id) ? "It does not answer." : "It has no lanes."),
    );
  return [heading("", "Limits"), lanes.map(pauseBanner), Array.from({ length: ledgers }, ledger)];
}

// The cards of one lane's page.
export async function laneLimits(source, destination) {
  const lane = (await ask("limits")).lanes.find((it) => it.source == source && it.destination == destination);
  if (!lane) return null;
  const held = lane.assets.reduce((sum, asset) => sum + asset.held, 0);
  const { items } = held ? await ask(`lanes/${source}/${destination}/held?limit=${ROWS}`) : { items: [] };
  const row = (it) => [messageLink(it.message), it.refund ? "refund" : "transfer", accountLink(source, it.from), accountLink(destination, it.to), it.asset, count(it.amount)];
  return [
    card("Limits", `set by the governors of ledger ${destination}`, table(TITLES, lane.assets.map(figures))),
    held > 0 && card("Held", `${count(held)} of at most ${count(lane.max_held)}, oldest first`, table(["Message", "Kind", "From", "To", "Asset", "Amount"], items.map(row))),
  ];
}
