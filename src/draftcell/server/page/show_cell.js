// Draws the watched cell: its figures, their history, its phones and its servers.

import { $, NONE, element, figure, fill, percent, row, show } from "./dom.js";
import { SHOWN_S, byAgreement, overTime } from "./plot.js";
import { clock } from "./watch.js";

export const PROMISED_WAIT_S = 2;
const FLOOR_PERCENT = 0.1;
const ROWS = 8;
const GAP_S = 2.5; // between two samples, after which no line joins them
const MOVES_LISTED = 6;

export function showFigures({ primary, latest: last = {}, outages }) {
  const outage = outages.present;
  show("goodput", figure(outage?.confirmed ? 0 : last.goodput_tokens_s));
  show("median", figure(primary?.standing.median_tokens_s, 1));
  show("slowest", figure(primary?.standing.slowest_5_percent_tokens_s, 1));
  show("floor", figure(primary?.standing.floor_tokens_s, 1));
  show("fill", percent(last.fill));
  show("kept", percent(last.kept));
  if (outage?.names.length) show("wait", (outage.servedAt === null ? "over " : "") + figure(outage.to - outage.from, 2, " s"));
  else show("wait", figure(last.wait_s, 2, " s"));
  show("unanswered", figure(primary?.view.unanswered));
  show("unanswered-wait", figure(primary?.view.unanswered_s, 1, " s"));
  show("save", figure(last.save_s && last.save_s * 1000, 1, " ms"));
  if (primary) for (const tile of document.querySelectorAll(".cache")) tile.hidden = !primary.view.cache;
  show("cache", percent(primary?.view.cache?.used));
  show("recovery", figure(primary?.view.cache?.recovery_s, 1, " s"));
}

/** Samples in runs that a line may join. Nothing was measured across a change of primary, or a gap. */
function unbroken(samples) {
  const runs = [];
  for (const sample of samples) {
    const last = runs.at(-1)?.at(-1);
    if (last?.epoch === sample.epoch && sample.at - last.at < GAP_S) runs.at(-1).push(sample);
    else runs.push([sample]);
  }
  return runs;
}

/** An outage as a run of two samples, in which nothing is served and the wait grows. */
function idle({ from, to, names }, now) {
  const sample = (at) => ({ at, goodput_tokens_s: 0, fill: 0, wait_s: names.length ? at - from : 0 });
  return [sample(Math.max(from, now - SHOWN_S + 1)), sample(to)];
}

export function showHistory(watch) {
  const now = clock();
  const outages = watch.outages.all.filter(({ confirmed, to }) => confirmed && to > now - SHOWN_S + 1);
  const served = watch.samples.filter(({ at }) => !outages.some(({ from, to }) => from < at && at <= to));
  const runs = [...unbroken(served), ...outages.map((outage) => idle(outage, now))];
  const lines = (read) => runs.map((run) => run.map((sample) => [now - sample.at, read(sample)]));
  const notes = {
    marks: watch.merged("takeovers").map(({ at, server }) => [now - at, server]),
    bands: outages.map(({ from, to }) => [now - from, now - to]),
  };
  overTime($("goodput-plot"), lines((sample) => sample.goodput_tokens_s), notes, 10);
  overTime($("fill-plot"), lines((sample) => sample.fill * 100), notes, 100);
  overTime($("wait-plot"), lines((sample) => sample.wait_s), notes, PROMISED_WAIT_S + 0.5, [PROMISED_WAIT_S, "promised"]);
}

export function showPhones(phones) {
  const dots = (read) => phones.filter(({ agreement }) => agreement !== null).map((phone) => [phone.agreement, read(phone), phone.name]);
  byAgreement($("length-plot"), dots(({ length }) => length), 4);
  byAgreement($("share-plot"), dots(({ share }) => share * 100), 2 * FLOOR_PERCENT, [FLOOR_PERCENT, "floor"]);
}

function phoneRow({ rank, name, running, stalled, unanswered, wait, agreement, length, share }) {
  const made = row(figure(rank), element("bdi", name), figure(wait, 2, " s"));
  const note = stalled ? "in an outage" : unanswered ? "no first token yet" : "";
  if (note) made.append(Object.assign(element("td", note), { colSpan: 3 }));
  else made.append(...row(...(running ? [percent(agreement), figure(length, 1), percent(share, 2)] : [NONE, NONE, NONE])).children);
  made.className = wait > PROMISED_WAIT_S ? "down" : running || note ? "" : "left";
  return made;
}

export function showRanking(ranking) {
  const found = ranking.matching($("search").value);
  const rows = found.slice(0, ROWS).map(phoneRow);
  fill($("waiting"), rows);
  show("listed", found.length ? `${rows.length} of ${figure(found.length)}, ranked every 10 s. Grey: reply over.` : "No phone.");
}

export function showServers({ servers, primary }) {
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

export function showEvents(watch) {
  const ours = watch.merged("events").filter(({ text }) => (text.match(/^[^ ]+, cell (\d+):/)?.[1] ?? watch.cell) == watch.cell);
  const time = (at) => new Date(at * 1000).toLocaleTimeString("en-GB");
  fill($("events"), ours.reverse().map(({ at, text }) => element("li", element("time", time(at)), text)));

  const takeovers = watch.merged("takeovers").map(({ at, server, reason }) => [at, `${server} took over: ${reason}`]);
  const outages = watch.outages.ended.map(({ from, to }) => [from, `not served for ${figure(to - from)} s`]);
  const moves = [...takeovers, ...outages].sort(([one], [other]) => other - one).slice(0, MOVES_LISTED);
  const date = (at) => new Date(at * 1000).toLocaleString("en-GB");
  fill($("failover"), moves.map(([at, text]) => element("li", element("time", date(at)), text)));
}
