// A network too large for the map: a tile for each ledger, and the lanes that most need attention.

import { ask } from "./api.js";
import { badge, card, heading, html, link, table } from "./dom.js";
import { compact, count, duration } from "./format.js";
import { SLOW_MS, tone } from "./map.js";
import { laneName, ledgerId, ledgerName } from "./names.js";

export const MAX_MAPPED_LEDGERS = 12;
export const LISTED_LANES = 20;

export function ledgerTiles({ ledgers, inbound }) {
  const tile = ({ ledger, name, live }) =>
    html(
      "a",
      { href: `#/ledger/${name}`, title: name, class: `tile ${live ? tone(inbound[ledger]) : "bad"}` },
      html("b", {}, name),
      html("small", {}, live ? `${compact(inbound[ledger].rate)}/s` : "down"),
    );
  return html("div", { class: "seats ledgers" }, ledgers.map(tile));
}

export function laneList({ lanes }) {
  const state = (lane) => {
    if (lane.frozen || lane.paused) return badge("bad", lane.frozen ? "frozen" : "paused");
    return lane.left_ms >= SLOW_MS ? badge("warn", `${duration(lane.left_ms)} left`) : "";
  };
  const row = (lane) => [
    link(`lane/${lane.source}/${lane.destination}`, laneName(lane.source, lane.destination)),
    count(lane.sent),
    count(lane.rate),
    count(lane.backlog),
    duration(lane.oldest_ms),
    state(lane),
  ];
  return table(["Lane", "Sent", "Applied a second", "Waiting", "Oldest", ""], lanes.map(row), "No lanes.");
}

export async function ledger(_, name) {
  const health = await ask(`health?ledger=${name}&lanes=${5 * LISTED_LANES}`);
  return [
    heading("Ledger", ledgerName(ledgerId(name)), link(`limits/${name}`, "Limits")),
    card("Lanes", "those that have stopped or are late, and then the busiest", laneList(health)),
  ];
}
