// The limits: what each ledger has at stake with each other one, and what awaits a pay-out.

import { ask } from "./api.js";
import { badge, banner, card, heading, html, link, quiet, table } from "./dom.js";
import { count } from "./format.js";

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
  asset.suspense > 0 ? badge("warn", `${count(asset.suspense)} to pay out`) : quiet("empty"),
];

const TITLES = ["Asset", "Position", "Cap", "Cap used", "Suspense account"];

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

// The card of one lane's page.
export async function laneLimits(source, destination) {
  const lane = (await ask("limits")).lanes.find((it) => it.source == source && it.destination == destination);
  return lane && card("Limits", `set by the governors of ledger ${destination}`, table(TITLES, lane.assets.map(figures)));
}
