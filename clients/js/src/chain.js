// One reply's final tokens, the drafted chain that continues them, and the order that says when to send it.
// Every limit is kept as a position in the reply, so it stays true while tokens become final.

export const MOST_IN_A_DRAFT = 64;

/** What lets the primary time a message: the latest ack's stamp, and how long ago that came. */
export function timingOf(order) {
  return { stamp: order?.stamp ?? null, held_ms: order ? Math.round(performance.now() - order.arrivedAt) : 0 };
}

export class Chain {
  final = [];
  draft = [];

  #maxTokens;
  #sentTo = 0;
  #draftTo = 0;
  #order = null;

  constructor(maxTokens) {
    this.#maxTokens = maxTokens;
  }

  get wantsMore() {
    return this.#end < this.#draftTo;
  }

  get #end() {
    return this.final.length + this.draft.length;
  }

  /** How many of a turn's tokens were sent as drafts. */
  won(tokens) {
    const sent = this.draft.slice(0, Math.max(this.#sentTo - this.final.length, 0));
    return tokens.findIndex((token, index) => token !== sent[index] || index === tokens.length - 1);
  }

  /** Appends final tokens, and says whether the rest of the chain still stands. */
  commit(tokens) {
    const agrees = tokens.every((token, index) => token === this.draft[index]);
    this.final.push(...tokens);
    this.draft = agrees ? this.draft.slice(tokens.length) : [];
    if (!agrees) this.#sentTo = 0;
    return agrees;
  }

  /** The primary has forgotten the chain. It is kept, to be sent again under the next order. */
  unsend() {
    this.#sentTo = 0;
    this.#order = null;
  }

  follow({ position, tokens, stamp, order }) {
    const at = (length) => Math.min(position + tokens.length + length, this.#maxTokens);
    this.#draftTo = at(order.draft_max);
    this.#order = {
      sendAt: order.send_at > 0 ? at(order.send_at) : Infinity,
      step: order.step,
      sendTo: at(Math.min(order.send_max, MOST_IN_A_DRAFT)),
      stamp,
      arrivedAt: performance.now(),
    };
  }

  get timing() {
    return timingOf(this.#order);
  }

  add(token) {
    this.draft.push(token);
  }

  clear() {
    this.draft = [];
  }

  /** The draft that the order wants now, or null. It then counts as sent. */
  takeDue() {
    const order = this.#order;
    if (!order || this.#end < order.sendAt) return null;
    order.sendAt = order.step > 0 ? Math.min(this.#end + order.step, order.sendTo) : Infinity;

    const start = this.final.length;
    const end = Math.min(this.#end, order.sendTo);
    const position = Math.max(start, this.#sentTo);
    if (position >= end) return null;
    this.#sentTo = end;
    const tokens = this.draft.slice(position - start, end - start);
    return { position, tokens, follows: position > start, ...this.timing };
  }
}
