// A network too large for the map: a tile for each ledger, and the lanes that most need attention.

import { ask } from "./api.js";
import { badge, card, facts, heading, html, link, table } from "./dom.js";
import { compact, count, duration } from "./format.js";
import { SLOW_MS, lack, ledgerTone, stop, tone } from "./map.js";
import { laneName, ledgerId, ledgerName } from "./names.js";
import { findings } from "./verdict.js";

export const MAX_MAPPED_LEDGERS = 12;
export const LISTED_LANES = 20;

export function ledgerTiles({ ledgers, inbound }) {
  const tile = ({ ledger, name, ...state }) => {
    const tones = [ledgerTone(state), tone(inbound[ledger])];
    return html(
      "a",
      { href: `#/ledger/${name}`, title: name, class: `tile ${["bad", "warn"].find((it) => tones.includes(it)) ?? tones[1]}` },
      html("b", {}, name),
      html("small", {}, lack(state) ?? `${compact(inbound[ledger].rate)}/s`),
    );
  };
  return html("div", { class: "seats ledgers" }, ledgers.map(tile));
}

export function laneList({ lanes }) {
  const state = (lane) => {
    if (stop(lane)) return badge(tone(lane), stop(lane));
    return lane.left_ms >= SLOW_MS ? badge("warn", `${duration(lane.left_ms)} left`) : "";
  };
  const row = (lane) => [
    link(`lane/${lane.source}/${lane.destination}`, laneName(lane.source, lane.destination)),
    count(lane.sent),
    count(lane.rate),
    lane.backlog == null && !lane.closed ? badge("warn", "unknown") : count(lane.backlog),
    duration(lane.oldest_ms),
    state(lane),
  ];
  return table(["Lane", "Sent", "Applied a second", "Waiting", "Oldest", "State"], lanes.map(row), "No lanes.");
}

export async function ledger({ ledgers }, name) {
  const health = await ask(`health?ledger=${name}&lanes=${5 * LISTED_LANES}`);
  const own = health.ledgers[ledgerId(name)];
  const nodes = facts({
    Height: count(own.height),
    Relayers: count(own.relayers),
    "Not ready": own.not_ready.map((replica) => `ledger/${own.ledger}/${replica}`).join(", ") || null,
  });
  return [
    heading("Ledger", ledgerName(own.ledger), badge(ledgerTone(own), lack(own) ?? "live"), link(`limits/${name}`, "Limits"), ledgers[own.ledger].archive && link(`statement/${name}`, "Statement")),
    findings(health),
    card("Standing", "", nodes),
    card("Lanes", "those that have stopped or are late, and then the busiest", laneList(health)),
  ];
}
