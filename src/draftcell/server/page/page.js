// Draws what the watch has seen. Anything that a server sent goes in as text, never as markup.

import { byAgreement, overTime } from "./plot.js";
import { Watch, clock } from "./watch.js";

const EVERY_MS = 1000;
const PROMISED_WAIT_S = 2;
const FLOOR_PERCENT = 0.1;
const WAITING_ROWS = 9;
const NONE = "–";

const $ = (id) => document.getElementById(id);
const figure = (value, digits = 0, unit = "") =>
  value == null ? NONE : value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }) + unit;
const percent = (value, digits = 0) => figure(value == null ? null : value * 100, digits, "%");

let watch = new Watch();

function element(name, ...children) {
  const made = document.createElement(name);
  made.append(...children);
  return made;
}

const row = (...cells) => element("tr", ...cells.map((cell) => element("td", String(cell))));

/** The class and the text of the worst thing that is true of the cell. */
function badge(answering, primary) {
  if (!answering.length) return ["", "no server answers"];
  const concerns = answering
    .filter(({ standing }) => standing && standing.role !== "spare")
    .flatMap(({ name, view }) => (view.status.concerns ?? []).map((concern) => ({ ...concern, name })))
    .filter(({ cell }) => cell === null || cell === watch.cell)
    .sort((one, other) => one.rank - other.rank);
  const outage = concerns.find(({ outage, name }) => outage && (!primary?.standing.serving || name === primary.name));
  if (outage || !primary?.standing.serving) return ["", outage?.text ?? "no primary in sight"];
  const [worst] = concerns;
  return worst ? ["risk", `served by ${primary.name}, but on ${worst.name}: ${worst.text}`] : ["good", `served by ${primary.name}`];
}

function showHealth({ servers, primary }) {
  const answering = servers.filter(({ up }) => up);
  [$("health").className, $("health").textContent] = badge(answering, primary);
  document.querySelector("main").classList.toggle("stale", !answering.length);
  if (!answering.length) return;
  $("about").textContent = (primary ?? answering[0]).view.about;
  const home = watch.sources.get(location.origin).view;
  const cells = home.status.cells.filter(({ cell, role }) => role !== "spare" || cell === watch.cell).map(({ cell }) => cell);
  if (String(cells) !== String([...$("cell").options].map(({ value }) => value))) {
    $("cell").replaceChildren(...cells.map((cell) => new Option(cell, cell, false, cell === watch.cell)));
  }
  document.title = `Cell ${watch.cell} · draftcell`;
}

function showFigures(primary, samples) {
  const last = primary && samples.at(-1)?.server === primary.name ? samples.at(-1) : {};
  $("goodput").textContent = figure(last.goodput_tokens_s);
  $("phones").textContent = figure(primary?.standing.phones);
  $("fill").textContent = percent(last.fill);
  $("kept").textContent = percent(last.kept);
  $("wait").textContent = figure(last.wait_s, 2, " s");
  $("save").textContent = figure(last.save_s && last.save_s * 1000, 1, " ms");
}

function showHistory(samples) {
  const now = clock();
  const marks = samples
    .filter((sample, index) => index && sample.epoch > samples[index - 1].epoch)
    .map(({ at, server }) => [now - at, server]);
  const series = (read) => samples.map((sample) => [now - sample.at, read(sample), sample.epoch]);
  overTime($("goodput-plot"), series((sample) => sample.goodput_tokens_s), marks, 10);
  overTime($("fill-plot"), series((sample) => sample.fill * 100), marks, 100);
  overTime($("wait-plot"), series((sample) => sample.wait_s), marks, PROMISED_WAIT_S + 0.5, [PROMISED_WAIT_S, "promised"]);
}

function showPhones(rows) {
  const phones = rows.map(([name, agreement, length, share, wait]) => ({ name, agreement, length, share, wait }));
  const dots = (read) => phones.filter(({ agreement }) => agreement !== null).map((phone) => [phone.agreement, read(phone), phone.name]);
  byAgreement($("length-plot"), dots(({ length }) => length), 4);
  byAgreement($("share-plot"), dots(({ share }) => share * 100), 2 * FLOOR_PERCENT, [FLOOR_PERCENT, "floor"]);
  const longest = phones.sort((one, other) => other.wait - one.wait).slice(0, WAITING_ROWS);
  $("waiting").replaceChildren(
    ...longest.map(({ name, wait, agreement, length, share }) =>
      row(name, figure(wait, 2, " s"), percent(agreement), figure(length, 1), percent(share, 2)),
    ),
  );
}

function showServers(servers, events) {
  $("roles").replaceChildren(
    ...servers.map(({ name, up, view, standing }) => {
      const role = up ? (standing?.role ?? "spare") + (view.status.draining ? ", draining" : "") : "no answer";
      const made = row(name, role, figure(standing?.epoch), figure(standing?.sessions));
      made.className = up ? (standing?.role === "primary" ? "leading" : "") : "down";
      return made;
    }),
  );
  const ours = events.filter(({ text }) => (text.match(/^[^ ]+, cell (\d+):/)?.[1] ?? watch.cell) == watch.cell);
  const time = (at) => new Date(Date.now() - (clock() - at) * 1000).toLocaleTimeString("en-GB");
  const lines = ours.reverse().map(({ at, text }) => element("li", element("time", time(at)), text));
  $("events").replaceChildren(...lines);
}

async function refresh() {
  const allowed = await watch.poll(sessionStorage.getItem("token"));
  $("sign-in").hidden = allowed;
  document.querySelector("main").hidden = $("choice").hidden = !allowed;
  if (!allowed) {
    $("health").className = "";
    $("health").textContent = sessionStorage.getItem("token") ? "that token was refused" : "needs a token";
    return;
  }
  const samples = watch.merged("samples");
  showHealth(watch);
  showFigures(watch.primary, samples);
  showHistory(samples);
  showPhones(watch.primary?.view.phones ?? []);
  showServers(watch.servers, watch.merged("events"));
}

$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  // Anything else could not go in a header.
  sessionStorage.setItem("token", $("token").value.replace(/[^\w.-]/g, "") || "none");
  $("token").value = "";
});
$("cell").addEventListener("change", () => {
  const home = watch.sources.get(location.origin);
  watch = new Watch();
  watch.cell = Number($("cell").value);
  watch.sources.set(location.origin, { view: home.view });
});

for (;;) {
  const next = new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  if (!document.hidden) await refresh().catch(console.error);
  await next;
}
