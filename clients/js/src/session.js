// One request's side of the protocol: asking, resuming, taking acks and sending drafts.
import { Chain } from "./chain.js";
import { PhoneError } from "./error.js";
import { canCheck, erasureNames, NO_REPLY, NOWHERE } from "./places.js";
import { crc32 } from "./quoting.js";
import { guessMs, LONGEST_RETENTION_MS } from "./stored-places.js";
import { Tree } from "./tree.js";
import { pack } from "./wire.js";

const ALIVE_MS = 2000;
const ANSWER_MS = 3000;
const SLOWEST_UPLOAD_MS_A_BYTE = 4;
const MOST_DOUBLINGS = 3;
const LEAST_RETRY_MS = 50;
// A second less than a silent phone's seat is kept.
const SEAT_SAFE_MS = 9000;
const FINISHES = [null, "end", "length", "stop"];
const ERASED = "an operator has erased this phone's sessions";
const IN_DOUBT = "a server that may hold more of this reply is away; wait, or make a new request";
const LONG_SILENT = "the reply's cell does not answer, and has not served it for longer than replies are kept";

const littleEndian = (token) => [0, 8, 16, 24].map((shift) => (token >>> shift) & 255);
const hashOf = (tokens) => crc32(tokens.flatMap(littleEndian));
const handedTicket = (ticket, id) => ticket ^ (2 ** 30 + (new DataView(id.buffer, id.byteOffset).getUint32(0) >>> 2));

export class Session extends EventTarget {
  finish = null;
  error = null;
  refusal = null;
  drafterError = null;
  accepted = 0;
  /** Of the model that its prompt was written for, if that is known. */
  wording;
  /** Tokens are coming, or the phone has been told to wait, so a handshake holds up nothing urgent. */
  wantsSpares = false;

  #ticket;
  #nextTicket;
  #voucher;
  #drafting;
  #quoter;
  #misses = 0;
  #links;
  #cell;
  #places;
  #place;
  /** The place of a reply that this one has yet to repeat. */
  #first = null;
  /** It has opened its place, which `#wasClosed` until then. */
  #opened = false;
  #wasClosed = false;
  /** It has been admitted again, and has had no ack since. */
  #mayBeBehind = false;
  /** It is reading the device's storage, before it asks. */
  #reading = false;
  /** Known once it is admitted. */
  #id = null;
  /** A handover's ticket, whose admission came before the id was known. */
  #skipped = null;
  /** How many tokens an earlier page had. It may have been shown more, until an ack with tokens has come. */
  #hadBefore = 0;
  #acked = false;
  /** The term of another cell, which has the reply and is in doubt. */
  #doubtThere = null;
  /** The cell could not match what an earlier ask showed. */
  #proofFailed = false;
  /** It failed for a doubt, so it is to be tried again once that lets an ask in. */
  #proofPutOff = false;
  #quotable = false;
  /** When to ask again. It is null once the primary has admitted the session. */
  #askAt = 0;
  /** How many asks in a row have had no answer. */
  #repeats = 0;
  /** That have gone up, less those that were refused. */
  #asks = 0;
  /** It has been told when to ask again. */
  #refused = false;
  /** The id that it would have, as the latest refusal said. */
  #refusedId = null;
  #aliveAt = -Infinity;
  /** When the last draft with a stamp was sent. */
  #timedAt = -Infinity;
  #progressAt = performance.now();
  /** How long an earlier page had waited for the next token, until that token comes. */
  #waitedBeforeMs = 0;
  /** When the last order came, if it asked for a draft. */
  #orderedAt = null;

  /** `earlier` is what an earlier page had of the reply: its `tokens`, and its `session` and `cell` if it knew them. */
  constructor(request, nextTicket, voucher, drafting, quoter, places, place, earlier) {
    super();
    this.request = request;
    this.chain = new (drafting.ranked ? Tree : Chain)(request.maxTokens);
    this.#ticket = nextTicket();
    this.#nextTicket = nextTicket;
    this.#voucher = voucher;
    this.#drafting = drafting;
    this.#quoter = quoter;
    this.#places = places;
    this.#place = place;
    this.#hadBefore = earlier?.tokens.length ?? 0;
    if (earlier?.session) {
      this.#id = place.session = earlier.session;
      [place.cell, place.servedOn] = [earlier.cell, Date.now()];
      this.chain.final.push(...earlier.tokens);
      if (earlier.grewOn) this.#waitedBeforeMs = Math.max(Date.now() - earlier.grewOn, 0);
    }
    place.shown ||= this.#hadBefore > 0;
    if (earlier?.session || this.#hadBefore > place.length) place.closed = false;
    drafting.restart(this);
  }

  get running() {
    return !this.finish && !this.error;
  }

  get withheld() {
    return this.#first !== null;
  }

  /** The tokens that the app may have. */
  get shown() {
    return this.withheld ? [] : this.chain.final;
  }

  get admitted() {
    return this.#id !== null;
  }

  get id() {
    const id = this.#id ?? this.#refusedId;
    return id && Array.from(id, (byte) => byte.toString(16).padStart(2, "0")).join("");
  }

  get place() {
    return this.withheld ? null : this.#id && { session: this.#id, cell: this.#place.cell };
  }

  /**
   * Whether it is resuming by the hash of what an earlier ask showed, as every remembered reply does first.
   *
   * The cell can then choose the copy that has that text, and be sure of it even in a doubt. Once it has admitted the
   * session, its first ack leaves a gap, and the phone resumes from the start.
   */
  get #proving() {
    const remembered = this.#place.session !== null && this.#place.length > 0;
    return remembered && !this.#id && !this.#proofFailed;
  }

  /** The session to resume. A request that is asked again has one too, unless an ask can find its reply. */
  get #resumed() {
    return this.#id ?? (this.#place.cell === this.#cell && !this.#proving ? null : this.#place.session);
  }

  enter(cell, links) {
    this.#cell = cell;
    this.#links = links;
    this.#refused = false;
    if (this.withheld) {
      const message = "the rider moved while a silent cell's reply was being made anew; ask again";
      return this.end({ error: new PhoneError("unavailable", message) });
    }
    const place = this.#place;
    if (!this.#id && !place.shown && Date.now() > place.servedOn + LONGEST_RETENTION_MS) place.session = null;
    this.switched();
  }

  /** The rider is known. An app that has restarted in mid-reply need not wait out each server that is paused. */
  greeted() {
    if (this.#links.guessMs !== Infinity) return;
    this.#places.read(this.#place, (stored) => {
      const guess = guessMs(stored, this.#place.key);
      if (guess !== null) this.#links.recallSpeed(guess);
    });
  }

  /** A newcomer that was refused keeps to its time, so that it does not crowd the resumes of a failover. */
  switched() {
    if (this.#refused && !this.#id) return;
    this.wantsSpares = false;
    this.ask();
  }

  /** Until it is admitted, another page may have had more of the reply than this one knows. */
  ask(repeats = 0) {
    if (this.#id || !this.#links.primary) return this.#askNow(repeats);
    if (this.#reading) return;
    this.#reading = true;
    const place = this.#place;
    this.#places.read(place, (stored) => {
      this.#reading = false;
      if (!this.running) return;
      if (!this.#id && this.#links.primary) this.#places.recall(place, stored);
      this.#askNow(repeats);
    });
  }

  /** Sends `Ask` or `Resume`, if there is a primary to hear it. */
  #askNow(repeats) {
    this.chain.unsend();
    const pacedMs = this.#resumed ? 0 : this.#links.pacer.waitMs;
    const request = { ...this.#worded(), ...this.#vouch(), ...(this.#resumed ? this.#resume() : this.#firstAsk()) };
    const bytes = this.#send({ ticket: this.#ticket, ...request });
    if (bytes > 0 && !this.#resumed) this.#asks++;
    // In a failover, a whole cell's first resumes queue.
    if (this.#resumed && (repeats || this.#place.cell !== this.#cell)) this.#links.expectAnswer();
    this.#refused = false;
    // Each repeat waits twice as long, since on a thin uplink it only queues behind the one before.
    const waitMs = (ANSWER_MS + bytes * SLOWEST_UPLOAD_MS_A_BYTE) * 2 ** Math.min(repeats, MOST_DOUBLINGS);
    this.#askAt = performance.now() + pacedMs + waitMs;
    this.#repeats = repeats + 1;
  }

  tick() {
    const now = performance.now();
    this.#links.pacer.release();
    if (this.#askAt !== null && now >= this.#askAt) this.ask(this.#repeats);
    else if (this.#askAt === null && now - this.#links.pacer.sentAt > SEAT_SAFE_MS) this.ask();
    else if (this.#id) this.#stayAlive();
    if (this.#orderedAt === null) return;
    this.#drafting.rest.waited(now - this.#orderedAt);
    this.#drafting.wake();
  }

  /**
   * Whether the message is for this session. After a handover, the cell goes on under another ticket unasked.
   *
   * That ticket follows from the id. If its admission came too soon to be taken, so did its first acks, and later ones
   * would leave a gap. They are all ignored until the cell admits the session under that ticket again.
   */
  #takes({ type, ticket, session }) {
    if (ticket === this.#ticket) return true;
    if (type === "Admit" && ticket === handedTicket(this.#ticket, session)) this.#skipped = this.#id ? null : ticket;
    if (!this.#id || ticket === this.#skipped) return false;
    return ticket === handedTicket(this.#ticket, this.#id);
  }

  receive(message, fromPrimary) {
    if (!this.#takes(message)) return;
    if (message.type === "Ack") this.#takeAck(message, fromPrimary);
    else if (message.type === "Admit") this.#admit(message, fromPrimary);
    else if (!fromPrimary) return;
    else if (message.type === "Wait") this.#wait(message);
    else if (message.type === "Refuse") this.#refuse(message);
    else if (message.code === "missing_text") this.#askWithMore();
    else if (message.type === "Error") this.#fail(message);
  }

  /** Takes a plain drafter's token, or a ranked one's guesses. */
  extend(answer) {
    this.chain.add(answer);
    this.#sendDraft();
    this.#changed();
  }

  leave() {
    this.#send({ type: "Leave" });
  }

  /** Ends the reply from this side, and frees the seat. It counts as cancelled if the app ended it. */
  abandon(error = null) {
    if (!this.running) return;
    this.leave();
    this.end({ error, finish: !error || error.code === "closed" ? "cancelled" : null });
  }

  /** The fields of a vouch, if one is due. It follows the hash, which is 0 for no tokens. */
  #vouch() {
    if (!this.#links.primary) return {};
    const { epoch, doubt = 0 } = this.#links.primary.status;
    const vouch = this.#vouchTo(this.#cell, epoch, doubt);
    return vouch ? { text_hash: 0, vouch } : {};
  }

  #vouchTo(cell, epoch, doubt) {
    const namesAllShown = this.#hasAll || (this.#proving && this.#place.sure && this.#coversEarlierPage);
    const { vouch, renew } = this.#voucher.sending(cell, epoch, doubt, namesAllShown);
    if (renew) this.#ticket = this.#nextTicket();
    return vouch;
  }

  /** Whether the place has a hash of some text, and of no less than the app brought with it. */
  get #coversEarlierPage() {
    return this.#place.length >= Math.max(this.#hadBefore, 1);
  }

  get #hasAll() {
    return this.#acked && !this.withheld && this.chain.final.length >= this.#hadBefore;
  }

  /** Puts the text that the app has in the reply's place. False if an earlier ask gave it more. */
  #noteShown(whole = false) {
    const { shown } = this;
    if (this.withheld || !(whole || shown.length >= Math.max(this.#place.length, 1))) return false;
    Object.assign(this.#place, { length: shown.length, textHash: hashOf(shown), guessMs: this.#links.guessMs });
    return true;
  }

  #openPlace() {
    [this.#opened, this.#wasClosed] = [true, this.#place.closed];
    this.#places.open(this.#place);
  }

  /** Another page may have had the seat meanwhile, and closed the place at the text that it was shown. */
  #reopenPlace() {
    this.#mayBeBehind = true;
    this.#noteShown();
    this.#place.sure = false;
    this.#places.open(this.#place);
  }

  /** The first ack after an admission brings all that is saved, and so all that any page has been shown. */
  #closePlace(whole) {
    const noted = this.#noteShown(whole);
    if (this.#mayBeBehind) return this.#places.store(this.#place);
    if (noted) this.#place.sure = this.#hasAll;
    if (noted && (whole || this.#hasAll)) this.#place.closed = true;
    else if (this.#opened && !this.#acked) this.#place.closed = this.#wasClosed;
    if (noted || this.#opened) this.#places.store(this.#place);
  }

  /** The cell lacks that text. The reply may simply have expired, so the request goes on without it. */
  #giveUpProof({ forNow = false } = {}) {
    this.#proofPutOff = forNow;
    [this.#proofFailed, this.#place.sure, this.#ticket] = [true, false, this.#nextTicket()];
    this.ask();
  }

  /** Only a plain ask keeps a reply through a doubt. But it names no text, and the cell may now have two. */
  #proveAgain() {
    [this.#proofFailed, this.#proofPutOff, this.#ticket] = [false, false, this.#nextTicket()];
    [this.#place.cell, this.#doubtThere] = [this.#cell, null];
    this.ask();
  }

  /**
   * The app did ask, so it may. But a first reply that may still exist stays the request's, until this one has repeated
   * it. Another text is neither shown, nor carried to a cell where it could replace the first.
   */
  #startOver() {
    this.#ticket = this.#nextTicket();
    if (this.#place.length > 0 || !this.#place.closed) [this.#first, this.#place] = [this.#place, { ...NOWHERE }];
    else Object.assign(this.#place, NO_REPLY);
  }

  #mayRepeat(first, finished) {
    const { final } = this.chain;
    const { erasures, engine } = this.#place;
    if (!canCheck(first, engine)) return false;
    if (final.length < first.length) return !finished;
    if (hashOf(final.slice(0, first.length)) !== first.textHash) return false;
    this.#place = Object.assign(first, { session: this.#id, cell: this.#cell, servedOn: Date.now(), erasures, engine });
    this.#first = null;
    this.#openPlace();
    return true;
  }

  /** The first token settles a reply's model. */
  #worded() {
    return this.wording && this.chain.final.length === 0 ? { wording: this.wording } : {};
  }

  #firstAsk() {
    return this.#quoter.ask(this.request, this.#misses);
  }

  #askWithMore() {
    if (this.#id) return;
    this.#misses++;
    this.ask();
  }

  #fail({ code, message, wording, servers }) {
    if (code === "unknown_session") {
      this.#gone(new PhoneError(code, message));
    } else if (this.#proving && code !== "other_model") {
      this.#giveUpProof();
    } else {
      const savedDiffers = code === "text_differs" && !this.#acked;
      const options = wording && { cause: { wording, servers } };
      this.end({ error: new PhoneError(savedDiffers ? "contradiction" : code, message, options) });
    }
  }

  /** The reply has expired or been erased. A request that was only repeated begins anew. */
  #gone(error) {
    const repeated = !this.#id && this.#resumed;
    if (error.message === ERASED) this.#places.forgetUpTo(this.#place);
    this.#places.drop(this.#place);
    if (!repeated) return this.end({ error });
    this.#ticket = this.#nextTicket();
    this.ask();
  }

  #resume() {
    const { session, cell, servedOn, room } = this.#place;
    const { final } = this.chain;
    const sinceTokenMs = this.#waitedBeforeMs + performance.now() - this.#progressAt;
    const waitedMs = this.#id ? sinceTokenMs : Math.max(Date.now() - servedOn, 0);
    return {
      type: "Resume",
      session,
      position: final.length,
      waited_ms: Math.min(Math.round(waitedMs), 2 ** 31 - 1),
      from_cell: cell === this.#cell ? null : cell,
      ...(final.length > 0 && { text_hash: hashOf(final) }),
      ...(this.#proving && { position: this.#place.length, text_hash: this.#place.textHash, trial: true }),
      ...(this.#id && final.length === 0 && cell !== this.#cell && { admitted: true }),
      ...(room && (this.#proving || final.length > 0) && { room }),
      ...(this.#doubtThere && { vouch_there: this.#vouchTo(...this.#doubtThere) }),
    };
  }

  #wait({ reason, term }) {
    if (reason === LONG_SILENT && !this.#id && this.#resumed && this.#place.length >= this.#hadBefore) {
      this.#startOver();
      return this.ask();
    }
    if (term && `${term}` !== `${this.#doubtThere}`) {
      this.#doubtThere = term;
      return this.ask();
    }
    if (this.#proving && reason === IN_DOUBT) return this.#giveUpProof({ forNow: true });
    if (this.#askAt === null) return this.ask();
    this.refusal = reason;
    this.#repeats = 1;
    this.wantsSpares = true;
  }

  #refuse({ retry_ms, reason, id }) {
    if (id?.length) this.#refusedId = id;
    // The admission of another ask has overtaken this, as from the last primary.
    if (--this.#asks > 0 && this.#id) return this.ask();
    if (this.#proving && reason === IN_DOUBT) return this.#giveUpProof({ forNow: true });
    this.#askAt = performance.now() + Math.max(retry_ms, LEAST_RETRY_MS);
    this.refusal = reason;
    this.#repeats = 0;
    this.#refused = this.wantsSpares = true;
  }

  #admit({ session, room, erasures = [], engine = 0 }, fromPrimary) {
    if (this.#proofPutOff && this.#place.length > 0 && !this.#first) return this.#proveAgain();
    this.#proofPutOff = false;
    if (room) this.#place.room = room;
    this.#id ??= session;
    if (!this.#quotable) this.#quoter.remember(this.#id, this.request, this.chain.final);
    this.#quotable = true;
    Object.assign(this.#place, { session: this.#id, cell: this.#cell, servedOn: Date.now(), engine });
    this.#place.erasures = erasureNames(erasures);
    if (!this.#opened) this.#openPlace();
    else this.#reopenPlace();
    this.#doubtThere = null;
    this.#changed();
    if (!fromPrimary) return;
    this.#askAt = this.refusal = null;
    this.#timedAt = -Infinity;
    this.chain.unsend();
  }

  #takeAck(ack, fromPrimary) {
    const { final } = this.chain;
    const answered = this.#askAt === null;
    if (ack.position > final.length) {
      if (answered) this.ask();
      return;
    }
    const known = final.length - ack.position;
    if (ack.tokens.slice(0, known).some((token, index) => token !== final[ack.position + index])) {
      this.abandon(new PhoneError("contradiction", "the cell changed a token that it had made final"));
      return;
    }
    if (ack.finish !== 0 && ack.tokens.length < known) {
      this.abandon(new PhoneError("contradiction", "the cell ended the reply before tokens that were final"));
      return;
    }
    const fresh = ack.tokens.slice(known);
    this.#mayBeBehind = false;
    if (ack.tokens.length > 0) this.#acked = this.#place.shown = true;
    if (fresh.length > 0) {
      const won = this.chain.won(fresh);
      this.accepted += won;
      this.#waitedBeforeMs = 0;
      [this.#progressAt, this.#place.servedOn] = [performance.now(), Date.now()];
      if (this.#orderedAt !== null) this.#drafting.turned(this.#progressAt - this.#orderedAt, won);
    }
    if (!this.chain.commit(fresh)) this.#drafting.restart(this);
    if (this.#first && !this.#mayRepeat(this.#first, ack.finish !== 0)) {
      const message = "the first reply's cell does not answer, and this one may give another; ask with a new seed";
      return this.abandon(new PhoneError("contradiction", message));
    }
    if (fresh.length > 0 && this.#place.length === 0) {
      this.#place.sure = false;
      this.#noteShown(); // in case the app is killed in mid-reply
      this.#places.store(this.#place);
    }
    if (ack.finish !== 0) {
      this.leave();
      this.end({ finish: FINISHES[ack.finish] ?? "end" });
      return;
    }
    if (fromPrimary && answered) {
      this.wantsSpares = final.length > 0;
      this.chain.follow(ack);
      this.#orderedAt = ack.order.draft_max > 0 ? performance.now() : null;
      // Heavy drafts alone cannot tell the server a long round trip from a weak channel.
      if (this.#links.padding > 0 && performance.now() - this.#aliveAt >= ALIVE_MS) this.#sendAlive();
      this.#sendDraft();
    } else if (fromPrimary && !this.#refused && ack.tokens.length === 0) {
      // A sign of progress in a prefill, so the request need not go up again.
      this.#askAt = performance.now() + ANSWER_MS;
      this.refusal = null;
      this.#stayAlive();
    }
    this.#drafting.wake();
    this.#changed();
  }

  #stayAlive() {
    if (performance.now() - this.#links.pacer.sentAt >= ALIVE_MS) this.#sendAlive();
  }

  #sendAlive() {
    this.#aliveAt = performance.now();
    this.#send({ type: "Alive", ...this.chain.timing });
  }

  #sendDraft() {
    const draft = this.chain.takeDue();
    if (!draft) return;
    const packed = performance.now() < this.#timedAt + this.#links.packedMs ? pack(draft) : null;
    if (!packed) this.#timedAt = performance.now();
    const padding = new Uint8Array(this.#links.padding * draft.tokens.length);
    this.#send({ type: "Draft", ...draft, pace_us: this.#drafting.paceUs, padding }, packed ?? undefined);
  }

  #send(message, bytes) {
    if (!this.#links.primary) return 0;
    return this.#links.send(message, bytes);
  }

  end({ finish = null, error = null }) {
    if (this.#place.session) this.#closePlace(finish !== null && finish !== "cancelled");
    this.finish = finish;
    this.error = error;
    this.refusal = null;
    this.chain.clear();
    this.#links?.pacer.clear();
    this.#drafting.restart(null);
    this.#drafting.wake();
    this.#changed();
  }

  #changed() {
    this.dispatchEvent(new Event("change"));
  }
}
