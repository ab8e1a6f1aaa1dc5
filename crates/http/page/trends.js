// Throughput, latency and backlog over the last minutes, from the differences between overviews.

import { byId, count, html, size, span, sum, svg } from "./draw.js";

/** Stages commit, and so send their bursts, about this often. */
const WINDOW_US = 10e6;
const SHORTEST_US = 60e6;
const LONGEST_US = 300e6;

const recent = [];
const points = [];

/** A counter that has gone back has started again, and says nothing about this window. */
const rise = (now, before) => (before === undefined || now < before ? 0 : now - before);
const key = (container) => `${container.id}/${container.epoch}`;
const containers = (overview) => overview.hosts.flatMap((host) => host.containers);

/** Supposes that what fell in a bucket is spread evenly over it. */
function quantile(counts, bounds, share) {
  let rank = share * sum(counts, (it) => it);
  if (rank === 0) return null;
  const bucket = counts.findIndex((inBucket) => (rank -= inBucket) <= 0);
  const low = bounds[bucket - 1] ?? 0, high = bounds[bucket] ?? low;
  return high + ((high - low) * rank) / counts[bucket];
}

/** Draws the trends with this overview in them, and gives each host's events a second. */
export function noteOverview(now) {
  if (recent.at(-1)?.taken_us !== now.taken_us) recent.push(now);
  while (recent.length > 2 && now.taken_us - recent[1].taken_us >= WINDOW_US) recent.shift();
  const before = recent[0], seconds = (now.taken_us - before.taken_us) / 1e6;
  const earlier = new Map(containers(before).map((it) => [key(it), it.appended]));
  const rate = (all, what) => sum(all, (it) => rise(it.appended[what], earlier.get(key(it))?.[what])) / seconds || 0;
  if (seconds > 0) points.push(measure(now, before, rate));
  while (points.length && now.taken_us - points[0].at > LONGEST_US) points.shift();
  draw();
  return new Map(now.hosts.map((host) => [host.name, rate(host.containers, "events")]));
}

/** In bytes a second. It adds up each step, so that what retention takes away spoils only one. */
export function growth(name) {
  const sizes = recent.map((overview) => overview.streams?.find((it) => it.name === name)?.bytes).filter((it) => it >= 0);
  const grown = sum(sizes.map((bytes, at) => rise(bytes, sizes[at - 1])), (it) => it);
  return grown / ((recent.at(-1).taken_us - recent[0].taken_us) / 1e6) || 0;
}

function measure(now, before, rate) {
  const earlier = new Map(before.hosts.map((host) => [host.name, host.acknowledgements]));
  const acknowledged = (bucket) => (host) => rise(host.acknowledgements[bucket], earlier.get(host.name)?.[bucket]);
  const acknowledgements = now.commits.map((_, bucket) => sum(now.hosts, acknowledged(bucket)));
  const ofLeader = (name) => now[name].map((it, bucket) => (now.leader === before.leader ? rise(it, before[name][bucket]) : 0));
  const merge = span(quantile(ofLeader("merges"), now.bounds_us, 0.5));
  const latency = (counts) => ({
    value: quantile(counts, now.bounds_us, 0.99),
    note: `median ${span(quantile(counts, now.bounds_us, 0.5))}`,
  });
  const commit = latency(ofLeader("commits"));
  const all = containers(now), throttled = all.filter((it) => it.throttled).length;
  return {
    at: now.taken_us,
    throughput: { value: rate(all, "events"), note: `${size(rate(all, "bytes"))}/s` },
    acknowledgement: latency(acknowledgements),
    commit: { ...commit, note: `${commit.note}, merged in ${merge}` },
    backlog: { value: sum(all, (it) => it.backlog_bytes), note: throttled ? `${throttled} throttled` : "no throttling" },
  };
}

function draw() {
  byId("trends").replaceChildren(
    trend("throughput", "Events appended a second", count),
    trend("acknowledgement", "Acknowledgement, 99th percentile", span),
    trend("commit", "Commit, 99th percentile", span),
    trend("backlog", "Not yet in long-term storage", size),
  );
}

function trend(id, title, write) {
  const last = points.at(-1), known = points.filter((point) => point[id].value !== null);
  const shown = Math.max(SHORTEST_US, last?.at - points[0]?.at || 0);
  const peak = Math.max(0, ...known.map((point) => point[id].value));
  const x = (point) => 100 - (100 * (last.at - point.at)) / shown;
  const line = known.map((point) => `${x(point)},${100 - (100 * point[id].value) / (peak || 1)}`).join(" ");
  const shapes = known.length === 0 ? [] : [
    svg("polygon", { class: "area", points: `${x(known[0])},100 ${line} ${x(known.at(-1))},100` }),
    svg("polyline", { class: "line", points: line }),
  ];
  return html("section", { id, class: "trend" },
    html("h2", {}, title),
    html("strong", {}, last ? write(last[id].value) : "–"),
    html("span", { class: "faint" }, last?.[id].note ?? ""),
    svg("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none" }, ...shapes),
    html("footer", { class: "faint" },
      html("span", {}, `last ${Math.round(shown / 60e6)} min`),
      html("span", {}, known.length ? `peak ${write(peak)}` : "")));
}
