// A folder in which a phone's places outlast a Node.js app. The event loop never waits for its disk.
import { LONGEST_RETENTION_MS } from "./stored-places.js";
import { Unwritten, warnOfLoss } from "./unwritten.js";

const SUFFIX = ".places";
// A process that holds a lock for longer has been killed or suspended.
const [LOCK_TRIES, LOCK_TRY_MS] = [400, 5];

const folders = new Map();

/** Makes each call of node:fs that the steps yield, in the background. */
async function runLater(steps, fs) {
  for (let step = steps.next(); !step.done;) {
    const [name, ...values] = step.value;
    const call = name === "pause" ? new Promise((wake) => setTimeout(wake, ...values)) : fs.promises[name](...values);
    step = await call.then(
      (value) => steps.next(value),
      (error) => steps.throw(error),
    );
  }
}

/** The same at once, for a process that is exiting. */
function runNow(steps, fs) {
  const pause = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
  for (let step = steps.next(); !step.done;) {
    const [name, ...values] = step.value;
    let value;
    try {
      value = name === "pause" ? pause(...values) : fs[`${name}Sync`](...values);
    } catch (error) {
      step = steps.throw(error);
      continue;
    }
    step = steps.next(value);
  }
}

/** The call's result, or null if it fails with that code. */
function* unless(code, call) {
  try {
    return (yield call) ?? true;
  } catch (error) {
    if (error.code !== code) throw error;
    return null;
  }
}

/** Has one file for each item, which only its owner can read. All of a process's phones share it. */
export class FolderStorage {
  #fs = globalThis.process.getBuiltinModule("node:fs");
  #folder;
  #unwritten = new Unwritten();
  #due = new Set();
  #writing = null;
  /** The lock that a write in the background has taken. */
  #lock = null;
  #sweepDue = true;
  #warned = false;

  static at(folder) {
    if (!folders.has(folder)) folders.set(folder, new FolderStorage(folder));
    const storage = folders.get(folder);
    storage.#sweepDue = true;
    return storage;
  }

  constructor(folder) {
    this.#folder = folder;
  }

  async read(item, done) {
    const changes = this.#unwritten.of(item);
    done(changes.applyTo(await this.#fs.promises.readFile(this.#pathOf(item), "utf8").catch(() => null)));
  }

  update(item, change) {
    this.#unwritten.add(item, change);
    this.#due.add(item);
    this.#writing ??= this.#writeDue();
  }

  async written() {
    await this.#writing;
  }

  #pathOf(item) {
    return `${this.#folder}/${item}${SUFFIX}`;
  }

  /** An app that calls `process.exit` does not wait for the background. */
  async #writeDue() {
    const atExit = () => {
      for (const item of this.#unwritten.items) runNow(this.#tryToWrite(item), this.#fs);
    };
    globalThis.process.once("exit", atExit);
    for (const item of this.#due) {
      this.#due.delete(item);
      await runLater(this.#tryToWrite(item), this.#fs);
    }
    globalThis.process.off("exit", atExit);
    this.#writing = null;
  }

  *#tryToWrite(item) {
    try {
      yield ["mkdir", this.#folder, { recursive: true, mode: 0o700 }];
      yield* this.#sweep();
      yield* this.#locked(`${this.#folder}/${item}.lock`, this.#write(item));
    } catch (error) {
      if (!this.#warned) warnOfLoss(error);
      this.#warned = true;
    }
  }

  /** Against other processes, which would otherwise undo each other's changes. */
  *#locked(lock, steps) {
    for (let tries = 0; this.#lock !== lock && tries < LOCK_TRIES; tries++) {
      if (yield* unless("EEXIST", ["mkdir", lock])) this.#lock = lock;
      else yield ["pause", LOCK_TRY_MS];
    }
    try {
      yield* steps;
    } finally {
      this.#lock = null;
      yield ["rm", lock, { recursive: true, force: true }];
    }
  }

  *#write(item) {
    const [changes, draft] = [this.#unwritten.of(item), this.#pathOf(crypto.randomUUID())];
    const text = changes.applyTo(yield* unless("ENOENT", ["readFile", this.#pathOf(item), "utf8"]));
    try {
      yield ["writeFile", draft, text, { mode: 0o600 }];
      yield ["rename", draft, this.#pathOf(item)];
    } catch (error) {
      yield ["rm", draft, { force: true }];
      throw error;
    }
    changes.written();
  }

  /** Deletes the files of riders who have not come back, once all of their replies have expired. */
  *#sweep() {
    if (!this.#sweepDue) return;
    this.#sweepDue = false;
    for (const name of (yield ["readdir", this.#folder]).filter((each) => each.endsWith(SUFFIX))) {
      const path = `${this.#folder}/${name}`;
      const writtenOn = (yield* unless("ENOENT", ["stat", path]))?.mtimeMs;
      if (writtenOn < Date.now() - LONGEST_RETENTION_MS) yield ["rm", path, { force: true }];
    }
  }
}
