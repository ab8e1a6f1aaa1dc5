// Asks for the overview every two seconds, and shows it. When it cannot be had, the page says so and fades.

import { byId, clock, count, fillTable, html, size, span, svg } from "./draw.js";
import { drawRiver } from "./river.js";
import { growth, noteOverview } from "./trends.js";

const REFRESH_MS = 2000;
const PATIENCE_MS = 8000;

/** What the river shows. It is drawn again only when that changes. */
let drawn = null;
/** Null while they cannot be listed, which is not the same as there being none. */
let streams = null;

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
    if (!streams) showUnknown();
  }
  setTimeout(refresh, REFRESH_MS);
}

function show(overview) {
  const rates = noteOverview(overview), busiest = Math.max(1, ...rates.values());
  const hosts = overview.hosts.map((host) => hostTile(host, rates.get(host.name), busiest));
  const logServers = overview.log_servers.map(logServerTile);
  showNodes("hosts", hosts);
  showNodes("log-servers", logServers);
  const unlisted = overview.trouble ? [{ tone: "bad", text: `The controller cannot answer: ${overview.trouble}` }] : [];
  showTroubles([...overview.problems, ...unlisted]);
  document.querySelector("main").classList.remove("stale");
  byId("source").textContent = `${overview.leader} leads · as of ${clock(overview.taken_us)}`;
  byId("open").textContent = `${overview.open_transactions} in all, oldest first`;
  if (overview.trouble) return showUnknown();

  streams = overview.streams;
  fillTable("groups", ["Group", "Reads", "Members", "Lag", "Oldest unread"],
    overview.groups.map((it) => [it.name, it.stream, it.members, size(it.lag_bytes), span(it.lag_seconds * 1e6)]));
  fillTable("transactions", ["Transaction", "State", "Handed in", "Age"], overview.transactions.map((it) =>
    [it.id, it.state, `${it.receipts} of ${it.participants}`, span(overview.taken_us - it.began_us)]));
}

function showUnknown() {
  streams = null;
  for (const id of ["streams", "groups", "transactions"]) {
    byId(id).replaceChildren(html("tr", {}, html("td", { class: "faint" }, "Cannot be listed at present")));
  }
}

const byTone = (a, b) => (b.tone === "bad") - (a.tone === "bad");

function showTroubles(troubles) {
  const tone = ["bad", "warn"].find((wanted) => troubles.some((it) => it.tone === wanted)) ?? "good";
  byId("verdict").className = tone;
  byId("verdict").textContent = { good: "All is well", warn: "Under strain", bad: "Needs attention" }[tone];
  byId("troubles").replaceChildren(...troubles.toSorted(byTone).map((it) => html("li", { class: it.tone }, it.text)));
}

function hostTile({ name, address, up, problem, containers }, rate, busiest) {
  const details = containers.map((it) => `container ${it.id}: ${it.segments} segments, ${size(it.backlog_bytes)} to tier`);
  const tile = { name, up, details: [address, ...details], share: rate / busiest };
  if (problem) return { ...tile, ...problem };
  if (!up) return { ...tile, tone: "warn", state: "drained, and down" };
  return { ...tile, tone: "good", state: containers.length ? `${count(rate)} events/s` : "no container" };
}

function logServerTile({ name, address, problem, room }) {
  if (!room) return { name, up: false, details: [address], share: 0, tone: "warn", state: "no answer", ...problem };
  const free = room.free_bytes / room.total_bytes, details = [address, `${size(room.free_bytes)} of ${size(room.total_bytes)} free`];
  return { name, up: true, details, share: 1 - free, tone: "good", state: `${size(room.free_bytes)} free`, ...problem };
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
  if (!streams) return;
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
