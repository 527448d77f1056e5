// A time series. A line breaks wherever there is no sample, since nobody was looking then.

import { svg } from "./dom.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [640, 150, 52, 8, 128];
const GAP_MS = 8000;

function ceiling(greatest) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(greatest, 2)));
  return unit * [1, 2, 3, 4, 5, 6, 8, 10].find((step) => step * unit >= Math.max(greatest, 2));
}

function runs(samples, key) {
  const known = samples.filter((sample) => sample[key] != null);
  return known.reduce((all, sample, index) => {
    if (index === 0 || sample.time_ms - known[index - 1].time_ms > GAP_MS) all.push([]);
    all.at(-1).push(sample);
    return all;
  }, []);
}

// The first of `keys` is filled, and the others are thin lines.
export function chart(title, history, keys, label) {
  const now = history.at(-1)?.time_ms ?? 0;
  const span = [60, 120, 300].find((s) => now - (history[0]?.time_ms ?? 0) <= s * 1000) ?? 300;
  const samples = history.filter((sample) => now - sample.time_ms <= span * 1000);
  const top = ceiling(1.05 * Math.max(0, ...samples.flatMap((sample) => keys.map((key) => sample[key] ?? 0))));
  const x = ({ time_ms }) => (WIDTH - ((now - time_ms) / (span * 1000)) * (WIDTH - LEFT)).toFixed(1);
  const y = (value) => (BOTTOM - (value / top) * (BOTTOM - TOP)).toFixed(1);

  const line = (key, order) => (run) => {
    const points = run.map((sample) => `${x(sample)},${y(sample[key])}`).join(" ");
    const area = `${x(run[0])},${BOTTOM} ${points} ${x(run.at(-1))},${BOTTOM}`;
    return [order === 0 && svg("polygon", { points: area }), svg("polyline", { points, class: order ? "second" : "" })];
  };
  const level = (value) => [
    svg("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    svg("text", { x: LEFT - 8, y: y(value), dy: 4, "text-anchor": "end" }, label(value)),
  ];
  return svg(
    "svg",
    { class: "chart", viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title },
    [0, top / 2, top].map(level),
    svg("text", { x: LEFT, y: HEIGHT - 3 }, `${span / 60} min ago`),
    svg("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
    keys.map((key, order) => runs(samples, key).map(line(key, order))),
  );
}
