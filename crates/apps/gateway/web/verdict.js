// The findings of `tidewater health`, which every page that shows a reading of the network begins with.

import { banner, html } from "./dom.js";

export function findings({ verdict }, ...advice) {
  const lines = (severity) => verdict.findings.filter((it) => it.severity === severity).map((it) => html("span", { class: "finding" }, it.text));
  const [failures, warnings] = ["failure", "warning"].map(lines);
  return html("div", { class: "findings" }, failures.length > 0 && banner("bad", failures, advice), warnings.length > 0 && banner("warn", warnings));
}
