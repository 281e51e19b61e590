// Telling a radio that has dropped out from a cell that is only slow, sooner than heartbeats can.
//
// After a change of address a phone's links are dead, and nothing says so. Only a fresh dial helps. But if silence alone
// set one off, a cell that stalled for half a second would get a handshake from every phone. So the phone first calls its
// standbys, which have little else to do. It dials only if they are silent too.

export const QUIET_MS = 250;
const LEAST_ANSWER_MS = 150;
// Three round trips.
const ANSWER_HANDSHAKES = 0.75;
// By then every link has missed a heartbeat, so no call is needed.
const UNCALLED_MS = 1500;
// Such a phone cannot spare the uplink for calls, and would gain little.
export const SLOW_HANDSHAKE_MS = 800;
// Each call makes the next wait QUIET_MS longer, which wears off in this time. So the wait settles just above the cell's
// usual gaps, and however slow the cell is, calls are this far apart on average.
const CALL_EVERY_MS = 4000;

export class Lookout {
  /** The quickest in this cell. */
  handshakeMs = Infinity;

  #calledAt = -Infinity;
  #paidAt = -Infinity;

  get slow() {
    return this.handshakeMs > SLOW_HANDSHAKE_MS;
  }

  doubtsRadio(heardAt, now, call) {
    if (this.#calledAt <= heardAt) {
      if (!call || this.slow) return now >= heardAt + UNCALLED_MS;
      if (now < heardAt + QUIET_MS * (1 + Math.max(this.#paidAt - heardAt, 0) / CALL_EVERY_MS)) return false;
      [this.#calledAt, this.#paidAt] = [now, Math.max(this.#paidAt, now) + CALL_EVERY_MS];
      call();
    }
    return now >= this.#calledAt + Math.max(LEAST_ANSWER_MS, ANSWER_HANDSHAKES * this.handshakeMs);
  }
}
