// The lanes, twice: as a ring that shows where it hurts, and as a grid that gives the figures.

import { html, svg } from "./dom.js";
import { compact, count, duration } from "./format.js";
import { laneName, ledgerName } from "./names.js";

const [CENTRE, RADIUS] = [160, 126];
export const [SLOW_MS, LATE_MS] = [2000, 10_000];

// The state that keeps a lane from moving, if it has one.
export function stop({ closed, frozen, paused, gone, unadopted_era }) {
  if (closed) return "closed";
  if (frozen) return "frozen";
  if (paused) return "paused";
  return gone || unadopted_era != null ? "stopped" : null;
}

export function tone(lane) {
  if (lane.closed) return "idle";
  if (stop(lane) || lane.oldest_ms >= LATE_MS || (lane.backlog > 0 && lane.oldest_ms == null)) return "bad";
  if (lane.oldest_ms >= SLOW_MS || lane.backlog === null || lane.applied === null) return "warn";
  return lane.rate > 0 ? "good" : "idle";
}

export function ledgerTone({ gone, live, not_ready, relayers }) {
  if (gone) return "idle";
  if (!live) return "bad";
  return not_ready.length > 0 || relayers === 0 ? "warn" : "good";
}

// What is wrong with a ledger, in a word or two.
export function lack({ gone, live, not_ready, relayers }) {
  if (gone || !live) return gone ? "gone" : "down";
  return relayers === 0 ? "no relayer" : not_ready.length > 0 ? `${not_ready.length} not ready` : null;
}

export function ring({ ledgers, lanes }) {
  const place = (ledger) => {
    const angle = (2 * Math.PI * ledger) / ledgers.length;
    return [CENTRE + RADIUS * Math.sin(angle), CENTRE - RADIUS * Math.cos(angle)];
  };
  const busiest = Math.max(1, ...lanes.map((lane) => lane.rate ?? 0));
  const arc = (lane) => {
    const [[x1, y1], [x2, y2]] = [place(lane.source), place(lane.destination)];
    const bend = [(x1 + x2) / 2 + (y2 - y1) / 14, (y1 + y2) / 2 - (x2 - x1) / 14];
    const width = (1 + (1.4 * (lane.rate ?? 0)) / busiest).toFixed(1);
    return svg("path", { d: `M${x1},${y1} Q${bend} ${x2},${y2}`, class: tone(lane), "stroke-width": width });
  };
  const node = ({ ledger, name, height, ...state }) =>
    svg(
      "g",
      { transform: `translate(${place(ledger)})`, class: ledgerTone(state) },
      svg("title", {}, `Ledger ${name}, at height ${count(height)}`),
      svg("circle", { r: 30 }),
      svg("text", { y: 1, class: "name" }, name.length > 10 ? `${name.slice(0, 9)}…` : name),
      svg("text", { y: 14 }, lack(state) ?? `#${compact(height)}`),
    );
  const attributes = { class: "ring", viewBox: `0 0 ${2 * CENTRE} ${2 * CENTRE}`, role: "img", "aria-label": "The ledgers and their lanes" };
  return svg("svg", attributes, lanes.map(arc), ledgers.map(node));
}

export function grid({ ledgers, lanes }) {
  const cell = (from, to) => {
    const lane = lanes.find((it) => it.source === from && it.destination === to);
    if (!lane) return html("td");
    const waiting = lane.backlog ? `${compact(lane.backlog)} · ${duration(lane.oldest_ms)}` : lane.backlog === 0 ? "clear" : "unknown";
    const figures = [html("b", {}, stop(lane) ?? `${count(lane.rate)}/s`), !lane.closed && html("small", {}, waiting)];
    if (lane.left_ms >= SLOW_MS) figures.push(html("small", {}, `${duration(lane.left_ms)} left`));
    const tile = html("a", { href: `#/lane/${from}/${to}`, class: `tile ${tone(lane)}`, title: laneName(from, to) }, figures);
    return html("td", { "data-label": `to ${ledgerName(to)}` }, tile);
  };
  const ids = ledgers.map(({ ledger }) => ledger);
  const titles = html("tr", {}, html("th"), ids.map((to) => html("th", {}, `to ${ledgerName(to)}`)));
  const rows = ids.map((from) => html("tr", {}, html("th", {}, `from ${ledgerName(from)}`), ids.map((to) => cell(from, to))));
  return html("table", { class: "grid" }, titles, rows);
}
