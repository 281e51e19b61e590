import { Drafting } from "./drafting.js";
import { PhoneError } from "./error.js";
import { checkIdentity, checkRequest, checkStation, checkStorage } from "./limits.js";
import { Links } from "./links.js";
import { erasureNames, Places } from "./places.js";
import { Quoter } from "./quoting.js";
import { Reply } from "./reply.js";
import { Session } from "./session.js";
import { ItemStorage, usualStorage } from "./storage.js";
import { Voucher } from "./vouching.js";

const TICK_MS = 50;
const LOCATE_AGAIN_MS = 5000;

/** Asks a cell for replies, one at a time, and hides its failovers. It dials only while it needs an answer. */
export class Phone {
  #hello;
  #WebSocket;
  #drafting;
  #quoter;
  #links;
  #session = null;
  #tickets = 0;
  #enquiries = 0;
  #places;
  #timer = null;
  /** The calls of `prefixes` and `notice` that are waiting for a primary. */
  #waiting = [];
  #drafts;
  #draftersTokenizer;
  /** Gives the station's present `servers` and `cell`. */
  #locate;
  #locateAt = -Infinity;

  constructor({
    servers,
    credential,
    cell = 0,
    drafter = null,
    tokenizer = drafter?.tokenizer ?? 0,
    decode = null,
    locate = null,
    storage,
    WebSocket = globalThis.WebSocket,
  }) {
    checkIdentity(credential, tokenizer);
    checkStation(servers, cell);
    if (storage !== undefined) checkStorage(storage);
    if (!WebSocket) throw new PhoneError("bad_request", "there is no global WebSocket here, so pass one");
    this.#hello = { type: "Hello", version: 1, credential, tokenizer, relays: true };
    this.#WebSocket = WebSocket;
    this.#locate = locate;
    this.#places = new Places(storage === undefined ? usualStorage() : storage && new ItemStorage(storage));
    if (typeof credential === "string") this.#places.greetedWith(credential);
    this.#drafting = new Drafting(drafter);
    this.#drafts = drafter !== null;
    this.#draftersTokenizer = tokenizer;
    this.#quoter = new Quoter(decode);
    this.#enter(servers, cell);
  }

  /** The address of the serving primary, or null while there is none. */
  get primary() {
    return this.#links.primary?.url ?? null;
  }

  /** The cell's `servers`, the likeliest to answer first, and how long a handshake needs the uplink, or 0. */
  get known() {
    const { servers, guessMs } = this.#links;
    return { servers, aloneMs: guessMs === Infinity ? 0 : guessMs };
  }

  /** While there is no primary, why not, if any server has said. */
  get trouble() {
    return this.primary ? null : this.#links.trouble;
  }

  /** A request is new if its seed is drawn here. An app that has just drawn its own may say so. */
  ask(request, { isNew = false, wording, tokenizer } = {}) {
    return this.#begin(request, isNew === true || request?.seed === undefined, { wording, tokenizer });
  }

  /** For a chat's `saved`. Without its `session` and `cell`, the reply can be found only by asking again. */
  resume(request, { session, cell, tokens, grewOn, wording, tokenizer }) {
    return this.#begin(request, false, { wording, tokenizer }, { session, cell, tokens, grewOn });
  }

  /** A link names its tokenizer once, and the drafter rests while that is not its own. */
  #begin(request, isNew, { wording, tokenizer = this.#hello.tokenizer }, earlier) {
    if (this.#running) throw new PhoneError("busy", "a phone has one reply at a time, so cancel the last one first");
    const checked = checkRequest(request);
    if (`${tokenizer}` !== `${this.#hello.tokenizer}`) {
      this.#hello = { ...this.#hello, tokenizer };
      this.move({ servers: this.#links.seeds, cell: this.#hello.cell });
    }
    const drafting = `${tokenizer}` === `${this.#draftersTokenizer}` ? this.#drafting : new Drafting(null);
    const place = this.#places.of(checked, isNew);
    // An app's retry may still call a request new.
    const voucher = new Voucher(isNew && !place.shown, place.terms);
    const nextTicket = () => ++this.#tickets;
    this.#session = new Session(checked, nextTicket, voucher, drafting, this.#quoter, this.#places, place, earlier);
    this.#session.wording = wording;
    try {
      this.#session.enter(this.#hello.cell, this.#links);
      this.#session.greeted();
      this.#tick();
    } catch (error) {
      // The app gets no reply, so it could never end this session.
      this.#session.end({ error });
      throw error;
    }
    return new Reply(this.#session);
  }

  /** The operator's system prompts, by name. A request that contains one uploads only its name. */
  prefixes() {
    return this.#await(() => this.#takePrefixes() && { ...this.#quoter.prefixes.texts });
  }

  /** Those of the operator's rules that an app must know to write a request. They come with the prefixes. */
  rules() {
    return this.#await(() => {
      if (!this.#takePrefixes()) return null;
      const { texts, system_prompt: name, max_reply_tokens: cap } = this.#quoter.prefixes;
      return { systemPrompt: name ? texts[name] : "", maxReplyTokens: cap || null };
    });
  }

  /** The station's notice and tools. Only a phone that drafts is sent the text, unless the app wants to show it. */
  notice({ text = this.#drafts } = {}) {
    return this.#await(() => this.#quoter.noticeboard.current(this.#links, Boolean(text)));
  }

  /** Goes to another station's cell. A running reply continues there. */
  move({ servers, cell }) {
    checkStation(servers, cell);
    this.#running?.leave();
    const last = this.#links;
    last.close();
    this.#enter(servers, cell);
    this.#links.guessMs = last.guessMs;
    this.#running?.enter(cell, this.#links);
    this.#tick();
  }

  /** Closes every link. A running reply is cancelled, and its loop throws, so that its reader cannot take it for whole. */
  close() {
    this.#fail(new PhoneError("closed", "the phone was closed"));
    this.#links.close();
    this.#tick();
  }

  get #running() {
    return this.#session?.running ? this.#session : null;
  }

  #await(found) {
    return new Promise((resolve, reject) => {
      this.#waiting.push({ found, resolve, reject });
      this.#tick();
    });
  }

  #enter(servers, cell) {
    this.#hello = { ...this.#hello, cell };
    this.#links = new Links({
      servers: [...servers],
      hello: this.#hello,
      WebSocket: this.#WebSocket,
      prefixes: () => this.#quoter.prefixes,
      begun: () => Boolean(this.#running?.admitted),
      onToken: (token) => {
        this.#places.greetedWith(token);
        this.#running?.greeted();
        return this.#links.greetWith(token);
      },
      onSwitch: () => {
        this.#places.servedBy(this.#links.primary.status.fleet ?? 0);
        this.#takePrefixes();
        this.#running?.switched();
      },
      onMessage: (message, fromPrimary) => this.#receive(message, fromPrimary),
      onDenied: (reason) => this.#fail(new PhoneError("denied", reason)),
      // Browsers slow a hidden tab's timers but not its sockets, so the servers' messages keep the seat alive too.
      // Only a timer that has repeated a few times is slowed to once a minute, so each event starts a new one.
      afterEvent: () => {
        this.#stopTimer();
        this.#tick();
      },
    });
  }

  #receive(message, fromPrimary) {
    if (message.type === "Kept") return this.#places.forget(erasureNames(message.erasures));
    if (message.type === "Posted") return this.#quoter.noticeboard.posted(message);
    if (message.type !== "Prefixes") return this.#running?.receive(message, fromPrimary);
    if (!this.#takePrefixes() && !this.#links.everServed) this.#quoter.prefixes = message;
  }

  /** False if the phone does not have the primary's. */
  #takePrefixes() {
    const { prefixes } = this.#links;
    if (prefixes) this.#quoter.prefixes = prefixes;
    return Boolean(prefixes);
  }

  #isInTouch() {
    return this.#links.primary?.contact.isCurrent(() => {
      this.#links.send({ type: "Enquire", serial: ++this.#enquiries });
      return this.#enquiries;
    });
  }

  #fail(error) {
    this.#running?.abandon(error);
    for (const { reject } of this.#waiting.splice(0)) reject(error);
  }

  #tick() {
    this.#links.dropDead();
    const session = this.#running;
    for (const call of this.#waiting.length > 0 && this.#isInTouch() ? this.#waiting.splice(0) : []) {
      const answer = call.found();
      if (answer) call.resolve(answer);
      else this.#waiting.push(call);
    }
    if (session || this.#waiting.length > 0) {
      this.#timer ??= setInterval(() => this.#tick(), TICK_MS);
      session?.tick();
      this.#links.askForRelay();
      // A reply that this cell was serving knows its latest addresses, and needs the uplink for them.
      if (this.#links.astray && !(session?.admitted && this.#links.everServed)) this.#relocate();
      this.#links.dial({ spares: session?.wantsSpares });
    } else {
      this.#links.forgetDenials();
      this.#stopTimer();
    }
  }

  async #relocate() {
    if (!this.#locate || performance.now() < this.#locateAt) return;
    this.#locateAt = Infinity;
    const links = this.#links;
    // If this fails too, the phone's own trouble is what the app is told.
    const found = await this.#locate().catch(() => null);
    if (found?.cell === this.#hello.cell) links.relocate(found.servers);
    else if (found && links === this.#links && !links.primary) this.move(found);
    this.#locateAt = performance.now() + LOCATE_AGAIN_MS;
  }

  #stopTimer() {
    clearInterval(this.#timer);
    this.#timer = null;
  }
}
