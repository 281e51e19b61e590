// Ranks phones by their longest recent wait. The rows hold still between rankings, so they can be read.

const RANK_EVERY_S = 10;
const BROKEN_S = 2; // a wait this long is listed at once

export class Ranking {
  #phones = new Map();
  #order = [];
  #rankedAt = -Infinity;

  /** `held` keeps the order as it is. */
  take(phones, now, held) {
    const broken = phones.some(({ name, wait }) => wait > BROKEN_S && !(this.#phones.get(name)?.wait >= wait));
    this.#phones = new Map(phones.map((phone) => [phone.name, phone]));
    const due = !held && (broken || now - this.#rankedAt >= RANK_EVERY_S);
    const kept = new Set(due ? [] : this.#order.filter((name) => this.#phones.has(name)));
    const unranked = phones.filter(({ name }) => !kept.has(name)).sort((one, other) => other.wait - one.wait);
    this.#order = [...kept, ...unranked.map(({ name }) => name)];
    if (due) this.#rankedAt = now;
  }

  /** Those whose names contain `search`, each with its rank among all. An exact match comes first, then the worst. */
  matching(search) {
    const wanted = search.trim();
    const ranked = this.#order.map((name, index) => ({ ...this.#phones.get(name), rank: index + 1 }));
    const found = ranked.filter(({ name }) => name.toLowerCase().includes(wanted.toLowerCase()));
    const exactness = ({ name }) => (name === wanted) + (name.length === wanted.length);
    return found.sort((one, other) => exactness(other) - exactness(one));
  }
}
