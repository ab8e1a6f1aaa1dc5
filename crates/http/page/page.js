// Asks for the overview every two seconds, and shows it. When it cannot be had, the page says so and fades.

import { byId, clock, count, fillTable, html, size, span, svg } from "./draw.js";
import { drawRiver } from "./river.js";
import { growth, noteOverview } from "./trends.js";

/** As in deploy/alerts.yml. */
const OVERDUE_US = 5e6;

const REFRESH_MS = 2000;
const PATIENCE_MS = 8000;
/** The share of a log server's room below which it is pointed out. */
const LOW_ROOM = 0.25;

/** What the river shows. It is drawn again only when that changes. */
let drawn = null;
let streams = [];

async function ask(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS) });
  byId("sign-in").hidden = ![401, 403].includes(response.status);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

async function refresh() {
  try {
    show(await ask("overview"));
    await showStreams();
  } catch (error) {
    showTroubles([{ tone: "bad", text: `This page is out of date: ${error.message}` }]);
    document.querySelector("main").classList.add("stale");
  }
  setTimeout(refresh, REFRESH_MS);
}

function show(overview) {
  const rates = noteOverview(overview), busiest = Math.max(1, ...rates.values());
  const hosts = overview.hosts.map((host) => hostTile(host, rates.get(host.name), busiest));
  const logServers = overview.log_servers.map(logServerTile);
  showNodes("hosts", hosts);
  showNodes("log-servers", logServers);
  const ailing = [...hosts, ...logServers].filter((tile) => tile.tone !== "good");
  showTroubles([
    ...(overview.trouble ? [{ tone: "bad", text: `The controller cannot answer: ${overview.trouble}` }] : []),
    ...(overview.merge_delay_us > OVERDUE_US
      ? [{ tone: "bad", text: `A commit has waited ${span(overview.merge_delay_us)} to be merged` }] : []),
    ...[...Map.groupBy(ailing, (tile) => tile.state)].map(([state, tiles]) =>
      ({ tone: tiles[0].tone, text: `${tiles.map((tile) => tile.name).join(", ")}: ${state}` })),
  ]);
  document.querySelector("main").classList.remove("stale");
  byId("source").textContent = `${overview.leader} leads · as of ${clock(overview.taken_us)}`;
  byId("open").textContent = `${overview.open_transactions} in all, oldest first`;
  if (overview.trouble) return;

  streams = overview.streams;
  fillTable("groups", ["Group", "Reads", "Members", "Lag"],
    overview.groups.map((it) => [it.name, it.stream, it.members, size(it.lag_bytes)]));
  fillTable("transactions", ["Transaction", "State", "Handed in", "Age"], overview.transactions.map((it) =>
    [it.id, it.state, `${it.receipts} of ${it.participants}`, span(overview.taken_us - it.began_us)]));
}

const byTone = (a, b) => (b.tone === "bad") - (a.tone === "bad");

function showTroubles(troubles) {
  const tone = ["bad", "warn"].find((wanted) => troubles.some((it) => it.tone === wanted)) ?? "good";
  byId("verdict").className = tone;
  byId("verdict").textContent = { good: "All is well", warn: "Under strain", bad: "Needs attention" }[tone];
  byId("troubles").replaceChildren(...troubles.toSorted(byTone).map((it) => html("li", { class: it.tone }, it.text)));
}

function hostTile({ name, address, up, verdict, containers }, rate, busiest) {
  const details = containers.map((it) => `container ${it.id}: ${it.segments} segments, ${size(it.backlog_bytes)} to tier`);
  const tile = { name, up, details: [address, ...details], share: rate / busiest };
  const troubled = containers.find((it) => it.trouble);
  if (!up) return { ...tile, tone: "bad", state: "down" };
  if (troubled) return { ...tile, tone: "bad", state: troubled.trouble };
  if (verdict) return { ...tile, tone: "warn", state: `sick: ${verdict}` };
  if (containers.some((it) => it.throttled)) return { ...tile, tone: "warn", state: "throttled" };
  return { ...tile, tone: "good", state: containers.length ? `${count(rate)} events/s` : "no container" };
}

function logServerTile({ name, address, verdict, room }) {
  if (!room) return { name, up: false, details: [address], share: 0, tone: "bad", state: "no answer" };
  const free = room.free_bytes / room.total_bytes, details = [address, `${size(room.free_bytes)} of ${size(room.total_bytes)} free`];
  if (verdict) return { name, up: true, details, share: 1 - free, tone: "warn", state: `sick: ${verdict}` };
  const [tone, state] = free < LOW_ROOM ? ["warn", "short of room"] : ["good", `${size(room.free_bytes)} free`];
  return { name, up: true, details, share: 1 - free, tone, state };
}

function showNodes(id, tiles) {
  tiles.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  byId(`${id}-up`).textContent = `${tiles.filter((tile) => tile.up).length} of ${tiles.length} up`;
  byId(id).replaceChildren(...tiles.map(({ name, details, share, tone, state }) =>
    html("div", { class: `node ${tone}`, title: [name, state, ...details].join("\n") },
      html("b", {}, name),
      html("span", { class: "faint" }, state),
      svg("svg", {}, svg("rect", { width: `${100 * share}%`, height: "100%" })))));
}

/** The address's fragment names the stream that is drawn. Without one, it is the stream that has scaled most. */
async function showStreams() {
  const shown = streams.find((it) => `#${it.name}` === location.hash) ?? streams.toSorted((a, b) => b.epoch - a.epoch)[0];
  const link = (it) => html("a", { href: `#${it.name}`, "aria-current": it === shown }, it.name);
  fillTable("streams", ["Stream", "Segments", "Growth", "Size"],
    streams.map((it) => [link(it), it.segments, `${size(growth(it.name))}/s`, size(it.bytes)]));
  const wanted = shown && `${shown.name} ${shown.epoch} ${innerWidth} ${new Date().getMinutes()}`;
  if (wanted === drawn) return;
  shown ? drawRiver(await ask(`epochs/${shown.name}`)) : byId("river").replaceChildren();
  byId("shown-stream").textContent = shown?.name ?? "no stream yet";
  drawn = wanted;
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  event.target.reset();
});
addEventListener("hashchange", showStreams);
refresh();
