// The whole fleet, as surveyed by any one server that still answers.

import { clock } from "./watch.js";

const WITHIN_MS = 25_000;
const CURRENT_S = 10;

const slowest = (cell) => cell.slowest_5_percent_tokens_s ?? Number.MAX_VALUE;
const lateRiders = (cell) => (cell.late ? cell.ridership.late_requests : 0);
/** From the worst. What riders notice comes before what only puts the next failover at risk. */
const TROUBLES = [
  ({ serving }) => !serving,
  ({ missing }) => missing.length > 0,
  ({ late }) => late,
  ({ ridership }) => ridership?.refusal,
  ({ state }) => / standbys$| alone$/.test(state),
  ({ state }) => state !== "serving",
  ({ note }) => note !== "",
  () => true,
];
const soundness = (cell) => TROUBLES.findIndex((has) => has(cell));
const worseOff = (one, other) =>
  soundness(one) - soundness(other) ||
  other.waiting_sessions - one.waiting_sessions ||
  lateRiders(other) - lateRiders(one) ||
  slowest(one) - slowest(other);

export class Fleet {
  #seen;
  #at = -Infinity;
  #askedAt = -Infinity;
  /** A server that stops keeps its call open, which must not hold up one to the next. */
  #asking = new Set();
  #answered;
  #turn = 0;

  /** Causes, cells from the worst off, servers and their URLs. Nothing, unless it was heard lately. */
  get seen() {
    return clock() - this.#at < CURRENT_S ? this.#seen : undefined;
  }

  /** A server of the watched cell if one answers, or else the neighbour that answered last, or else each in turn. */
  #choose({ sources, neighbours }) {
    const [own] = [...sources].find(([, { up }]) => up) ?? [];
    if (own) return own;
    const others = neighbours.filter((url) => !sources.has(url));
    if (others.includes(this.#answered) && clock() - this.#at < CURRENT_S / 2) return this.#answered;
    return others[this.#turn++ % others.length];
  }

  async poll(watch, token) {
    const url = this.#choose(watch);
    if (!url || this.#asking.has(url)) return;
    this.#asking.add(url);
    const askedAt = clock();
    try {
      const headers = token ? { Authorization: `Bearer ${token}` } : {};
      const response = await fetch(`${url}/fleet`, { headers, signal: AbortSignal.timeout(WITHIN_MS) });
      if (!response.ok) return;
      const seen = await response.json();
      if (askedAt < this.#askedAt) return;
      [this.#seen, this.#at, this.#askedAt, this.#answered] = [seen, clock(), askedAt, url];
      this.#seen.cells.sort(worseOff);
    } catch {
      if (url === this.#answered) this.#answered = undefined;
    } finally {
      this.#asking.delete(url);
    }
  }
}
