// For a storage that is stalled or full.
const MOST_UNWRITTEN = 1024;

export const warnOfLoss = (error) => console.warn("a later run of this app will not know where its replies are", error);

/** Owns the changes that a storage is not yet known to have, in their order. */
export class Unwritten {
  #all = [];

  get items() {
    return new Set(this.#all.map(({ item }) => item));
  }

  add(item, change) {
    this.#all = [...this.#all, { item, change }].slice(-MOST_UNWRITTEN);
  }

  /** That item's changes so far. */
  of(item) {
    const some = this.#all.filter((each) => each.item === item);
    return {
      applyTo: (text) => some.reduce((before, { change }) => change(before), text),
      written: () => (this.#all = this.#all.filter((each) => !some.includes(each))),
    };
  }
}
