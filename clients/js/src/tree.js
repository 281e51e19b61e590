// A ranked drafter's guesses beyond the final tokens: which to extend next, and which to send. A path is a run of
// guesses from the end of the final text, and its worth is the chance that it becomes final.
import { MOST_IN_A_DRAFT, timingOf } from "./chain.js";

const PLAIN = { least: 1, ripe: 0, top_up: 0, power: 1, scale: 1 };
const SENT_WORTH = 0.5; // the verifier gives the token after a sent guess, so only deeper steps are kept
const LEAST_WORTH = 0.02; // of a step beyond those that the cell waits for
const NO_GUESS = [0, 0];
const NO_ORDER = { ...PLAIN, send_at: 0, step: 0, send_max: 0, draft_max: 0 };

const codeOf = (confidence) => Math.min(Math.max(Math.round(-32 * Math.log(confidence)), 0), 255);
const startsWith = (path, tokens) => tokens.every((token, index) => token === path[index]);

/** It has `Chain`'s interface, and under a plain order it keeps to a chain. */
export class Tree {
  final = [];

  #maxTokens;
  /** Every step taken: by path, that path and its guesses. */
  #answers = new Map();
  /** By path, each guess's place among those that the primary holds. */
  #sent = new Map();
  #asked = null;
  #order = NO_ORDER;
  #obeying = false;
  #sentAtStep = 0;
  #ripe = false;

  constructor(maxTokens) {
    this.#maxTokens = maxTokens;
  }

  /** The likeliest line of guesses. */
  get draft() {
    const path = [];
    for (let best; (best = this.#answers.get(`${path}`)?.guesses[0])?.[1] > 0;) path.push(best[0]);
    return path;
  }

  get #best() {
    const { steps, leaves } = this.#weigh();
    if (steps >= Math.min(this.#order.draft_max, 2 * MOST_IN_A_DRAFT)) return null;
    const ahead = this.#ripe && !this.#order.step;
    const worth = (leaf) => leaf.worth * (ahead && this.#sent.has(`${leaf.path}`) ? SENT_WORTH : 1);
    const paying = leaves.filter((leaf) => worth(leaf) >= LEAST_WORTH || steps < this.#order.send_at);
    return paying.reduce((best, leaf) => (best && worth(best) >= worth(leaf) ? best : leaf), null)?.path ?? null;
  }

  get timing() {
    return timingOf(this.#obeying ? this.#order : null);
  }

  get wantsMore() {
    return this.#best !== null;
  }

  /** The path to extend. `add` takes the guesses at what follows it. */
  takeNext() {
    this.#asked = this.#best;
    return [...this.#asked];
  }

  /** A token that is given twice keeps its first place, since each node is named by its path. */
  add(given, path = this.#asked) {
    const first = new Map();
    for (const [token, confidence] of given) if (!first.has(token)) first.set(token, confidence);
    // The cell may be waiting for a draft, so where there is no guess it gets a worthless one.
    const guesses = first.size > 0 ? [...first] : [NO_GUESS];
    this.#answers.set(`${path}`, { path, guesses });
  }

  clear() {
    this.#answers.clear();
  }

  won(tokens) {
    return tokens.filter((_, index) => index > 0 && this.#sent.has(`${tokens.slice(0, index)}`)).length;
  }

  /** Appends final tokens, and says whether the last step still stands. What stands is sent afresh. */
  commit(tokens) {
    if (tokens.length === 0) return true;
    const stands = this.#asked !== null && startsWith(this.#asked, tokens);
    this.#asked = stands ? this.#asked.slice(tokens.length) : null;
    this.final.push(...tokens);
    const kept = [...this.#answers.values()].filter(({ path }) => startsWith(path, tokens));
    this.clear();
    for (const { path, guesses } of kept) this.add(guesses, path.slice(tokens.length));
    this.unsend();
    return stands;
  }

  unsend() {
    this.#sent.clear();
    this.#obeying = this.#ripe = false;
  }

  follow({ stamp, order }) {
    this.#order = { ...PLAIN, ...order, stamp, arrivedAt: performance.now() };
    this.#obeying = true;
    this.#ripe = false;
    this.#sentAtStep = 0;
  }

  takeDue() {
    const order = this.#order;
    const { steps, leaves, nodes } = this.#weigh();
    const unsent = nodes.filter(({ path }) => !this.#sent.has(`${path}`));
    const room = Math.min(order.send_max, MOST_IN_A_DRAFT) - this.#sent.size;
    if (!this.#obeying || !order.send_at || steps === this.#sentAtStep) return null;
    if (this.#ripe) {
      const waited = steps - this.#sentAtStep >= order.step || leaves.length === 0 || unsent.length >= room;
      if (!order.step || !waited || unsent.reduce((sum, { worth }) => sum + worth, 0) < order.top_up) return null;
    } else if (steps < order.send_at && leaves.some(({ worth }) => worth >= order.ripe)) return null;
    this.#ripe = true;
    this.#sentAtStep = steps;
    if (room <= 0 || unsent.length === 0) return null;
    return this.#message(unsent.sort((one, other) => other.worth - one.worth).slice(0, room));
  }

  #message(nodes) {
    const sent = this.#sent;
    const first = sent.size;
    const shape = nodes.flatMap(({ path, code }) => {
      const back = sent.size - (sent.get(`${path.slice(0, -1)}`) ?? -1);
      sent.set(`${path}`, sent.size);
      return [back, code];
    });
    const tokens = nodes.map(({ path }) => path.at(-1));
    const position = this.final.length + first;
    return { position, tokens, follows: first > 0, ...this.timing, shape: Uint8Array.from(shape) };
  }

  /** The guesses that the order keeps, parents first; those that could be extended; and the steps that it took. */
  #weigh() {
    const { least, power, scale } = this.#order;
    const tree = { nodes: [], leaves: [], steps: 0 };
    const visit = (path, worth) => {
      const answer = this.#answers.get(`${path}`);
      if (!answer) {
        // The reply's last token needs no guess.
        if (this.final.length + path.length + 1 < this.#maxTokens) tree.leaves.push({ path, worth });
        return;
      }
      tree.steps++;
      let left = worth;
      for (const [rank, [token, confidence]] of answer.guesses.entries()) {
        const code = codeOf(confidence);
        const part = Math.min(worth * scale * Math.exp((-power * code) / 32), left);
        if (rank > 0 && part <= least) break;
        left -= part;
        tree.nodes.push({ path: [...path, token], worth: part, code });
        visit([...path, token], part);
      }
    };
    visit([], 1);
    return tree;
  }
}
