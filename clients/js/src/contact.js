// Whether what a link last said is still its server's word.
//
// A link that is heard again after a silence may only be giving up old messages, which waited in a socket while the
// device slept. So after any silence, the phone's own included, only the answer to a later `Enquire` shows that it has
// caught up.

const LAPSE_MS = 2500;
const ENQUIRE_AGAIN_MS = 1500;

/** Knows when one link was last heard. It keeps the date too, since a device's other clock stops while it sleeps. */
export class Contact {
  #heardAt = performance.now();
  #heardOn = Date.now();
  #behind = false;
  /** Of the enquiries since the last silence. */
  #firstSerial = Infinity;
  #enquireAt = -Infinity;

  heard() {
    if (this.#lapsed) [this.#behind, this.#firstSerial, this.#enquireAt] = [true, Infinity, -Infinity];
    [this.#heardAt, this.#heardOn] = [performance.now(), Date.now()];
  }

  answered(serial) {
    this.#behind &&= serial < this.#firstSerial;
  }

  /** If not, call again soon. `enquire` sends an `Enquire` on this link, and gives its serial. */
  isCurrent(enquire) {
    if (this.#lapsed) return false;
    if (this.#behind && performance.now() >= this.#enquireAt) {
      this.#firstSerial = Math.min(this.#firstSerial, enquire());
      this.#enquireAt = performance.now() + ENQUIRE_AGAIN_MS;
    }
    return !this.#behind;
  }

  get #lapsed() {
    return performance.now() - this.#heardAt > LAPSE_MS || Math.abs(Date.now() - this.#heardOn) > LAPSE_MS;
  }
}
