import { PhoneError } from "../error.js";

const threads = globalThis.process?.getBuiltinModule?.("node:worker_threads");

function startWorker(onMessage, onError) {
  if (threads) {
    const worker = new threads.Worker(new URL(import.meta.resolve("./worker.js")), { execArgv: [] });
    return worker.on("message", onMessage).on("error", onError);
  }
  // Bundlers look for just this form.
  const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }) => onMessage(data);
  worker.onerror = ({ message }) => onError(new Error(message ?? "the drafter's worker could not be loaded"));
  return worker;
}

/** A ranked drafter whose work is done by worker.js, off the page's thread. */
export class ThreadDrafter {
  /** Until it can guess, or has failed. */
  loading = true;

  #loaded;
  #ended = new AbortController();
  #worker = null;
  /** The worker answers in order. */
  #waiting = [];
  #encode;
  #request = null;

  /** `fetchParts` gives the worker's `settings` and `file`, and `encode`, which splits a prompt. */
  constructor(kind, fetchParts) {
    this.cheap = kind === "ngrams";
    this.#loaded = this.#load(kind, fetchParts)
      .catch((error) => this.#end(error))
      .finally(() => (this.loading = false));
  }

  async prepare(text) {
    await this.#ready();
    await this.#call("prepare", [this.#encode(text)]);
  }

  async guess(request, tokens, path) {
    await this.#ready();
    if (request !== this.#request) {
      await this.#call("begin", [this.#encode(request.text), request.seed, request.temperature]);
      this.#request = request;
    }
    return this.#call("guess", [Int32Array.from([...tokens, ...path])]);
  }

  close() {
    this.#end(new PhoneError("closed", "the drafter was closed"));
  }

  async #ready() {
    await this.#loaded;
    this.#ended.signal.throwIfAborted();
  }

  async #load(kind, fetchParts) {
    const { settings, file, encode } = await fetchParts(this.#ended.signal);
    this.#ended.signal.throwIfAborted();
    this.#encode = encode;
    this.#worker = startWorker(
      (answer) => this.#answer(answer),
      (error) => this.#end(error),
    );
    await this.#call("load", [{ kind, ...settings }, file], [file]);
  }

  #call(method, given, moved = []) {
    this.#ended.signal.throwIfAborted();
    this.#worker.ref?.();
    this.#worker.postMessage({ method, given }, moved);
    return new Promise((resolve, reject) => this.#waiting.push({ resolve, reject }));
  }

  #answer({ value, error }) {
    const call = this.#waiting.shift();
    // An idle worker does not keep Node.js running.
    if (this.#waiting.length === 0) this.#worker.unref?.();
    if (error) call?.reject(new Error(error));
    else call?.resolve(value);
  }

  #end(error) {
    this.#ended.abort(error);
    this.#worker?.terminate();
    for (const { reject } of this.#waiting.splice(0)) reject(error);
  }
}
