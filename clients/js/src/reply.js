/** What an app sees of a session. It fires `change` when its place, tokens or draft change, and when it ends. */
export class Reply extends EventTarget {
  #session;

  constructor(session) {
    super();
    this.#session = session;
    // A listener may call the phone, so it runs after the phone has finished with the message in hand.
    session.addEventListener("change", () => queueMicrotask(() => this.dispatchEvent(new Event("change"))));
  }

  /** The request with its defaults. Asking it again continues the same reply. */
  get request() {
    return this.#session.request;
  }

  /** For an operator's `draftcell why`. Null until a cell has admitted or refused the request. */
  get id() {
    return this.#session.id;
  }

  /** Its `session` and the `cell` that has it. Null until it is admitted. */
  get place() {
    return this.#session.place;
  }

  /** The final tokens so far. */
  get tokens() {
    return [...this.#session.shown];
  }

  /** The drafter's guesses at what follows them. */
  get draft() {
    return this.#session.withheld ? [] : [...this.#session.chain.draft];
  }

  /** "end", "length", "stop" or "cancelled"; null while the reply runs, and after an error other than `closed`. */
  get finish() {
    return this.#session.finish;
  }

  /** Why the cell has told the phone to wait, such as that it is full. Null once it has a seat. */
  get refusal() {
    return this.#session.refusal;
  }

  /** How many of the final tokens this phone had sent as drafts. */
  get accepted() {
    return this.#session.accepted;
  }

  /** Null, unless the drafter has failed. Its `cause` is what the drafter threw. */
  get drafterError() {
    return this.#session.drafterError;
  }

  cancel() {
    this.#session.abandon();
  }

  /** Gives each final token once, in order, and then throws if the reply failed. Leaving the loop cancels it. */
  async *[Symbol.asyncIterator]() {
    const session = this.#session;
    try {
      for (let given = 0; given < session.shown.length || session.running;) {
        if (given < session.shown.length) yield session.shown[given++];
        else await new Promise((wake) => session.addEventListener("change", wake, { once: true }));
      }
      if (session.error) throw session.error;
    } finally {
      this.cancel();
    }
  }
}
