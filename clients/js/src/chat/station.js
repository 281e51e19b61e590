// From one URL to a station's cell, its servers, and the files that they publish.
import { noWeaker } from "../addresses.js";
import { PhoneError } from "../error.js";
import { checkToken, demand, isText } from "../limits.js";
import { decode, encode } from "../wire.js";
import { download } from "./download.js";

const FIRST_TRY_MS = 3000;
const QUIET_MS = 1000;
const RETRY_MS = 500;
const ASK_MODEL_MS = 12_000;
// Handshakes share a thin uplink.
const TRIES_AT_ONCE = 3;

function sleep(ms, signal) {
  let timer;
  return new Promise((wake) => {
    timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  }).finally(() => clearTimeout(timer));
}

/** One try, which includes fetching the token. It gives the server's `data`, or else the `reason` why there is none. */
function ask(url, { station, token, WebSocket }, withinMs, signal) {
  let socket, timer;
  const began = performance.now();
  return new Promise((resolve) => {
    const fail = (reason, silent = false) => resolve({ url, reason, silent });
    socket = new WebSocket(url);
    timer = setTimeout(() => fail("it did not answer", true), withinMs);
    signal?.addEventListener("abort", () => fail("another server answered first"));
    socket.binaryType = "arraybuffer";
    socket.onmessage = ({ data }) => resolve({ url, data, tookMs: performance.now() - began });
    socket.onclose = ({ reason }) => fail(reason || "it is down, or does not allow this page's origin");
    // Node reports a refused connection with no close.
    socket.onerror = ({ message }) => setTimeout(() => socket.onclose({ reason: message }));
    const fetchToken = async () => checkToken(typeof token === "function" ? await token() : token, "token");
    Promise.all([fetchToken(), new Promise((opened) => (socket.onopen = opened))]).then(
      ([credential]) => socket.send(encode({ type: "Find", version: 1, station, credential })),
      (error) => fail(`the token could not be fetched: ${error?.message ?? error}`),
    );
  }).finally(() => {
    clearTimeout(timer);
    socket?.close();
  });
}

/** Tries each server once the last has failed or is slow, and gives the outcomes as soon as one is an answer. */
async function askInTurn(urls, options, withinMs) {
  const [tries, stoppers] = [[], urls.map(() => new AbortController())];
  const stop = () => stoppers.forEach((stopper) => stopper.abort());
  for (const [place, { signal }] of stoppers.entries()) {
    if (signal.aborted) break;
    tries.push(ask(urls[place], options, withinMs, signal));
    await Promise.race([tries[place].then(({ data }) => data && stop()), sleep(withinMs / TRIES_AT_ONCE, signal)]);
  }
  return Promise.all(tries).finally(stop);
}

export class Station {
  #url;
  #files;
  #better; // servers that run the station's model, if the one that answered does not
  #patienceMs;
  /** A download needs a handshake too. */
  #quietMs;

  /** Any of the phone's `servers` can answer for a station by name. With no name, each would give its own. */
  static async find(options, { servers = [], aloneMs = 0 } = {}) {
    const { station, token, patienceMs } = options;
    demand(
      /^(http|ws)s?:\/\//.test(options.url) && URL.canParse(options.url),
      "url must begin with https://, wss://, http:// or ws://",
    );
    demand(isText(station) && [...station].length <= 100, "station must be a name of up to 100 characters");
    if (typeof token !== "function") checkToken(token, "token");
    const given = `${options.url}`.replace(/^http/, "ws");
    const urls = [...new Set([given, ...noWeaker(station ? servers : [], [given])])];
    const until = performance.now() + patienceMs;
    for (let tryMs = Math.max(FIRST_TRY_MS, TRIES_AT_ONCE * aloneMs); ;) {
      options.signal?.throwIfAborted();
      const outcomes = await askInTurn(urls, options, Math.min(tryMs, until - performance.now()));
      const answer = outcomes.find(({ data }) => data);
      if (answer) {
        const first = new Station(given, answer, patienceMs);
        for (let left = first.#better; left.length > 0;) {
          const other = (await askInTurn(left, { ...options, station: first.name }, tryMs)).find(({ data }) => data);
          const found = other && new Station(given, other, patienceMs);
          if (found?.#better.length === 0) return found;
          left = other ? left.filter((url) => url !== other.url) : [];
        }
        return first;
      }
      const isDenial = ({ reason }) => reason.startsWith("denied: ");
      const [denial, { url, reason }] = [outcomes.find(isDenial), outcomes[0]];
      if (denial) throw new PhoneError("denied", denial.reason);
      if (outcomes.some(({ silent }) => silent)) tryMs *= 2;
      const pauseMs = RETRY_MS * (1 + Math.random());
      if (performance.now() + pauseMs + RETRY_MS >= until) throw new PhoneError("unavailable", `${url}: ${reason}`);
      await sleep(pauseMs);
    }
  }

  /** The station of a server that runs that model, for its files. A server publishes only its own model's. */
  static async ofModel(options, { wording, servers }) {
    const given = `${options.url}`.replace(/^http/, "ws");
    for (const url of noWeaker(servers, [given])) {
      const answer = await ask(url, { ...options, station: "" }, ASK_MODEL_MS, options.signal);
      options.signal.throwIfAborted();
      const found = answer.data && new Station(given, answer, options.patienceMs);
      if (found?.wording?.template === wording.template && found.wording.name === wording.name) return found;
    }
    throw new PhoneError("unavailable", "the cell now gives another model, and none of its servers has answered");
  }

  constructor(given, { url, data, tookMs }, patienceMs) {
    this.#quietMs = Math.max(QUIET_MS, 1.5 * tookMs);
    this.#patienceMs = patienceMs;
    try {
      const { station, cell, servers, model, tokenizer, files, better = [], wording } = decode(data);
      Object.assign(this, { name: station, cell, servers: noWeaker(servers, [given]), model, tokenizer, wording });
      this.#files = files;
      this.#better = noWeaker(better, [given]);
    } catch (cause) {
      throw new PhoneError("unavailable", `${url} is not a draftcell server`, { cause });
    }
    this.#url = url;
    if (this.servers.length > 0) return;
    const advice = "give each server a url in the fleet file";
    throw new PhoneError("unavailable", `the fleet names only addresses that are less safe than ${given}: ${advice}`);
  }

  has(name) {
    return Object.hasOwn(this.#files, name);
  }

  hashOf(name) {
    return this.#files[name]?.[0];
  }

  /** A file's bytes, from the first server that has it. It is named by its hash, so a browser keeps it for good. */
  async file(name, signal, silentMs) {
    demand(this.has(name), `the station publishes no ${name}: add it to [publish] in the fleet file`);
    return this.fileFrom(name, this.sourceOf(name), signal, silentMs);
  }

  sourceOf(name) {
    return { hash: this.hashOf(name), servers: [...new Set([this.#url, ...this.servers])] };
  }

  /** The source may be another station's. */
  fileFrom(name, { hash, servers }, signal, silentMs) {
    const how = { signal, silentMs, patienceMs: this.#patienceMs, quietMs: this.#quietMs };
    return download(name, hash, [...new Set([...noWeaker(servers, [this.#url]), ...this.servers])], how);
  }

  async json(name, signal, silentMs) {
    return new Response(await this.file(name, signal, silentMs)).json();
  }
}
