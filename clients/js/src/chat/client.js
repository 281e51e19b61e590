import { startDrafter } from "../drafters/published.js";
import { PhoneError } from "../error.js";
import { demand, isAddress, seedsOf } from "../limits.js";
import { Phone } from "../phone.js";
import { isSessionId } from "../stored-places.js";
import { isCount } from "../wire.js";
import { Blocks } from "./blocks.js";
import { ChatReply } from "./reply.js";
import { requestOf } from "./requests.js";
import { Station } from "./station.js";
import { ModelText } from "./text.js";

// Enough for the weakest phone's handshake.
const LOCATE_MS = 10_000;
const TEXT = "text.json";

const areCounts = (value) => Array.isArray(value) && value.every(isCount);

const areTexts = (value) => Array.isArray(value) && value.every((each) => typeof each === "string");
const isSpelling = ({ tokenizer, hash, servers, stopStrings, shown }) =>
  /^\d{1,15}$/.test(tokenizer) && [[hash, shown], servers, stopStrings].every(areTexts) && servers.every(isAddress);

async function textAt(station, patienceMs, closing) {
  demand(station.has(TEXT), `${station.model} publishes no chat template, so ask it through a Phone`);
  return new ModelText(await station.json(TEXT, closing, patienceMs));
}

/** Finds a station's cell and its model's text. The drafter loads behind it, and no reply waits for that. */
export async function connect({
  url,
  station: name = "",
  token,
  knownServers = [],
  drafter,
  patienceMs = 30_000,
  storage,
  WebSocket = globalThis.WebSocket,
  ...rest
}) {
  const [unknown] = Object.keys(rest);
  const known = "url, station, token, knownServers, drafter, patienceMs, storage and WebSocket";
  demand(!unknown, `${unknown} is not one of ${known}`);
  demand(isCount(patienceMs), "patienceMs must be a whole number");
  demand(Array.isArray(knownServers) && knownServers.every(isAddress), "knownServers must be what a client gave");
  WebSocket ??= (await import("ws")).default; // Node.js has its own from release 22
  const options = { url, station: name, token, patienceMs, WebSocket };
  const station = await Station.find(options, { servers: knownServers });
  // A fleet names a cell's home first, which may have hung long ago.
  const [primary] = knownServers;
  if (station.servers.includes(primary)) station.servers = [...new Set([primary, ...station.servers])];
  const text = await textAt(station, patienceMs);
  return new Client(options, station, text, startDrafter(drafter, station, text), storage);
}

/** One rider's phone, which takes messages and gives text. It has one reply at a time. */
class Client {
  #options;
  #station;
  /** The station whose model the cell is thought to give. */
  #modelAt;
  /** The station whose model gave the text. */
  #textFrom;
  #text;
  #blocks;
  #drafter;
  #phone;
  #closing = new AbortController();
  #moves = 0;
  #lastMade = 0;

  constructor(options, station, text, drafter, storage) {
    const { servers, cell, tokenizer } = station;
    const { token: credential, WebSocket } = options;
    const decode = (tokens) => this.#text.decode(tokens);
    const locate = () => this.#find({ station: this.station, patienceMs: LOCATE_MS });
    this.#options = options;
    this.#station = this.#modelAt = station;
    this.#use(station, text);
    this.#drafter = drafter;
    this.#phone = new Phone({ servers, cell, tokenizer, credential, drafter, decode, locate, storage, WebSocket });
  }

  get station() {
    return this.#station.name;
  }

  get model() {
    return (this.#fitsStation ? this.#modelAt : this.#textFrom).model;
  }

  get primary() {
    return this.#phone.primary;
  }

  get knownServers() {
    return [...new Set([this.primary ?? [], this.#phone.known.servers].flat())];
  }

  get trouble() {
    return this.#phone.trouble;
  }

  prefixes() {
    return this.#phone.prefixes();
  }

  rules() {
    return this.#phone.rules();
  }

  notice(options) {
    return this.#phone.notice(options);
  }

  chat(chat) {
    return this.#chat(chat, false);
  }

  /** It `isNew` if this client has just drawn its seed. */
  #chat(chat, isNew) {
    if (this.#lacksText)
      throw new PhoneError("unavailable", "this station's chat template has not come, so await a move");
    const first = this.#ask(chat, isNew);
    // The app may change its own objects before the chat is written again.
    const { signal, seed, ...rest } = chat;
    const kept = { ...JSON.parse(JSON.stringify(rest)), seed };
    return new ChatReply(first, signal, { learn: (other) => this.#learn(other), ask: () => this.#ask(kept, isNew) });
  }

  /** That many replies to the chat. A phone has one seat, so taking the next cancels one that is unfinished. */
  *choices(chat, n) {
    for (const seed of seedsOf(chat, n)) {
      const reply = this.#chat({ ...chat, seed }, chat.seed === undefined);
      try {
        yield reply;
      } finally {
        reply.cancel();
      }
    }
  }

  /** Goes on with a reply from its `saved`, in this page or a later one. */
  resume(saved, { signal } = {}) {
    const { tokens, session, cell, grewOn } = saved ?? {};
    const { wording, spelling, ...request } = saved?.request ?? {};
    const placed = session === undefined || (isSessionId(session) && isCount(cell));
    const dated = grewOn === undefined || Number.isFinite(grewOn);
    const worded = wording === undefined || areCounts([wording?.template, wording?.name]);
    demand(
      /^\d+$/.test(request.seed) &&
        areCounts(tokens) &&
        placed &&
        dated &&
        worded &&
        (!spelling || isSpelling(spelling)),
      "resume takes what a reply's `saved` gave",
    );
    const tokenizer = BigInt((spelling ?? this.#textFrom).tokenizer);
    const earlier = { session: session && Uint8Array.from(session), cell, tokens, grewOn, wording, tokenizer };
    const reply = this.#phone.resume({ ...request, seed: BigInt(request.seed) }, earlier);
    return new ChatReply({ reply, ...this.#textFor(spelling), how: { ...saved, wording } }, signal, {
      learn: (other) => this.#learn(other),
    });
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
    const station = await this.#find({ station: name }, this.#phone.known);
    if (move < this.#lastMade) return;
    [this.#station, this.#modelAt, this.#lastMade] = [station, station, move];
    this.#phone.move(station);
    if (!this.#fitsStation) return;
    const text = this.#lacksText ? await textAt(station, this.#options.patienceMs) : this.#text;
    if (station === this.#modelAt) this.#use(station, text);
  }

  close() {
    this.#closing.abort(new PhoneError("closed", "the phone was closed"));
    this.#closing = new AbortController();
    this.#phone.close();
    this.#drafter?.close?.();
  }

  /** If not, the cell gives the phone a model that has its tokenizer, or names another. */
  get #fitsStation() {
    return this.#modelAt.tokenizer === this.#textFrom.tokenizer;
  }

  get #lacksText() {
    return this.#fitsStation && this.#modelAt.hashOf(TEXT) !== this.#textFrom.hashOf(TEXT);
  }

  #ask(chat, isNew) {
    const { request, ...how } = requestOf(chat, this.#text, this.#blocks);
    const { wording, tokenizer } = this.#textFrom;
    return {
      reply: this.#phone.ask(request, { isNew, wording, tokenizer }),
      ...this.#ownText(),
      how: { ...how, wording },
    };
  }

  /** A reply saves the `spelling`, by which a later page can read its tokens. */
  #ownText() {
    const [from, text] = [this.#textFrom, this.#text];
    return {
      text,
      spelling: { tokenizer: `${from.tokenizer}`, ...from.sourceOf(TEXT), stopStrings: text.stopStrings },
    };
  }

  /** The `text` of the model that began a saved reply, or else how to `load` it once the phone has a token. */
  #textFor(spelling) {
    const [own, { signal }] = [this.#ownText(), this.#closing];
    // Release 0.5.0 saved none. A cell sends a reply only to a phone that has its tokenizer.
    if (!spelling) return { load: async () => own };
    const { tokenizer, stopStrings } = spelling;
    if (tokenizer === own.spelling.tokenizer)
      return { spelling, text: { stopStrings, controls: own.text.controls, piece: (token) => own.text.piece(token) } };
    const load = async () => {
      const file = await this.#station.fileFrom(TEXT, spelling, signal, this.#options.patienceMs);
      return { spelling, text: new ModelText(await new Response(file).json()) };
    };
    return { spelling, load };
  }

  /** Takes the text of the model that the cell has said it gives, unless the rider moves meanwhile. */
  async #learn({ wording, servers: named }) {
    // A phone that is relayed may reach none of those, and its relay may do as well.
    const servers = [...new Set([this.primary ?? [], named].flat())];
    const [{ signal }, at, last] = [this.#closing, this.#station, this.#text];
    const lastHash = this.#textFrom.hashOf(TEXT);
    const found = await Station.ofModel({ ...this.#options, signal }, { wording, servers });
    const text = found.hashOf(TEXT) === lastHash ? last : await textAt(found, this.#options.patienceMs, signal);
    signal.throwIfAborted();
    if (at === this.#station) this.#use((this.#modelAt = found), text);
  }

  #find(options, known) {
    return Station.find({ ...this.#options, ...options, signal: this.#closing.signal }, known);
  }

  #use(station, text) {
    [this.#textFrom, this.#text, this.#blocks] = [station, text, new Blocks(text)];
  }
}
