// Draws the whole fleet: its servers by zone, and its cells from the worst off.

import { $, NONE, element, figure, fill, row, show } from "./dom.js";
import { limitName, onTime, showFleetRidership } from "./show_ridership.js";

const ROWS = 8;
const NO_ZONE = "No zone";

const nameOf = (cell) => `${cell.station}, cell ${cell.cell}`;
const isTroubled = ({ note, late, ridership }) => note || late || ridership?.refusal;
const counted = (items, test) => `${figure(items.filter(test).length)} of ${figure(items.length)}`;

/** The line in the header, which is never paused. */
export function showCounts(seen) {
  $("served").hidden = !seen || seen.cells.length < 2;
  if (!seen) return;
  show("served", `${counted(seen.cells, ({ serving }) => serving)} cells served, ${counted(seen.servers, ({ up }) => up)} servers up`);
}

/** `pageOf` gives the address of a page that can show a cell, if there is one. */
export function showFleet(seen, pageOf) {
  $("fleet").hidden = $("fleet-lead").hidden = !seen || seen.cells.length < 2;
  $("zones").hidden = !seen?.servers.some(({ zone }) => zone);
  if (!seen) return;
  showFleetRidership(seen.cells);
  showZones(seen.servers);
  showCells(seen, pageOf);
}

/** Each server is a square. The zones that have lost the largest part of their servers come first. */
function showZones(servers) {
  const lost = (members) => members.filter(({ up }) => !up).length / members.length;
  const zones = [...Map.groupBy(servers, ({ zone }) => zone)].sort(([, one], [, other]) => lost(other) - lost(one));
  zones.sort(([one], [other]) => !one - !other); // the servers that have no zone come last
  const items = zones.map(([zone, members]) => {
    const squares = members.map(({ name, up }) => Object.assign(element("i"), { title: name, className: up ? "" : "dead" }));
    const item = element("li", element("b", zone || NO_ZONE), ` ${counted(members, ({ up }) => up)} up`, element("div", ...squares));
    item.className = lost(members) === 1 ? "down" : lost(members) ? "degraded" : "";
    return item;
  });
  fill($("zone-list"), items);
}

function showCells({ cells, servers }, pageOf) {
  const zones = new Map(servers.map(({ name, zone }) => [name, zone]));
  const wanted = $("station").value.trim().toLowerCase();
  const found = cells.filter((cell) => `${nameOf(cell)} ${zones.get(cell.home)}`.toLowerCase().includes(wanted));
  const all = $("all-cells").ariaPressed === "true";
  const rows = found.slice(0, all ? undefined : ROWS).map((cell) => cellRow(cell, zones.get(cell.home), pageOf(cell)));
  fill($("cells"), rows);
  const troubled = found.slice(rows.length).filter(isTroubled).length;
  const rest = troubled ? ` ${figure(troubled)} of the others are in trouble too.` : "";
  show("cells-listed", found.length ? `${figure(rows.length)} of ${figure(found.length)} shown.${rest}` : "No cell.");
  $("all-cells").hidden = found.length <= ROWS;
  show("all-cells", all ? "Show fewer" : "Show all");
}

/** What its riders notice comes first. A cell's own page, if it has one, gives the detail. */
function stateOf(cell, page) {
  const noticed = [cell.ridership?.refusal && "refusing riders", cell.late && "riders are late"].filter(Boolean);
  if (noticed.length) return [...noticed, ...(cell.state === "serving" ? [] : [cell.state])].join("; ");
  return page && cell.state !== "serving" ? cell.state : cell.note || cell.state;
}

function cellRow(cell, zone, page) {
  const link = element("a", nameOf(cell));
  if (page) link.href = `${page}/?cell=${cell.cell}`;
  const { requests, late_requests, seats_left, limit = NONE } = cell.ridership ?? {};
  const made = row(link, stateOf(cell, page), onTime(requests, late_requests), figure(seats_left), limitName(limit), figure(cell.phones), figure(cell.slowest_5_percent_tokens_s, 1));
  if (zone) made.firstChild.append(element("small", zone));
  made.className = !cell.serving ? "down" : isTroubled(cell) ? "degraded" : "";
  return made;
}
