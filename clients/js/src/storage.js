// Where a phone's places outlast the app: a browser's localStorage, or a folder that looks like it.
import { LONGEST_RETENTION_MS } from "./places.js";

const SUFFIX = ".places";

/** Has one file for each item, which only its owner can read. */
class FolderStorage {
  #fs;
  #folder;
  #swept = false;

  constructor(fs, folder) {
    this.#fs = fs;
    this.#folder = folder;
  }

  getItem(name) {
    return this.#fs.readFileSync(`${this.#folder}/${name}${SUFFIX}`, "utf8");
  }

  setItem(name, value) {
    const draft = `${this.#folder}/${crypto.randomUUID()}${SUFFIX}`;
    this.#fs.mkdirSync(this.#folder, { recursive: true, mode: 0o700 });
    this.#sweep();
    this.#fs.writeFileSync(draft, value, { mode: 0o600 });
    this.#fs.renameSync(draft, `${this.#folder}/${name}${SUFFIX}`);
  }

  /** Deletes the files of riders who have not come back, once all of their replies have expired. */
  #sweep() {
    if (this.#swept) return;
    this.#swept = true;
    for (const name of this.#fs.readdirSync(this.#folder).filter((each) => each.endsWith(SUFFIX))) {
      const path = `${this.#folder}/${name}`;
      const writtenOn = this.#fs.statSync(path, { throwIfNoEntry: false })?.mtimeMs;
      if (writtenOn < Date.now() - LONGEST_RETENTION_MS) this.#fs.rmSync(path, { force: true });
    }
  }
}

/** Null where there is none, as in a worker, or a frame that the browser denies it. */
export function usualStorage() {
  try {
    const { process } = globalThis;
    if (!process?.getBuiltinModule) return globalThis.localStorage ?? null;
    const state = process.env.XDG_STATE_HOME || `${process.getBuiltinModule("node:os").homedir()}/.local/state`;
    return new FolderStorage(process.getBuiltinModule("node:fs"), `${state}/draftcell`);
  } catch {
    return null;
  }
}
