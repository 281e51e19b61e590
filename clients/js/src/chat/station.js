// From one URL to a station's cell, its servers, and the files that they publish.
import { noWeaker } from "../addresses.js";
import { PhoneError } from "../error.js";
import { checkToken, demand } from "../limits.js";
import { decode, encode } from "../wire.js";

const FIRST_TRY_MS = 3000;
const RETRY_MS = 500;

function sleep(ms, signal) {
  let timer;
  return new Promise((wake) => {
    timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  }).finally(() => clearTimeout(timer));
}

/** One try. It gives the server's answer, or else the `reason` why there was none. */
function ask(WebSocket, url, find, withinMs) {
  const socket = new WebSocket(url);
  let timer;
  return new Promise((resolve) => {
    timer = setTimeout(() => resolve({ silent: true, reason: "it did not answer" }), withinMs);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => socket.send(encode(find));
    socket.onmessage = ({ data }) => resolve({ data });
    socket.onclose = ({ reason }) => resolve({ reason: reason || "it is down, or does not allow this page's origin" });
    // Node reports a refused connection with no close.
    socket.onerror = ({ message }) => setTimeout(() => socket.onclose({ reason: message }));
  }).finally(() => {
    clearTimeout(timer);
    socket.close();
  });
}

export class Station {
  #url;
  #files;
  #better; // servers that run the station's model, if the one that answered does not
  #patienceMs;

  static async find({ url, station, token, patienceMs, WebSocket }) {
    demand(
      /^(http|ws)s?:\/\//.test(url) && URL.canParse(url),
      "url must begin with https://, wss://, http:// or ws://",
    );
    demand(typeof station === "string", "station must be a name");
    url = `${url}`.replace(/^http/, "ws");
    const until = performance.now() + patienceMs;
    for (let tryMs = FIRST_TRY_MS; ;) {
      const credential = checkToken(typeof token === "function" ? await token() : token, "token");
      const find = { type: "Find", version: 1, station, credential };
      const { data, silent, reason } = await ask(WebSocket, url, find, Math.min(tryMs, until - performance.now()));
      if (data) {
        const first = new Station(url, data, patienceMs);
        for (const other of first.#better) {
          const answer = await ask(WebSocket, other, find, tryMs);
          const found = answer.data && new Station(other, answer.data, patienceMs);
          if (found?.#better.length === 0) return found;
        }
        return first;
      }
      if (reason.startsWith("denied: ")) throw new PhoneError("denied", reason);
      if (silent) tryMs *= 2;
      const pauseMs = RETRY_MS * (1 + Math.random());
      if (performance.now() + pauseMs + RETRY_MS >= until) throw new PhoneError("unavailable", `${url}: ${reason}`);
      await sleep(pauseMs);
    }
  }

  constructor(url, answer, patienceMs) {
    this.#patienceMs = patienceMs;
    try {
      const { station, cell, servers, model, tokenizer, files, better = [] } = decode(answer);
      Object.assign(this, { name: station, cell, servers: noWeaker(servers, [url]), model, tokenizer });
      this.#files = files;
      this.#better = noWeaker(better, [url]);
    } catch (cause) {
      throw new PhoneError("unavailable", `${url} is not a draftcell server`, { cause });
    }
    this.#url = url;
    if (this.servers.length > 0) return;
    const advice = "give each server a url in the fleet file";
    throw new PhoneError("unavailable", `the fleet names only addresses that are less safe than ${url}: ${advice}`);
  }

  has(name) {
    return Object.hasOwn(this.#files, name);
  }

  /** A file's bytes, from the first server that has it. It is named by its hash, so a browser keeps it for good. */
  async file(name, signal) {
    demand(this.has(name), `the station publishes no ${name}: add it to [publish] in the fleet file`);
    const [hash] = this.#files[name];
    const integrity = `sha256-${btoa(hash.replace(/../g, (byte) => String.fromCharCode(parseInt(byte, 16))))}`;
    const servers = [this.#url, ...this.servers];
    for (let tries = 0, until; ; tries++) {
      const url = new URL(servers[tries % servers.length].replace(/^ws/, "http"));
      url.searchParams.set("file", hash);
      try {
        return await (await fetch(url, { integrity, signal })).arrayBuffer();
      } catch (cause) {
        const pauseMs = RETRY_MS * 2 ** tries;
        until ??= performance.now() + this.#patienceMs;
        if (signal.aborted || performance.now() + pauseMs > until) {
          throw new PhoneError("unavailable", `${name} could not be fetched: ${cause.message}`, { cause });
        }
        await sleep(pauseMs, signal);
      }
    }
  }

  async json(name, signal) {
    return new Response(await this.file(name, signal)).json();
  }
}
