// The front page: whether all is well, and if not, where it is not.

import { ask } from "./api.js";
import { chart } from "./chart.js";
import { banner, card, html, link, messageLink, quiet } from "./dom.js";
import { compact, count, duration } from "./format.js";
import { LISTED_LANES, MAX_MAPPED_LEDGERS, laneList, ledgerTiles } from "./ledgers.js";
import { grid, ring, tone } from "./map.js";

const SAMPLES = 600;
let history = [];

export async function overview({ ledgers }) {
  const isMapped = ledgers.length <= MAX_MAPPED_LEDGERS;
  const health = await ask(isMapped ? "health" : `health?lanes=${LISTED_LANES}`);
  const known = history;
  history = [...known, ...(await ask(`history?since_ms=${known.at(-1)?.time_ms ?? 0}`))].slice(-SAMPLES);
  return [
    troubles(health),
    figures(health, history.at(-1) ?? {}),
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
      card("Latency", "block to block: the median lane, and the slowest", chart("Latency", history, ["median_ms", "slowest_ms"], duration)),
    ),
    committee(health),
  ];
}

function troubles({ ledgers, lanes, margin, source_margins, quorum }) {
  const [worst] = lanes.filter((lane) => lane.applied != null && lane.backlog && tone(lane) === "bad").sort((a, b) => b.oldest_ms - a.oldest_ms);
  const lines = [
    margin < 0 && `Only ${quorum + margin} validators are voting, and ${quorum} must. Every lane stands still, and nothing is lost.`,
    ...ledgers.filter((it) => margin >= 0 && source_margins[it.ledger] < 0).map((it) => `No validator keeps up with ledger ${it.name}.`),
    ...ledgers.filter((it) => !it.live && !it.gone).map((it) => `Ledger ${it.name} is unreachable or makes no blocks.`),
    ...new Set(lanes.filter((lane) => lane.frozen && !lane.closed).map((lane) => `Lanes are frozen by ${lane.freeze?.cause ?? "evidence"}.`)),
    lanes.some((lane) => lane.paused) && "Some lanes are paused.",
    worst && ["See why ", messageLink(`${worst.source}/${worst.destination}/${worst.applied}`), " waits."],
  ].filter(Boolean);
  return html("div", {}, lines.length > 0 && banner("bad", lines.map((line) => [line, " "])));
}

function figures({ inbound, margin, quorum, validators }, { rate, backlog, median_ms, slowest_ms }) {
  const figure = (title, value, note, tone = "") =>
    html("div", { class: `card figure ${tone}` }, quiet(title), html("b", {}, value), quiet(note));
  const applied = inbound.reduce((sum, it) => sum + Number(it.applied), 0);
  const oldest = Math.max(0, ...inbound.map((it) => it.oldest_ms));
  const voting = `${quorum + margin} of ${validators.length} vote, and ${quorum} must`;
  return html(
    "div",
    { class: "figures" },
    figure("Messages a second", count(rate), `${count(applied)} applied in all`),
    figure("Latency", duration(median_ms), slowest_ms == null ? "no recent message" : `${duration(slowest_ms)} on the slowest lane`),
    figure("Waiting", count(backlog), backlog ? `the oldest for ${duration(oldest)}` : "every lane is clear", tone({ oldest_ms: oldest })),
    figure("Validators to spare", margin, voting, margin > 0 ? "good" : margin === 0 ? "warn" : "bad"),
  );
}

function committee({ validators, quorum, margin, epoch }) {
  const pip = (_, place) => {
    const state = place >= quorum + margin ? (place < quorum ? "bad" : "idle") : "good";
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
