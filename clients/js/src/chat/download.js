// A published file, from whichever server gives it. Only bytes with the right hash are used.
import { PhoneError } from "../error.js";

const RETRY_MS = 500;
const LOOK_MS = 100;

const hex = (bytes) => [...new Uint8Array(bytes)].map((byte) => byte.toString(16).padStart(2, "0")).join("");

/** `heard` is told the length so far. A fetch with `integrity` would show nothing until its end. */
async function get(server, hash, signal, heard) {
  const url = new URL(server.replace(/^ws/, "http"));
  url.searchParams.set("file", hash);
  const [reader, chunks] = [(await fetch(url, { signal })).body.getReader(), []];
  for (let length = 0, part; !(part = await reader.read()).done; chunks.push(part.value))
    heard((length += part.value.length));
  if (!globalThis.crypto?.subtle) {
    // A plain http page cannot hash. Its browser can, and has the file in its cache by now.
    const integrity = `sha256-${btoa(hash.replace(/../g, (byte) => String.fromCharCode(parseInt(byte, 16))))}`;
    return (await fetch(url, { integrity, signal })).arrayBuffer();
  }
  const bytes = await new Blob(chunks).arrayBuffer();
  if (hex(await crypto.subtle.digest("SHA-256", bytes)) !== hash) throw new Error("it is not the file that was named");
  return bytes;
}

/**
 * After `quietMs` with no byte, the next server is tried too. The last is not given up, since the silence may be the
 * radio's. If both then go on, the one that is behind stops. All are given up after `silentMs` with no byte.
 */
export async function download(name, hash, servers, { signal, patienceMs, quietMs, silentMs = Infinity }) {
  const running = new Map();
  let [heardAt, most, mostAt, failures, retryAt] = [-Infinity, 0, -Infinity, 0, 0];
  let file, until, wake;
  let [furthest, byteAt] = [0, performance.now()];
  let cause = new Error("no server answered");

  async function attempt(server, stopper) {
    const heard = (length) => {
      heardAt = byteAt = performance.now();
      if (length > furthest) [furthest, failures, retryAt, until] = [length, 0, 0, undefined];
      if (length >= most) [most, mostAt] = [length, heardAt];
      else if (heardAt < mostAt + quietMs && running.size > 1) stopper.abort();
    };
    running.set(server, stopper);
    try {
      file = await get(server, hash, stopper.signal, heard);
    } catch (error) {
      if (!stopper.signal.aborted) {
        [cause, most] = [error, 0];
        // Tries that break together count as one.
        if (performance.now() >= retryAt) retryAt = performance.now() + RETRY_MS * 2 ** failures++;
        until ??= performance.now() + patienceMs;
        if (performance.now() < until - RETRY_MS) retryAt = Math.min(retryAt, until - RETRY_MS);
      }
    }
    running.delete(server);
    wake?.();
  }

  try {
    while (!file) {
      if (signal?.aborted || performance.now() > byteAt + silentMs || (running.size === 0 && retryAt > until))
        throw new PhoneError("unavailable", `${name} could not be fetched: ${cause.message}`, { cause });
      const [now, free] = [performance.now(), servers.filter((server) => !running.has(server))];
      if (free.length > 0 && now >= retryAt && (running.size === 0 || now >= heardAt + quietMs)) {
        [heardAt, servers] = [now, [...servers.filter((server) => server !== free[0]), free[0]]];
        attempt(free[0], new AbortController());
      }
      let timer;
      await new Promise((resolve) => (timer = setTimeout((wake = resolve), LOOK_MS)));
      clearTimeout(timer);
    }
    return file;
  } finally {
    for (const stopper of running.values()) stopper.abort();
  }
}
