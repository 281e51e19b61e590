// Draws what the watch has seen. Anything that a server sent goes in as text, never as markup.

import { Fleet } from "./fleet.js";
import { byAgreement, overTime } from "./plot.js";
import { Ranking } from "./ranking.js";
import { Watch, clock } from "./watch.js";

const EVERY_MS = 1000;
const PROMISED_WAIT_S = 2;
const FLOOR_PERCENT = 0.1;
const WAITING_ROWS = 8;
const NONE = "–";

const $ = (id) => document.getElementById(id);
const figure = (value, digits = 0, unit = "") =>
  value == null ? NONE : value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }) + unit;
const percent = (value, digits = 0) => figure(value == null ? null : value * 100, digits, "%");

const fleet = new Fleet();
let watch = new Watch();
let ranking = new Ranking();
let paused = false;

function element(name, ...children) {
  const made = document.createElement(name);
  made.append(...children);
  return made;
}

function show(id, text) {
  if ($(id).textContent !== text) $(id).textContent = text;
}

const row = (...cells) => element("tr", ...cells.map((cell) => element("td", String(cell))));

/** Gives a list these children. What is already there stays in place, so that a selection in it lasts. */
function fill(list, children) {
  const spare = Map.groupBy(list.children, (child) => child.outerHTML);
  const wanted = children.map((child) => spare.get(child.outerHTML)?.shift() ?? child);
  for (const child of [...spare.values()].flat()) child.remove();
  wanted.forEach((child, place) => list.children[place] === child || list.insertBefore(child, list.children[place] ?? null));
}

/** What the cell's servers say is wrong, worst first. */
function concernsOf(answering) {
  return answering
    .filter(({ standing }) => standing && standing.role !== "spare")
    .flatMap(({ name, view }) => (view.status.concerns ?? []).map((concern) => ({ ...concern, name })))
    .filter(({ cell }) => cell === null || cell === watch.cell)
    .sort((one, other) => one.rank - other.rank);
}

const surveyedCell = () => fleet.seen?.cells.find(({ cell }) => cell === watch.cell);

/** A page may call only the servers that share a cell with its own. */
const isNear = ({ cell }) => watch.sources.get(location.origin).view?.status.cells.some((held) => held.cell === cell);

/** The class and the text of the worst thing that is true of the cell. */
function badge(concerns, primary) {
  const surveyed = surveyedCell();
  if (!primary && surveyed?.serving && !isNear(surveyed)) return ["far", `served by ${surveyed.primary}; open it from the list of cells`];
  const outage = concerns.find(({ outage, name }) => outage && (!primary?.standing.serving || name === primary.name));
  if (outage || !primary?.standing.serving) return ["", outage?.text ?? "no primary in sight"];
  const dark = fleet.seen?.cells.filter(({ serving, cell }) => !serving && cell !== watch.cell) ?? [];
  if (dark.length) return ["", dark.length > 1 ? `${dark.length} cells are not served` : `cell ${dark[0].cell} is not served`];
  const [worst] = concerns;
  if (!worst && !fleet.seen) return ["risk", `served by ${primary.name}; waiting for word of the fleet`];
  return worst ? ["risk", `served by ${primary.name}, but on ${worst.name}: ${worst.text}`] : ["good", `served by ${primary.name}`];
}

function showHealth({ servers, primary }) {
  const answering = servers.filter(({ up }) => up);
  const concerns = concernsOf(answering);
  const [kind, text] = answering.length ? badge(concerns, primary) : ["", "no server answers"];
  $("health").className = kind;
  show("health", text);
  if (paused) return;
  const causes = fleet.seen?.causes ?? concerns.map(({ name, text }) => `on ${name}: ${text}`);
  fill($("concerns"), causes.map((cause) => element("li", cause)));
  $("concerns").hidden = !causes.length;
  document.querySelector("main").classList.toggle("stale", !answering.length);
  if (!answering.length) return;
  show("about", (primary ?? answering[0]).view.about);
  const home = watch.sources.get(location.origin).view ?? answering[0].view;
  const cells = home.status.cells.filter(({ cell, role }) => role !== "spare" || cell === watch.cell).map(({ cell }) => cell);
  if (String(cells) !== String([...$("cell").options].map(({ value }) => value))) {
    $("cell").replaceChildren(...cells.map((cell) => new Option(cell, cell, false, cell === watch.cell)));
  }
  $("cell").value = watch.cell;
  show("watched", `Cell ${watch.cell}`);
  document.title = `Cell ${watch.cell} · draftcell`;
}

/** A cell's link leads to the page of a server that answers and holds it, and by choice to this page's own. */
function showFleet() {
  const { cells = [], urls, holders } = fleet.seen ?? {};
  const home = watch.sources.get(location.origin);
  const name = (cell) => `${cell.station}, cell ${cell.cell}`;
  const found = cells.filter((cell) => name(cell).toLowerCase().includes($("station").value.trim().toLowerCase()));
  const rows = found.slice(0, WAITING_ROWS).map((cell) => {
    const url = home.up && isNear(cell) ? location.origin : (urls[cell.primary] ?? urls[holders[cell.cell]]);
    const link = element("a", name(cell));
    if (url) link.href = `${url}/?cell=${cell.cell}`;
    const made = row("", url && cell.state !== "serving" ? cell.state : cell.note || cell.state, figure(cell.phones), figure(cell.slowest_5_percent_tokens_s, 1));
    made.firstChild.append(link);
    made.className = !cell.serving ? "down" : cell.note ? "degraded" : "";
    return made;
  });
  $("fleet").hidden = cells.length < 2;
  show("served", `${cells.filter(({ serving }) => serving).length} of ${cells.length} cells served, worst off first`);
  fill($("cells"), rows);
}

/** Any server that answers may lead to the cell, since the page's own may be dead. */
function choose(cell) {
  const known = [...watch.sources].filter(([url, { up }]) => up || url === location.origin);
  [watch, ranking] = [new Watch(), new Ranking()];
  watch.cell = cell;
  for (const [url, { view }] of known) watch.sources.set(url, { view });
  history.replaceState(null, "", cell === null ? location.pathname : `?cell=${cell}`);
  if (paused) $("pause").click();
}

function showFigures({ primary, latest: last = {} }) {
  $("goodput").textContent = figure(last.goodput_tokens_s);
  $("phones").textContent = figure(primary?.standing.phones);
  $("median").textContent = figure(primary?.standing.median_tokens_s, 1);
  $("slowest").textContent = figure(primary?.standing.slowest_5_percent_tokens_s, 1);
  $("floor").textContent = figure(primary?.standing.floor_tokens_s, 1);
  $("fill").textContent = percent(last.fill);
  $("kept").textContent = percent(last.kept);
  $("wait").textContent = figure(last.wait_s, 2, " s");
  $("unanswered").textContent = figure(primary?.view.unanswered);
  $("unanswered-wait").textContent = figure(primary?.view.unanswered_s, 1, " s");
  $("save").textContent = figure(last.save_s && last.save_s * 1000, 1, " ms");
  if (primary) for (const tile of document.querySelectorAll(".cache")) tile.hidden = !primary.view.cache;
  $("cache").textContent = percent(primary?.view.cache?.used);
  $("recovery").textContent = figure(primary?.view.cache?.recovery_s, 1, " s");
}

function showHistory(samples, failovers) {
  const now = clock();
  const marks = failovers.map(({ at, server }) => [now - at, server]);
  const series = (read) => samples.map((sample) => [now - sample.at, read(sample), sample.epoch]);
  overTime($("goodput-plot"), series((sample) => sample.goodput_tokens_s), marks, 10);
  overTime($("fill-plot"), series((sample) => sample.fill * 100), marks, 100);
  overTime($("wait-plot"), series((sample) => sample.wait_s), marks, PROMISED_WAIT_S + 0.5, [PROMISED_WAIT_S, "promised"]);
}

function showPhones(phones) {
  const dots = (read) => phones.filter(({ agreement }) => agreement !== null).map((phone) => [phone.agreement, read(phone), phone.name]);
  byAgreement($("length-plot"), dots(({ length }) => length), 4);
  byAgreement($("share-plot"), dots(({ share }) => share * 100), 2 * FLOOR_PERCENT, [FLOOR_PERCENT, "floor"]);
}

function showRanking() {
  const found = ranking.matching($("search").value);
  const rows = found.slice(0, WAITING_ROWS).map(({ rank, name, running, wait, agreement, length, share }) => {
    const now = running ? [percent(agreement), figure(length, 1), percent(share, 2)] : [NONE, NONE, NONE];
    const made = row(figure(rank), "", figure(wait, 2, " s"), ...now);
    made.children[1].append(element("bdi", name));
    made.className = wait > PROMISED_WAIT_S ? "down" : running ? "" : "left";
    return made;
  });
  fill($("waiting"), rows);
  $("listed").textContent = found.length ? `${rows.length} of ${figure(found.length)}, ranked every 10 s. Grey: reply over.` : "No phone.";
}

function showServers({ servers, primary }) {
  const unseen = ({ name, up }) => !up && primary?.standing.standbys.includes(name);
  $("unseen").hidden = !servers.some(unseen);
  fill(
    $("roles"),
    servers.map((server) => {
      const { name, up, view, standing } = server;
      const silent = unseen(server) ? "standby*" : "no answer";
      const disk = standing?.site_disk === name ? "site disk, " : "";
      const role = up ? disk + (standing?.role ?? "spare") + (view.status.draining ? ", draining" : "") : silent;
      const made = row(name, role, figure(standing?.epoch), figure(standing?.sessions));
      made.className = standing?.role === "primary" ? "leading" : role === "no answer" ? "down" : "";
      return made;
    }),
  );
}

function showEvents(events, failovers) {
  const ours = events.filter(({ text }) => (text.match(/^[^ ]+, cell (\d+):/)?.[1] ?? watch.cell) == watch.cell);
  const time = (at) => new Date(at * 1000).toLocaleTimeString("en-GB");
  const lines = ours.reverse().map(({ at, text }) => element("li", element("time", time(at)), text));
  fill($("events"), lines);
  // The last is often the cell's return home, and the one before it the failure.
  const date = (at) => new Date(at * 1000).toLocaleString("en-GB");
  const moves = failovers.slice(-2).map(({ at, server, reason }) => element("li", element("time", date(at)), `${server} took over: ${reason}`));
  fill($("failover"), moves.reverse());
}

async function refresh() {
  const [asked, token] = [watch, sessionStorage.getItem("token")];
  const undenied = await watch.poll(token);
  if (asked !== watch) return;
  // If servers differ, either the token or one of their secrets is old.
  const allowed = undenied || watch.servers.some(({ up }) => up);
  $("sign-in").hidden = undenied;
  document.querySelector("main").hidden = $("choice").hidden = $("pause").hidden = !allowed;
  if (!allowed) {
    $("health").className = "";
    $("health").textContent = sessionStorage.getItem("token") ? "that token was refused" : "needs a token";
    return;
  }
  fleet.poll(watch.sources, token).catch(console.error);
  if (watch.cell !== null && fleet.seen?.cells.every(({ cell }) => cell !== watch.cell)) return choose(null);
  // A server that is only spare may not know who leads.
  const surveyed = surveyedCell();
  if (!watch.primary && surveyed?.primary && isNear(surveyed)) watch.meet(surveyed.primary, fleet.seen.urls[surveyed.primary]);
  showHealth(watch);
  if (paused) return;
  showFleet();
  const [samples, events] = [watch.samples, watch.merged("events")];
  const failovers = events.filter(({ took }) => took?.cell === watch.cell).map((event) => ({ ...event, ...event.took }));
  const { phones } = watch;
  ranking.take(phones, clock(), $("waiting").matches(":hover") && matchMedia("(hover: hover)").matches);
  showFigures(watch);
  showHistory(samples, failovers);
  showPhones(phones);
  if (getSelection().isCollapsed || !getSelection().containsNode($("waiting"), true)) showRanking();
  showServers(watch);
  showEvents(events, failovers);
}

$("search").addEventListener("input", showRanking);
$("pause").addEventListener("click", () => {
  paused = !paused;
  $("pause").textContent = paused ? "Paused: resume" : "Pause";
  $("pause").ariaPressed = paused;
});
addEventListener("pagehide", () => sessionStorage.setItem("watch", JSON.stringify(watch.save())));
if (sessionStorage.getItem("watch")) watch.restore(JSON.parse(sessionStorage.getItem("watch")));
// The page may call only the servers of the time at which it was loaded.
addEventListener("securitypolicyviolation", async ({ blockedURI }) => {
  const answer = await fetch(location.pathname, { method: "HEAD" }).catch(() => null);
  const policy = answer?.headers.get("Content-Security-Policy") ?? "";
  const allowed = policy.split(/[ ;]/).some((source) => blockedURI.startsWith(`${source}/`));
  if (!allowed || sessionStorage.getItem("policy") === policy) return;
  sessionStorage.setItem("policy", policy);
  location.reload();
});
$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // Anything else could not go in a header.
  sessionStorage.setItem("token", $("token").value.replace(/[^\w.-]/g, "") || "none");
  $("token").value = "";
});
$("station").addEventListener("input", showFleet);
$("cell").addEventListener("change", () => choose(Number($("cell").value)));
const linked = location.search.match(/^\?cell=(\d{1,10})$/)?.[1];
if (linked && Number(linked) !== watch.cell) choose(Number(linked));

for (;;) {
  const next = new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  if (!document.hidden) await refresh().catch(console.error);
  await next;
}
