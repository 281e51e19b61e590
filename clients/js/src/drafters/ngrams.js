// Guesses from the table that `draftcell ngrams` builds, mixed with the n-grams of the session's own text.
import { noiseAt } from "../model.js";

const [MAGIC, VERSION, HEADER_WORDS] = [0x474e4344, 1, 6];
const START = 0xffffff;
const ORDER = 5;
const OWN_PLACES = 32;
const GUESSES = 4;
const CANDIDATES = 8;

const likeliest = (pairs, count) => [...pairs].sort(([a, one], [b, other]) => other - one || a - b).slice(0, count);
const sum = (pairs) => [...pairs].reduce((total, [, value]) => total + value, 0);
const add = (counts, token, more) => counts.set(token, (counts.get(token) ?? 0) + more);

/** By how many tokens matched, what followed earlier places that end as the text does. */
function followers(text) {
  const own = [];
  const last = text.length - 1;
  for (let at = last, places = 0; places < OWN_PLACES && at > 0; places++) {
    if ((at = text.lastIndexOf(text[last], at - 1)) < 0) break;
    for (let back = 0; back < ORDER && text[at - back] === text[last - back]; back++) {
      add((own[back + 1] ??= new Map()), text[at + 1], 1);
    }
  }
  return own;
}

export class NgramModel {
  #table;
  #reply;

  /** The file is a trie of contexts read backwards, and is searched as it lies. */
  constructor(file) {
    const words = new Uint32Array(file, 0, file.byteLength >>> 2);
    const [magic, version, low, high, nodes, count] = words;
    if (magic !== MAGIC || version !== VERSION || file.byteLength !== 4 * (HEADER_WORDS + 3 * nodes + 2 + count)) {
      throw new Error("it is not a whole table of n-grams in a format that this client reads");
    }
    let at = HEADER_WORDS;
    const take = (length) => words.subarray(at, (at += length));
    this.#table = { edges: take(nodes), children: take(nodes + 1), rows: take(nodes + 1), guesses: take(count) };
    this.tokenizer = high * 2 ** 32 + low;
  }

  begin(prompt, seed, temperature) {
    this.#reply = { prompt, seed, temperature };
  }

  guess(reply) {
    const { seed, temperature } = this.#reply;
    const best = likeliest(this.#chances(reply), temperature ? CANDIDATES : GUESSES);
    if (!temperature) return best.map(([token, chance]) => [token, Math.min(chance, 1)]);
    const noise = noiseAt(seed, reply.length);
    const weights = best.map(([token, chance]) => [token, chance * Math.exp(temperature * noise(token))]);
    const total = sum(weights) + Math.max(1 - sum(best), 0);
    return likeliest(weights, GUESSES).map(([token, weight]) => [token, weight / total]);
  }

  /** Each context, from the longest, shares out a part of the chance that is left. */
  #chances(reply) {
    const { edges, rows, guesses } = this.#table;
    const own = followers(this.#reply.prompt.concat([...reply]));
    const nodes = this.#walk([START, ...reply.slice(-ORDER)].slice(-ORDER));
    const chances = new Map();
    for (let length = ORDER, left = 1; length >= 0; length--) {
      if (own[length]) {
        const share = (length === 1 ? 0.5 : 1) / (sum(own[length]) + own[length].size);
        for (const [token, count] of own[length]) add(chances, token, left * share * count);
        left *= 1 - share * sum(own[length]);
      }
      if (length >= nodes.length) continue;
      const node = nodes[length];
      for (const word of guesses.subarray(rows[node], rows[node + 1]))
        add(chances, word >>> 8, (left * (word & 255)) / 255);
      left *= (edges[node] & 255) / 255;
    }
    return chances;
  }

  /** The node of each end of the context that the table has, from the empty one on. */
  #walk(context) {
    const { edges, children } = this.#table;
    const nodes = [0];
    for (const token of context.reverse()) {
      const end = children[nodes.at(-1) + 1];
      let [low, high] = [children[nodes.at(-1)], end];
      while (low < high) {
        const middle = (low + high) >>> 1;
        if (edges[middle] >>> 8 < token) low = middle + 1;
        else high = middle;
      }
      if (low === end || edges[low] >>> 8 !== token) break;
      nodes.push(low);
    }
    return nodes;
  }
}
