// Where a phone's places outlast the app: a browser's localStorage or the app's own, or a folder in Node.js.
//
// Each has `read(item, done)`, which gives the item's text with this run's changes, and `update(item, change)`. Neither
// throws. A change may be made more than once, and one that could not be written is tried again with the next.
import { FolderStorage } from "./folder.js";
import { Unwritten, warnOfLoss } from "./unwritten.js";

// Browsers pass a tab's writes on to other tabs within this time, and have no lock for them.
const SETTLE_MS = 500;

/** For anything that has `getItem` and `setItem`. */
export class ItemStorage {
  #items;
  #unwritten = new Unwritten();
  #warned = false;

  constructor(items) {
    this.#items = items;
  }

  read(item, done) {
    let text = null;
    try {
      text = this.#items.getItem(item);
    } catch {
      // It may be back for the next request.
    }
    done(this.#unwritten.of(item).applyTo(text));
  }

  /** Another tab may be writing just now, from a copy that lacks this change. So it is made again a moment later. */
  update(item, change) {
    this.#unwritten.add(item, change);
    const changes = this.#unwritten.of(item);
    if (!this.#write(item, (text) => changes.applyTo(text))) return;
    const timer = setTimeout(() => {
      const all = this.#unwritten.of(item);
      // An item that is missing has been cleared by the app.
      if (this.#write(item, (text) => text && all.applyTo(text))) changes.written();
    }, SETTLE_MS);
    timer.unref?.();
  }

  #write(item, change) {
    try {
      const before = this.#items.getItem(item);
      const after = change(before);
      if (after !== before) this.#items.setItem(item, after);
      return true;
    } catch (error) {
      if (!this.#warned) warnOfLoss(error);
      this.#warned = true;
      return false;
    }
  }
}

/** Null where there is none, as in a worker, or a frame that the browser denies it. */
export function usualStorage() {
  try {
    const { process } = globalThis;
    if (!process?.getBuiltinModule) return globalThis.localStorage ? new ItemStorage(globalThis.localStorage) : null;
    const state = process.env.XDG_STATE_HOME || `${process.getBuiltinModule("node:os").homedir()}/.local/state`;
    return FolderStorage.at(`${state}/draftcell`);
  } catch {
    return null;
  }
}
