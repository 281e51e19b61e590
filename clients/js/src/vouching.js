// When a phone may tell a cell in doubt that it was never shown more of a session than it has.

/** Knows what one session has been sent to. A term is a cell, an epoch, and the name of its doubt or 0. */
export class Voucher {
  #isNew;
  /** By cell: an epoch, and its terms' names. */
  #highest;
  #underTicket = new Set();

  /** It adds to the `terms` of earlier asks of the same request. */
  constructor(isNew, terms) {
    this.#highest = terms;
    this.#isNew = isNew;
  }

  /**
   * The vouch for a request to that term, or 0, and whether the request needs a new ticket first.
   *
   * An earlier page may have been shown more, unless the request is new or an ack has brought all of that. The copy of
   * a term with a later epoch could outrank this one's. And another term's ack may be on its way.
   */
  sending(cell, epoch, doubt, acked) {
    if (epoch > (this.#highest.get(cell)?.epoch ?? -1)) this.#highest.set(cell, { epoch, names: new Set() });
    const highest = this.#highest.get(cell);
    const alone = epoch === highest.epoch && highest.names.add(doubt).size === 1;
    const vouch = (this.#isNew || acked) && alone ? doubt : 0;
    const term = `${cell} ${epoch} ${doubt}`;
    const renew = this.#underTicket.add(term).size > 1 && vouch > 0;
    if (renew) this.#underTicket = new Set([term]);
    return { vouch, renew };
  }
}
