import { startDrafter } from "../drafters/published.js";
import { demand } from "../limits.js";
import { Phone } from "../phone.js";
import { isCount } from "../wire.js";
import { Blocks } from "./blocks.js";
import { ChatReply } from "./reply.js";
import { requestOf } from "./requests.js";
import { Station } from "./station.js";
import { ModelText } from "./text.js";

const SESSION_BYTES = 12;

const areCounts = (value) => Array.isArray(value) && value.every(isCount);

/** Finds a station's cell and its model's text. The drafter loads behind it, and no reply waits for that. */
export async function connect({
  url,
  station: name = "",
  token,
  drafter,
  patienceMs = 30_000,
  WebSocket = globalThis.WebSocket,
  ...rest
}) {
  const [unknown] = Object.keys(rest);
  demand(!unknown, `${unknown} is not one of url, station, token, drafter, patienceMs and WebSocket`);
  demand(isCount(patienceMs), "patienceMs must be a whole number");
  WebSocket ??= (await import("ws")).default; // Node.js has its own from release 22
  const options = { url, station: name, token, patienceMs, WebSocket };
  const station = await Station.find(options);
  demand(station.has("text.json"), `${station.model} publishes no chat template, so ask it through a Phone`);
  const text = new ModelText(await station.json("text.json", AbortSignal.timeout(patienceMs)));
  return new Client(options, station, text, startDrafter(drafter, station, text));
}

/** One rider's phone, which takes messages and gives text. It has one reply at a time. */
class Client {
  #options;
  #station;
  #text;
  #blocks;
  #drafter;
  #phone;
  #moves = 0;

  constructor(options, station, text, drafter) {
    const { servers, cell, tokenizer } = station;
    const { token: credential, WebSocket } = options;
    const decode = (tokens) => text.decode(tokens);
    this.#options = options;
    this.#station = station;
    this.#text = text;
    this.#blocks = new Blocks(text);
    this.#drafter = drafter;
    this.#phone = new Phone({ servers, cell, tokenizer, credential, drafter, decode, WebSocket });
  }

  get station() {
    return this.#station.name;
  }

  get model() {
    return this.#station.model;
  }

  get primary() {
    return this.#phone.primary;
  }

  get trouble() {
    return this.#phone.trouble;
  }

  prefixes() {
    return this.#phone.prefixes();
  }

  notice(options) {
    return this.#phone.notice(options);
  }

  chat(chat) {
    const { request, ...how } = requestOf(chat, this.#text, this.#blocks);
    return new ChatReply(this.#phone.ask(request), this.#text, how, chat.signal);
  }

  /** Goes on with a reply from its `saved`, in this page or a later one. */
  resume(saved, { signal } = {}) {
    const { request, tokens, session, cell } = saved ?? {};
    const placed = session === undefined || (areCounts(session) && session.length === SESSION_BYTES && isCount(cell));
    demand(/^\d+$/.test(request?.seed) && areCounts(tokens) && placed, "resume takes what a reply's `saved` gave");
    const earlier = { session: session && Uint8Array.from(session), cell, tokens };
    const reply = this.#phone.resume({ ...request, seed: BigInt(request.seed) }, earlier);
    return new ChatReply(reply, this.#text, saved, signal);
  }

  /** Waits for the drafter to load, and lets it read the start of the chats to come. Says whether there is one. */
  async prepare(chat) {
    const start = chat ? requestOf(chat, this.#text, this.#blocks).request : { prefix: [], prompt: "" };
    try {
      await this.#drafter?.prepare?.(start.prefix.join("") + start.prompt);
      return this.#drafter !== null;
    } catch (error) {
      if (error?.code !== "closed") console.warn("the drafter has failed, so replies go on without it", error);
      return false;
    }
  }

  /** The rider is now at another station of the fleet. A running reply continues there. */
  async move(name) {
    const move = ++this.#moves;
    const station = await Station.find({ ...this.#options, station: name });
    if (move !== this.#moves) return;
    this.#station = station;
    this.#phone.move(station);
  }

  close() {
    this.#phone.close();
    this.#drafter?.close?.();
  }
}
