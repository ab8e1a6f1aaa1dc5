// A stream's epochs as a river. A segment is a ribbon as wide as its keys, and flows into its successors.
//
// Every epoch gets the same length, whatever its time, so that a scale of a second shows beside a night without any.

import { byId, clock, size, svg } from "./draw.js";

const KEYS = 2 ** 32;
const TOP = 22, BOTTOM = 20;
const MIN_DEPTH = 256, MAX_DEPTH = 512;
/** The share of its keys' room that a ribbon fills. */
const FILL = 0.5;
const TIME_LABEL_WIDTH = 60;

export function drawRiver({ first, began_us, segments }) {
  const river = byId("river"), width = river.clientWidth, end = first + began_us.length;
  const counts = began_us.map((_, at) => segments.filter((it) => lives(it, first + at)).length);
  const depth = Math.min(MAX_DEPTH, Math.max(MIN_DEPTH, 2 * Math.max(...counts)));
  const step = width / began_us.length, bend = Math.min(60, step * 0.3);
  const x = (epoch) => (epoch - first) * step;
  /** Where some of a segment's keys lie in its ribbon. */
  const y = ({ keys: [low, high] }, key) => TOP + (depth * ((low + high) / 2 * (1 - FILL) + key * FILL)) / KEYS;

  const ribbon = (segment) => {
    const left = segment.created > first ? x(segment.created) + bend : 0;
    const right = segment.sealed === null ? width : x(segment.sealed) - bend;
    const [top, bottom] = segment.keys.map((key) => y(segment, key));
    const kind = segment.sealed === null ? "active" : "sealed";
    const shape = { class: kind, x: left, y: top, width: right - left, height: bottom - top };
    return svg("rect", shape, svg("title", {}, `Segment ${segment.id}, ${kind}: ${size(segment.bytes)}`));
  };
  const passage = (from, to) => {
    const low = Math.max(from.keys[0], to.keys[0]), high = Math.min(from.keys[1], to.keys[1]), at = x(to.created);
    const curve = (start, finish, side) => `C${at},${start} ${at},${finish} ${at + side * bend},${finish}`;
    return low >= high ? "" : `M${at - bend},${y(from, low)}${curve(y(from, low), y(to, low), 1)}` +
      `V${y(to, high)}${curve(y(to, high), y(from, high), -1)}Z`;
  };
  const scale = (epoch) => {
    const successors = segments.filter((it) => it.created === epoch);
    const paths = segments.filter((it) => it.sealed === epoch).flatMap((from) => successors.map((to) => passage(from, to)));
    return svg("path", { class: "passage", d: paths.join("") });
  };
  const labels = (began, at) => {
    const middle = x(first + at) + step / 2, timed = (end - 1 - first - at) % Math.ceil(TIME_LABEL_WIDTH / step) === 0;
    return [
      svg("text", { class: "count", x: middle, y: 13 }, `${counts[at]}`, svg("title", {}, `Epoch ${first + at}`)),
      svg("text", { x: middle, y: TOP + depth + 15 }, timed ? clock(began) : ""),
    ];
  };

  const shades = { id: "water", gradientUnits: "userSpaceOnUse", x2: 0, y1: TOP, y2: TOP + depth };
  river.setAttribute("height", TOP + depth + BOTTOM);
  river.replaceChildren(
    svg("linearGradient", shades, svg("stop", { offset: 0 }), svg("stop", { offset: 1 })),
    svg("g", { fill: "url(#water)" }, ...began_us.slice(1).map((_, at) => scale(first + at + 1)), ...segments.map(ribbon)),
    ...began_us.flatMap(labels),
  );
}

const lives = (segment, epoch) => segment.created <= epoch && (segment.sealed === null || epoch < segment.sealed);
