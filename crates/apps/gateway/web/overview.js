// The front page: whether all is well, and if not, where it is not.

import { ask } from "./api.js";
import { chart } from "./chart.js";
import { card, html, messageLink, quiet } from "./dom.js";
import { compact, count, duration } from "./format.js";
import { LISTED_LANES, MAX_MAPPED_LEDGERS, laneList, ledgerTiles } from "./ledgers.js";
import { SLOW_MS, grid, ring, tone } from "./map.js";
import { findings } from "./verdict.js";

const SAMPLES = 600;
let history = [];

export async function overview({ ledgers }) {
  const isMapped = ledgers.length <= MAX_MAPPED_LEDGERS;
  const health = await ask(isMapped ? "health" : `health?lanes=${LISTED_LANES}`);
  const known = history;
  history = [...known, ...(await ask(`history?since_ms=${known.at(-1)?.time_ms ?? 0}`))].slice(-SAMPLES);
  return [
    troubles(health),
    figures(health, history.findLast((it) => it.time_ms >= health.time_ms) ?? {}),
    isMapped
      ? card("Lanes", "applied a second, then how many wait and the age of the oldest", html("div", { class: "map" }, ring(health), grid(health)))
      : [
          card("Ledgers", "messages that each applies a second", ledgerTiles(health)),
          card("Lanes", "those that have stopped or are late, and then the busiest", laneList(health)),
        ],
    html(
      "div",
      { class: "pair" },
      card("Throughput", "messages applied a second", chart("Throughput", history, ["rate"], compact)),
      card("Latency", "waiting messages included: the slowest lane, and the median", chart("Latency", history, ["slowest_ms", "median_ms"], duration)),
    ),
    committee(health),
  ];
}

function troubles(health) {
  const [worst] = health.lanes.filter((lane) => lane.applied != null && lane.backlog && lane.oldest_ms >= SLOW_MS).sort((a, b) => b.oldest_ms - a.oldest_ms);
  return findings(health, worst && ["See why ", messageLink(`${worst.source}/${worst.destination}/${worst.applied}`), " waits."]);
}

function figures({ verdict, ledgers, unknown_ledgers, inbound, quorum, validators }, { median_ms, slowest_ms }) {
  const figure = (title, value, note, tone = "") =>
    html("div", { class: `card figure ${tone}` }, quiet(title), html("b", {}, value), quiet(note));
  const total = (key) => inbound.reduce((sum, it) => sum + Number(it[key]), 0);
  const [backlog, oldest_ms] = [total("backlog"), Math.max(0, ...inbound.map((it) => it.oldest_ms))];
  // Nobody else knows what a ledger has sent and no relayer has carried.
  const silent = ledgers.filter((it) => !it.live && !it.gone).map((it) => it.name);
  const isPartial = silent.length + unknown_ledgers > 0;
  const unknown = `cannot tell what waits on ${silent.length === 1 && !unknown_ledgers ? silent[0] : `${silent.length + unknown_ledgers} ledgers`}`;
  const waiting = [backlog > 0 && `the oldest for ${duration(oldest_ms)}`, isPartial && unknown].filter(Boolean).join("; ");
  const spare = verdict.spare_validators;
  return html(
    "div",
    { class: "figures" },
    figure("Messages a second", count(total("rate")), `${count(total("applied"))} applied in all`),
    figure("Latency", duration(slowest_ms), slowest_ms == null ? "no recent message" : `on the slowest lane; median ${duration(median_ms)}`, tone({ oldest_ms: slowest_ms })),
    figure("Waiting", isPartial ? (backlog ? `${count(backlog)}+` : "?") : count(backlog), waiting || (verdict.healthy ? "every lane is clear" : "but see the findings above"), isPartial ? "bad" : tone({ oldest_ms })),
    figure("Validators to spare", spare, `${quorum + spare} of ${validators.length} vote, and ${quorum} must`, spare > 0 ? "good" : spare === 0 ? "warn" : "bad"),
  );
}

function committee({ validators, quorum, verdict, epoch }) {
  const pip = (_, place) => {
    const state = place >= quorum + verdict.spare_validators ? (place < quorum ? "bad" : "idle") : "good";
    return html("i", { class: `${state} ${place === quorum - 1 ? "quorum" : ""}` });
  };
  const seat = ({ name, lag_ms, voting }) =>
    html(
      "div",
      { class: `tile ${voting ? "good" : lag_ms == null ? "bad" : "warn"}`, title: name },
      html("b", {}, name.replace(/^validator\//, "")),
      html("small", {}, lag_ms == null ? "silent" : duration(lag_ms)),
    );
  return card(
    "Validators",
    `epoch ${epoch}: how far each lags behind the ledgers, by its own account`,
    html("div", { class: "votes" }, validators.map(pip)),
    html("div", { class: "seats" }, validators.map(seat)),
  );
}
