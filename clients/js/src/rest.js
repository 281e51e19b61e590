// A drafter rests unless it wins a token in every few turns. Drafts that do not are usually too slow for a quiet
// cell, whose turns overtake them, so a rest ends early if the turns slow down.
const TURNS_A_TOKEN = 8;
const MOST_CREDIT = 4 * TURNS_A_TOKEN;
const REST_MS = 10_000;
const SLOWER = 2;
const TURN_WEIGHT = 0.25;

export class Rest {
  #until = -Infinity;
  #credit = MOST_CREDIT;
  #turnMs = 0;
  #wakingTurnMs = 0;

  get resting() {
    return performance.now() < this.#until;
  }

  /** A turn that is slow to come ends the rest too, since the cell may be waiting for the draft. */
  waited(ms) {
    if (ms > this.#wakingTurnMs) this.#until = -Infinity;
  }

  /** A turn for which a draft was wanted has ended, and `won` of its tokens were drafted. */
  turned(turnMs, won) {
    this.#turnMs += TURN_WEIGHT * (turnMs - this.#turnMs);
    if (this.resting) {
      if (this.#turnMs > this.#wakingTurnMs) this.#until = -Infinity;
      return;
    }
    this.#credit = Math.min(this.#credit + TURNS_A_TOKEN * won - 1, MOST_CREDIT);
    if (this.#credit > 0) return;
    this.#until = performance.now() + REST_MS;
    this.#credit = TURNS_A_TOKEN;
    this.#wakingTurnMs = SLOWER * this.#turnMs;
  }
}
