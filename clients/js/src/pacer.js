// A phone's own keeping to its share of the uplink. Asks and drafts wait for it; other messages are small, and do not.
const PACKET_BYTES = 1400;
const PACED_MS = 500;

export class Pacer {
  sentAt = 0;

  #transmit;
  /** 0 while a shaper does the pacing. */
  #bytesAMs = 0;
  #overheadBytes = 0;
  #owedBytes = 0;
  #countedAt = 0;
  #waiting = [];

  constructor(transmit) {
    this.#transmit = transmit;
  }

  follow({ share_bytes_s = 0, overhead_bytes = 0 }) {
    this.#count();
    this.#bytesAMs = share_bytes_s / 1000;
    this.#overheadBytes = overhead_bytes;
    this.release();
  }

  get waitMs() {
    this.#count();
    return this.#bytesAMs && Math.max(this.#owedBytes / this.#bytesAMs - PACED_MS, 0);
  }

  send(bytes) {
    const framed = bytes.length + (bytes.length < 126 ? 6 : bytes.length < 65_536 ? 8 : 14);
    this.#count();
    this.#owedBytes += framed + this.#overheadBytes * Math.ceil(framed / PACKET_BYTES);
    this.sentAt = this.#countedAt;
    this.#transmit(bytes);
  }

  queue(bytes) {
    this.#waiting.push(bytes);
    this.release();
  }

  clear() {
    this.#waiting = [];
  }

  release() {
    while (this.#waiting.length > 0 && this.waitMs === 0) this.send(this.#waiting.shift());
  }

  #count() {
    const now = performance.now();
    this.#owedBytes = this.#bytesAMs && Math.max(this.#owedBytes - (now - this.#countedAt) * this.#bytesAMs, 0);
    this.#countedAt = now;
  }
}
