// Ranks phones by the longest wait that each had lately. The rows hold still between rankings, so they can be read.

const WINDOW_S = 30;
const RANK_EVERY_S = 10;
const BROKEN_S = 2; // a wait this long is listed at once

export class Ranking {
  /** For each phone's name: its last reading, and the waits that it showed as [time, seconds]. */
  #phones = new Map();
  #order = [];
  #rankedAt = -Infinity;

  /** A phone that has left keeps its place until its waits are old. `held` keeps the order as it is. */
  take(phones, now, held) {
    for (const known of this.#phones.values()) known.seated = false;
    let broken = false;
    for (const phone of phones) {
      const before = this.#phones.get(phone.name);
      broken ||= phone.wait > BROKEN_S && !(before?.longest > BROKEN_S);
      this.#phones.set(phone.name, { ...phone, seated: true, waits: [...(before?.waits ?? []), [now, phone.wait]] });
    }
    for (const [name, phone] of this.#phones) {
      phone.waits = phone.waits.filter(([at]) => now - at < WINDOW_S);
      phone.longest = Math.max(...phone.waits.map(([, seconds]) => seconds));
      if (!phone.waits.length) this.#phones.delete(name);
    }
    const listed = new Set(this.#order);
    const due = !held && (broken || now - this.#rankedAt >= RANK_EVERY_S);
    const unranked = [...this.#phones.values()].filter(({ name }) => due || !listed.has(name));
    unranked.sort((one, other) => other.longest - one.longest);
    this.#order = [...(due ? [] : this.#order.filter((name) => this.#phones.has(name))), ...unranked.map(({ name }) => name)];
    if (due) this.#rankedAt = now;
  }

  /** Those whose names contain `search`, worst first, each with its rank among all. */
  matching(search) {
    const ranked = this.#order.map((name, index) => ({ ...this.#phones.get(name), rank: index + 1 }));
    return ranked.filter(({ name }) => name.toLowerCase().includes(search.trim().toLowerCase()));
  }
}
