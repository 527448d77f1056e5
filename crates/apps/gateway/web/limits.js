// The limits: what each ledger has at stake with each other one, and what awaits a pay-out.

import { ask } from "./api.js";
import { badge, banner, card, heading, html, link, quiet, table } from "./dom.js";
import { money } from "./format.js";
import { MAX_MAPPED_LEDGERS } from "./ledgers.js";
import { laneName, ledgerId, ledgerName } from "./names.js";

const share = ({ position, cap }) => (cap > 0 ? Math.max(0, Number(position)) / Number(cap) : 1);

const gauge = (asset) => [
  html("meter", { value: Math.min(1, share(asset)), high: 0.8, optimum: 0, "aria-label": "The share of the cap that is used" }),
  ` ${Math.floor(100 * share(asset))}%`,
];

const figures = (asset) => [
  asset.asset,
  money(asset.position, asset.asset),
  money(asset.cap, asset.asset),
  gauge(asset),
  asset.suspense > 0 ? badge("warn", `${money(asset.suspense, asset.asset)} to pay out`) : quiet("empty"),
];

const TITLES = ["Asset", "Position", "Cap", "Cap used", "Suspense account"];

export const pauseBanner = ({ source, destination, paused }) =>
  paused && banner("bad", html("b", {}, `Lane ${laneName(source, destination)} is paused: `), paused.reason);

export async function limits({ ledgers }, only) {
  if (!only && ledgers.length > MAX_MAPPED_LEDGERS) {
    const tile = ({ name }) => html("a", { href: `#/limits/${name}`, class: "tile idle" }, html("b", {}, name));
    return [heading("", "Limits"), card("Ledgers", "choose one", html("div", { class: "seats ledgers" }, ledgers.map(tile)))];
  }
  const { lanes, silent } = await ask(only ? `limits?ledger=${only}` : "limits");
  const rows = (lane) =>
    lane.assets.map((asset, number) => [number ? "" : link(`lane/${lane.source}/${lane.destination}`, ledgerName(lane.source)), ...figures(asset)]);
  const ledger = ({ name }, id) =>
    card(
      `Ledger ${name}`,
      "a position is what it has credited from a source, less what it has sent there",
      table(["From", ...TITLES], lanes.filter((it) => it.destination === id).flatMap(rows), silent.includes(id) ? "It does not answer." : "It has no lanes."),
    );
  return [heading("", "Limits"), lanes.map(pauseBanner), ledgers.map((it, id) => (!only || id === ledgerId(only)) && ledger(it, id))];
}

// The card of one lane's page.
export async function laneLimits(source, destination) {
  const lane = (await ask(`limits?ledger=${destination}`)).lanes.find((it) => it.source == source && it.destination == destination);
  return lane && card("Limits", `set by the governors of ledger ${ledgerName(destination)}`, table(TITLES, lane.assets.map(figures)));
}
