import { PhoneError } from "../error.js";
import { readCalls } from "./calls.js";
import { ReplyText } from "./stops.js";

// Of one chat, since the cell's model may change again meanwhile.
const WRITINGS = 3;

const notAsSaved = () => new PhoneError("contradiction", "the cell's reply is not the one that was saved");

/** The assistant's next message, as it grows. It fires `change` with its text, its draft and `saved`, and when it ends. */
export class ChatReply extends EventTarget {
  #reply;
  #how;
  #worded;
  #spelling;
  /** Gives the model's text, while the reply lacks it. */
  #load;
  #text;
  #replyText;
  /** A reply that was saved with no session is sent from its start, so these may be ahead of the phone's. */
  #tokens = [];
  /** The date of its last token, or of its start, so that a reload does not restart the rider's wait. */
  #grewOn;
  #read;
  #finish = null;
  #error = null;
  #cancelled = false;
  /** Ends a wait for another model's text. */
  #wake = null;

  /** If the cell gives another model, the `writer` can `learn` its text, and perhaps `ask` again in that. */
  constructor(asked, signal, writer) {
    super();
    this.#begin(asked);
    this.#follow(signal, writer);
  }

  /** The final text so far, without any thinking or calls. It only ever grows. */
  get text() {
    return this.#read.content;
  }

  /** What a reasoning model has thought so far, before its text. It only ever grows. */
  get reasoning() {
    return this.#read.reasoning ?? "";
  }

  /** The drafter's guess at the text that follows. */
  get draft() {
    if (!this.#running || this.#load || this.#reply.tokens.length !== this.#tokens.length) return "";
    const guessed = this.#replyText.settled + this.#replyText.preview(this.#reply.draft);
    return this.#readOf(guessed, null).content.slice(this.text.length);
  }

  /** For the conversation. It has `calls` only once the reply has finished with them. */
  get message() {
    const { text: content, reasoning } = this;
    const calls = this.#finish === "calls" ? this.#read.calls : [];
    return { role: "assistant", content, calls, ...(reasoning && { reasoning }) };
  }

  /** "end", "calls", "length", "stop" or "cancelled"; null while the reply runs, and after an error other than `closed`. */
  get finish() {
    return this.#finish;
  }

  get tokens() {
    return [...this.#tokens];
  }

  get id() {
    return this.#reply.id;
  }

  get accepted() {
    return this.#reply.accepted;
  }

  get refusal() {
    return this.#reply.refusal;
  }

  get drafterError() {
    return this.#reply.drafterError;
  }

  /** Plain JSON, with which `client.resume` goes on after a reload. */
  get saved() {
    const { request, place, tokens } = this.#reply;
    const spelled = this.#spelling && { spelling: { ...this.#spelling, shown: this.text } };
    const saved = {
      request: { ...request, seed: `${request.seed}`, ...this.#worded, ...spelled },
      ...this.#how,
      tokens: this.tokens,
    };
    if (!place || tokens.length < this.#tokens.length) return saved;
    return { ...saved, session: [...place.session], cell: place.cell, grewOn: this.#grewOn };
  }

  cancel() {
    this.#cancelled = true;
    this.#wake?.();
    this.#reply.cancel();
  }

  /** The whole message. */
  async whole() {
    for await (const _ of this);
    return this.message;
  }

  /** Gives the text from its start, piece by piece, and then throws if the reply failed. Leaving the loop cancels it. */
  async *[Symbol.asyncIterator]() {
    try {
      for (let given = 0; given < this.text.length || this.#running;) {
        if (given < this.text.length) yield this.text.slice(given, (given = this.text.length));
        else await new Promise((wake) => this.addEventListener("change", wake, { once: true }));
      }
      if (this.#error) throw this.#error;
    } finally {
      this.cancel();
    }
  }

  get #running() {
    return !this.#finish && !this.#error;
  }

  #begin({ reply, text, spelling, load, how: { reading, structured, wording, tokens = [], grewOn = Date.now() } }) {
    this.#grewOn = grewOn;
    this.#reply = reply;
    this.#how = { reading, structured };
    this.#worded = wording && { wording };
    [this.#tokens, this.#spelling, this.#load] = [[...tokens], spelling, load];
    this.#read = { content: spelling?.shown ?? "", calls: [] };
    if (text) this.#spell({ text, spelling });
    reply.addEventListener("change", () => this.#changed());
  }

  #spell({ text, spelling }) {
    [this.#text, this.#spelling, this.#load] = [text, spelling, null];
    this.#replyText = new ReplyText(text, this.#reply.request.stop);
    for (const token of this.#tokens) this.#replyText.add(token);
    this.#reread(null);
  }

  #unlessCancelled(work) {
    return this.#cancelled || Promise.race([work(), new Promise((wake) => (this.#wake = wake))]);
  }

  /** Gives the phone's reason for the end. */
  async #take({ learn, ask }, writings = 1) {
    try {
      let position = 0;
      for await (const token of this.#reply) {
        if (token !== (this.#tokens[position] ?? token)) throw notAsSaved();
        if (this.#load) {
          const loaded = await this.#unlessCancelled(this.#load);
          if (this.#cancelled) return "cancelled";
          this.#spell(loaded);
        }
        if (position++ === this.#tokens.length) this.#add(token);
        this.#reread(null);
        if (this.#read.stopped) break;
        this.#changed();
      }
      return this.#reply.finish;
    } catch (error) {
      if (error.code !== "other_model" || !error.cause) throw error;
      await this.#unlessCancelled(() => learn(error.cause));
      if (this.#cancelled) return "cancelled";
      if (!ask || writings === WRITINGS) throw error;
      this.#begin(ask());
      this.#changed();
      return this.#take({ learn, ask }, writings + 1);
    }
  }

  async #follow(signal, writer) {
    const cancel = () => this.cancel();
    signal?.addEventListener("abort", cancel);
    if (signal?.aborted) cancel();
    try {
      const finish = await this.#take(writer);
      if (finish === "cancelled") signal?.throwIfAborted();
      this.#finish = this.#read.stopped ? "stop" : this.#end(finish);
    } catch (error) {
      this.#error = error;
      if (error?.code === "closed") this.#finish = "cancelled";
    }
    signal?.removeEventListener("abort", cancel);
    this.#changed();
  }

  #end(finish) {
    if (finish === "cancelled") return finish;
    if (this.#reply.tokens.length < this.#tokens.length) throw notAsSaved();
    this.#replyText.end();
    this.#reread(finish);
    // The model's own stop strings end any reply, even inside thinking, a call or JSON, unless they spell its end token.
    const atRest = this.#read.atRest || Object.values(this.#text.controls).includes(this.#tokens.at(-1));
    const cut = this.#how.structured ? !atRest : this.#read.atRest === false;
    if (finish === "length" || (finish === "stop" && cut)) return "length";
    return this.#read.calls.length > 0 ? "calls" : finish;
  }

  #add(token) {
    this.#grewOn = Date.now();
    this.#tokens.push(token);
    this.#replyText.add(token);
  }

  #reread(finish) {
    this.#read = this.#readOf(this.#replyText.settled, finish);
  }

  #readOf(text, finish) {
    return this.#how.reading ? readCalls(text, finish, this.#how.reading) : { content: text, calls: [] };
  }

  #changed() {
    this.dispatchEvent(new Event("change"));
  }
}
