// The stages that a message or a transaction has reached, when and on whose word, and why it waits.

import { banner, card, html, quiet } from "./dom.js";
import { count, duration, moment } from "./format.js";
import { ledgerName } from "./names.js";

const MEANINGS = {
  submitted: "reached a replica of ledger",
  final: "in a final block of ledger",
  certified: "a quorum had signed for ledger",
  applied: "took effect on ledger",
  refused: "had no effect on ledger",
  displaced: "another message took its number on ledger",
  skipped: "was lost, and skipped by the governors of ledger",
  pruned: "settled before the retention of ledger",
  acknowledged: "known to be settled by ledger",
  refunded: "its value is back on ledger",
  suspended: "its value awaits a pay-out by the governors of ledger",
  resolved: "its claim was paid or dismissed by the governors of ledger",
};
const CLOCKS = { block: "block time", replica: "a replica's word", votes: "the validators' word", bound: "or earlier" };

export const whyItWaits = ({ stage, waiting }) =>
  waiting && banner(waiting.cause === "in_flight" ? "good" : "warn", html("b", {}, stage === "unknown" ? "The gateway " : "Why it waits: "), waiting.reason);

// While it waits, the `expected` stages that it has yet to reach are shown in grey.
export function timeline({ stage, timeline, waiting }, expected) {
  const [began] = timeline;
  const reached = ({ stage, ledger, height, time_ms, clock }, index) =>
    html(
      "li",
      { class: ["refused", "displaced", "skipped", "suspended"].includes(stage) ? "bad" : "good" },
      html("b", {}, stage),
      html("time", { title: moment(time_ms) }, index && began.clock !== "bound" ? `+${duration(Math.max(0, time_ms - began.time_ms))}` : moment(time_ms)),
      html("div", {}, quiet(`${MEANINGS[stage]} ${ledgerName(ledger)}`, height != null && `, at height ${count(height)}`), html("small", {}, quiet(CLOCKS[clock]))),
    );
  const ahead = waiting && stage !== "unknown" ? expected.filter((stage) => !timeline.some((step) => step.stage === stage)) : [];
  return card("Timeline", "", html("ol", { class: "timeline" }, timeline.map(reached), ahead.map((it) => html("li", { class: "idle" }, quiet(it)))));
}
