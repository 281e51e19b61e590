// The whole fleet, as surveyed by any one server that still answers.

import { clock } from "./watch.js";

const WITHIN_MS = 25_000;
const CURRENT_S = 10;

const slowest = (cell) => cell.slowest_5_percent_tokens_s ?? Number.MAX_VALUE;
const worseOff = (one, other) => one.serving - other.serving || other.waiting_sessions - one.waiting_sessions || slowest(one) - slowest(other);

export class Fleet {
  #seen;
  #at = -Infinity;
  #asking = false;

  /** Causes, cells from the worst off, and servers' URLs. Nothing, unless it was heard lately. */
  get seen() {
    return clock() - this.#at < CURRENT_S ? this.#seen : undefined;
  }

  async poll(sources, token) {
    const [url] = [...sources].find(([, { up }]) => up) ?? [];
    if (this.#asking || !url) return;
    this.#asking = true;
    try {
      const headers = token ? { Authorization: `Bearer ${token}` } : {};
      const response = await fetch(`${url}/fleet`, { headers, signal: AbortSignal.timeout(WITHIN_MS) });
      if (!response.ok) return;
      [this.#seen, this.#at] = [await response.json(), clock()];
      this.#seen.cells.sort(worseOff);
    } finally {
      this.#asking = false;
    }
  }
}
