// The lanes, twice: as a ring that shows where it hurts, and as a grid that gives the figures.

import { html, svg } from "./dom.js";
import { compact, count, duration } from "./format.js";
import { ledgerName } from "./names.js";

const [CENTRE, RADIUS] = [160, 126];
export const [SLOW_MS, LATE_MS] = [2000, 10_000];

export function tone({ frozen, paused, oldest_ms, rate }) {
  if (frozen || paused || oldest_ms >= LATE_MS) return "bad";
  if (oldest_ms >= SLOW_MS) return "warn";
  return rate > 0 ? "good" : "idle";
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
  const node = ({ ledger, name, height, live }) =>
    svg(
      "g",
      { transform: `translate(${place(ledger)})`, class: live ? "good" : "bad" },
      svg("title", {}, `Ledger ${name}, at height ${count(height)}`),
      svg("circle", { r: 30 }),
      svg("text", { y: 1, class: "name" }, name.length > 10 ? `${name.slice(0, 9)}…` : name),
      svg("text", { y: 14 }, live ? `#${compact(height)}` : "down"),
    );
  const attributes = { class: "ring", viewBox: `0 0 ${2 * CENTRE} ${2 * CENTRE}`, role: "img", "aria-label": "The ledgers and their lanes" };
  return svg("svg", attributes, lanes.map(arc), ledgers.map(node));
}

export function grid({ ledgers, lanes }) {
  const cell = (from, to) => {
    const lane = lanes.find((it) => it.source === from && it.destination === to);
    if (!lane) return html("td");
    const waiting = lane.backlog ? `${compact(lane.backlog)} · ${duration(lane.oldest_ms)}` : lane.backlog === 0 ? "clear" : "unknown";
    const figures = [html("b", {}, lane.closed ? "closed" : lane.frozen ? "frozen" : lane.paused ? "paused" : `${count(lane.rate)}/s`), html("small", {}, waiting)];
    if (lane.left_ms >= SLOW_MS) figures.push(html("small", {}, `${duration(lane.left_ms)} left`));
    return html("td", {}, html("a", { href: `#/lane/${from}/${to}`, class: `tile ${tone(lane)}` }, figures));
  };
  const ids = ledgers.map(({ ledger }) => ledger);
  const titles = html("tr", {}, html("th"), ids.map((to) => html("th", {}, `to ${ledgerName(to)}`)));
  const rows = ids.map((from) => html("tr", {}, html("th", {}, `from ${ledgerName(from)}`), ids.map((to) => cell(from, to))));
  return html("table", { class: "grid" }, titles, rows);
}
