// The live page: asks the servers once a second, judges the watched cell's health, and has the rest drawn.

import { $, element, figure, fill, show } from "./dom.js";
import { Fleet } from "./fleet.js";
import { Ranking } from "./ranking.js";
import { showEvents, showFigures, showHistory, showPhones, showRanking, showServers } from "./show_cell.js";
import { showCounts, showFleet } from "./show_fleet.js";
import { showCellRidership } from "./show_ridership.js";
import { Watch, clock } from "./watch.js";

const EVERY_MS = 1000;

const fleet = new Fleet();
let watch = new Watch();
let ranking = new Ranking();
let paused = false;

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

/** The badge of a cell whose primary this page cannot see serving. */
function unservedBadge(answering, concerns) {
  const [surveyed, outage] = [surveyedCell(), watch.outages.present];
  if (!watch.primary && surveyed?.serving && !isNear(surveyed)) return ["far", `served by ${surveyed.primary}; open it from the list of cells`];
  if (!answering.length && !surveyed) return ["", "no server answers this page"];
  const why = concerns.find((concern) => concern.outage)?.text;
  if (why) return ["", why];
  if (surveyed && !surveyed.serving) return ["", `cell ${watch.cell} is not served`];
  if (outage) return ["", `no primary in sight for ${figure(outage.to - outage.from)} s`];
  return ["risk", "looking for the primary"];
}

/** The class and the text of the worst thing that is true of the cell. */
function badge(answering, concerns, primary) {
  if (!primary?.standing.serving) return unservedBadge(answering, concerns);
  const outage = concerns.find(({ outage, name }) => outage && name === primary.name);
  if (outage) return ["", outage.text];
  const dark = fleet.seen?.cells.filter(({ serving, cell }) => !serving && cell !== watch.cell) ?? [];
  if (dark.length) return ["", dark.length > 1 ? `${dark.length} cells are not served` : `cell ${dark[0].cell} is not served`];
  const late = fleet.seen?.cells.filter((cell) => cell.late) ?? [];
  if (late.length) return ["risk", `served by ${primary.name}, but riders are late in ${late.length > 1 ? `${late.length} cells` : `cell ${late[0].cell}`}`];
  const [worst] = concerns;
  if (!worst && !fleet.seen) return ["risk", `served by ${primary.name}; waiting for word of the fleet`];
  return worst ? ["risk", `served by ${primary.name}, but on ${worst.name}: ${worst.text}`] : ["good", `served by ${primary.name}`];
}

function showHealth({ servers, primary }) {
  const answering = servers.filter(({ up }) => up);
  const concerns = concernsOf(answering);
  const [kind, text] = badge(answering, concerns, primary);
  $("health").className = kind;
  show("health", text);
  showCounts(fleet.seen);
  if (paused) return;
  const causes = fleet.seen?.causes ?? concerns.map(({ name, text }) => `on ${name}: ${text}`);
  fill($("concerns"), causes.map((cause) => element("li", cause)));
  $("concerns").hidden = !causes.length;
  document.querySelector("main").classList.toggle("stale", !answering.length && !fleet.seen);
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

/** The page of a server that answers and holds the cell, and by choice this page's own. */
function pageOf(cell) {
  const { urls, holders } = fleet.seen;
  if (watch.sources.get(location.origin).up && isNear(cell)) return location.origin;
  return urls[cell.primary] ?? urls[holders[cell.cell]];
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

async function refresh() {
  const [asked, token] = [watch, sessionStorage.getItem("token")];
  const undenied = await watch.poll(token, surveyedCell()?.serving === false);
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
  fleet.poll(watch, token);
  if (watch.cell !== null && fleet.seen?.cells.every(({ cell }) => cell !== watch.cell)) return choose(null);
  // A server that is only spare may not know who leads, and all that the page knew of may be dead.
  const surveyed = surveyedCell();
  if (!watch.primary && surveyed && isNear(surveyed)) {
    const name = surveyed.primary ?? fleet.seen.holders[watch.cell];
    if (name) watch.meet(name, fleet.seen.urls[name]);
  }
  showHealth(watch);
  if (paused) return;
  showFleet(fleet.seen, pageOf);
  const { phones } = watch;
  ranking.take(phones, clock(), $("waiting").matches(":hover") && matchMedia("(hover: hover)").matches);
  showCellRidership(watch.primary?.standing, surveyed?.late);
  showFigures(watch);
  showHistory(watch);
  showPhones(phones);
  if (getSelection().isCollapsed || !getSelection().containsNode($("waiting"), true)) showRanking(ranking);
  showServers(watch);
  showEvents(watch);
}

$("search").addEventListener("input", () => showRanking(ranking));
$("pause").addEventListener("click", () => {
  paused = !paused;
  $("pause").textContent = paused ? "Paused: resume" : "Pause";
  $("pause").ariaPressed = paused;
  document.querySelector("main").classList.toggle("paused", paused);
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
$("station").addEventListener("input", () => showFleet(fleet.seen, pageOf));
$("all-cells").addEventListener("click", ({ target }) => {
  target.ariaPressed = target.ariaPressed !== "true";
  showFleet(fleet.seen, pageOf);
});
$("cell").addEventListener("change", () => choose(Number($("cell").value)));
const linked = location.search.match(/^\?cell=(\d{1,10})$/)?.[1];
if (linked && Number(linked) !== watch.cell) choose(Number(linked));

for (;;) {
  const next = new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  if (!document.hidden) await refresh().catch(console.error);
  await next;
}
