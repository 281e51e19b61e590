// Draws the three figures that lead the page: the riders who are on time, the seats left, and the limit that binds.

import { $, NONE, figure, show } from "./dom.js";

const LIMITS = { cpu: "CPU" };

export const limitName = (limit) => LIMITS[limit] ?? limit;

/** Rounded down, so that 100% means everybody. */
export const onTime = (requests, late) => (requests ? `${Math.floor((100 * (requests - late)) / requests)}%` : NONE);

function tile(id, value, detail, troubled) {
  show(id, value);
  show(`${id}-detail`, detail);
  $(id).className = troubled ? "degraded" : "";
}

const lateOf = (requests, late) => `${figure(late)} of ${figure(requests)} requests late in the last 30 s`;

/** `standing` is the primary's word on the watched cell. `late` is the survey's, that too many of its riders are. */
export function showCellRidership(standing, late) {
  if (!standing?.ridership) {
    for (const id of ["on-time", "seats-left", "limit"]) tile(id, NONE, "", false);
    return;
  }
  const { requests, late_requests, seats_left, limit, refusal } = standing.ridership;
  tile("on-time", onTime(requests, late_requests), lateOf(requests, late_requests), late);
  tile("seats-left", figure(seats_left), `${figure(standing.phones)} taken`, refusal);
  tile("limit", limitName(limit), refusal ? `Refusing riders: ${refusal}` : "Nobody is being refused", refusal);
}

export function showFleetRidership(cells) {
  const served = cells.map(({ ridership }) => ridership).filter(Boolean);
  const sum = (key) => served.reduce((total, each) => total + each[key], 0);
  const [requests, late, dark] = [sum("requests"), sum("late_requests"), cells.length - served.length];
  const uncounted = dark ? `, without the riders of ${figure(dark)} not served` : "";
  tile("fleet-on-time", onTime(requests, late), lateOf(requests, late) + uncounted, dark || cells.some((cell) => cell.late));

  // Cells may share a verifier, and then count the same seats, so their seats cannot be added up.
  const [fullest] = cells.filter(({ ridership }) => ridership).sort((one, other) => one.ridership.seats_left - other.ridership.seats_left);
  const refusing = served.filter(({ refusal }) => refusal);
  tile("fleet-seats-left", figure(fullest?.ridership.seats_left), fullest ? `at ${fullest.station}, cell ${fullest.cell}` : "", refusing.length);

  const [[limit, bound] = []] = [...Map.groupBy(refusing, (each) => each.limit)].sort(([, one], [, other]) => other.length - one.length);
  if (limit) tile("fleet-limit", limitName(limit), `at ${figure(bound.length)} of the ${figure(refusing.length)} cells that are refusing riders`, true);
  else tile("fleet-limit", "none", "No cell is refusing riders", false);
}
