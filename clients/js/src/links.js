// The links to one cell: which to dial, which are dead, and which is the primary's.
import { decode, encode } from "./wire.js";

const SILENT_MS = 2500;
const HUNG_DIAL_MS = 2500;
const ABANDONED_DIAL_MS = 10_000;
const TAKEOVER_MS = 1500;
const SPARE_GAP_MS = 1000;
const REDIAL_MS = { first: 400, other: 1200, silent: 2500, denied: 10_000 };
// A longer gap between two ticks means that the page was suspended. Hidden tabs still tick once a second.
const LONGEST_TICK_MS = 1000;

export class Links {
  /** The link to the serving primary, or null. */
  primary = null;
  /** Bytes to add to a draft for each of its tokens. */
  padding = 0;
  /** The last reason that a server gave for closing a link, since the last switch. */
  trouble = null;

  #options;
  #links = new Map();
  #members = [];
  // Every time here is on this clock, which stands still while the page is suspended.
  #awakeMs = 0;
  #tickedAt = performance.now();
  #redialAt = new Map();
  #takeoverUntil = 0;
  #spareAt = 0;

  /** `options` has `servers`, `hello`, `WebSocket`, and `onSwitch`, `onMessage`, `onDenied` and `afterEvent`. */
  constructor(options) {
    this.#options = options;
  }

  /** Sends on the primary link, and returns the size in bytes. */
  send(message) {
    const bytes = encode(message);
    this.primary.socket.send(bytes);
    return bytes.length;
  }

  dropDead() {
    const now = this.#now();
    for (const link of this.#links.values()) {
      if (now - link.heardAt >= (link.status ? SILENT_MS : ABANDONED_DIAL_MS)) this.#drop(link, REDIAL_MS.silent);
    }
  }

  /** Dials at most one server, since handshakes share a thin uplink. */
  dial({ spares }) {
    const now = this.#now();
    const due = (url) => !this.#links.has(url) && now >= (this.#redialAt.get(url) ?? 0);
    const links = [...this.#links.values()];
    const dialling = links.some((link) => !link.status && now - link.heardAt < HUNG_DIAL_MS);
    let choices = [];
    if (this.primary) {
      if (spares && !dialling && now >= this.#spareAt) choices = this.#members;
    } else {
      if (links.some((link) => link.status)) choices = this.#members.slice(0, 1);
      if (!dialling && now >= this.#takeoverUntil) choices = this.#known();
    }
    const url = choices.find(due);
    if (url) this.#open(url);
  }

  close() {
    for (const link of this.#links.values()) this.#drop(link, 0);
  }

  #now() {
    const now = performance.now();
    this.#awakeMs += Math.min(now - this.#tickedAt, LONGEST_TICK_MS);
    this.#tickedAt = now;
    return this.#awakeMs;
  }

  #known() {
    return [...this.#members, ...this.#options.servers];
  }

  #open(url) {
    const { WebSocket, hello, afterEvent } = this.#options;
    let socket;
    try {
      socket = new WebSocket(url);
    } catch (error) {
      // The browser itself forbids this address, as it does ws:// on an https page.
      this.#deny(url, `${url} cannot be dialled: ${error.message}`);
      return;
    }
    const link = { url, socket, status: null, heardAt: this.#now() };
    this.#links.set(url, link);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => socket.send(encode(hello));
    socket.onerror = () => {}; // A close always follows.
    socket.onmessage = ({ data }) => {
      this.#receive(link, data);
      afterEvent();
    };
    socket.onclose = ({ reason }) => {
      this.#drop(link, url === this.#known()[0] ? REDIAL_MS.first : REDIAL_MS.other);
      if (reason) this.trouble = reason;
      if (reason.startsWith("denied: ")) this.#deny(url, reason);
      afterEvent();
    };
  }

  #deny(url, reason) {
    // With a primary the reply goes on, and this server may have been put right by the time that it is needed.
    if (this.primary) this.#redialAt.set(url, this.#now() + REDIAL_MS.denied);
    else this.#options.onDenied(reason);
  }

  #drop(link, redialMs) {
    // A browser may take a minute to report the close of a dead link, so nothing waits for that.
    link.socket.onopen = link.socket.onmessage = link.socket.onclose = null;
    link.socket.close();
    this.#links.delete(link.url);
    this.#redialAt.set(link.url, this.#now() + redialMs * (0.75 + Math.random() / 2));
    if (link === this.primary) this.primary = null;
  }

  #receive(link, data) {
    let message;
    try {
      message = decode(data);
    } catch {
      this.#drop(link, REDIAL_MS.silent);
      return;
    }
    link.heardAt = this.#now();
    if (message.type === "Status") this.#follow(link, message);
    else this.#options.onMessage(message, link === this.primary);
  }

  #follow(link, status) {
    const old = this.primary;
    const newer = !old || status.epoch > old.status.epoch;
    const switched = status.serving && newer;
    // Heartbeats do not count, or a standby that is cut off would keep the phone from the others for ever.
    if (!link.status || link === old) this.#takeoverUntil = status.serving ? 0 : link.heardAt + TAKEOVER_MS;
    if (!link.status) this.#spareAt = link.heardAt + SPARE_GAP_MS;
    link.status = status;

    if (switched) this.primary = link;
    else if (link === old && !status.serving) this.primary = null;

    const trusted = this.primary
      ? link === this.primary || newer
      : [...this.#links.values()].every((other) => status.epoch >= (other.status?.epoch ?? 0));
    if (trusted && status.servers.length > 0) this.#members = status.servers;
    if (link === this.primary) this.padding = status.padding;

    if (!switched) return;
    this.trouble = null;
    if (old && old !== link && this.padding > 0) this.#drop(old, REDIAL_MS.other);
    this.#options.onSwitch();
  }
}
