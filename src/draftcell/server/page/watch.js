// Follows one cell across its servers, so that the page carries on when the server that it came from dies.

import { Outages } from "./outages.js";

const WITHIN_MS = 900;
const KEPT_S = 120;
const WORST_S = 30;
const CURRENT_S = 2; // a server takes a sample each second

export const clock = () => (performance.timeOrigin + performance.now()) / 1000;
const isRecent = ({ at }) => at > clock() - WORST_S;
const phoneOf = ([name, agreement, length, share, wait, running, at, unanswered]) => ({ name, agreement, length, share, wait, running, at, unanswered });

/** Behind a proxy that ends TLS, servers name their plain addresses, and the token must not go there. */
const isSafe = (url) => url.startsWith("https:") || location.protocol !== "https:";

export class Watch {
  cell = null;
  /** Another fleet may come to answer at the same addresses. Its epochs start again, and its history is its own. */
  fleet = null;
  /** For each admin URL: the last answer, whether the last call was answered, and what turns its clock into ours. */
  sources = new Map([[location.origin, {}]]);
  outages = new Outages();

  /** What `restore` needs after a reload. Servers forget what they did before a restart, so the tab keeps it. */
  save() {
    const sources = [...this.sources].filter(([, { samples }]) => samples);
    const past = ({ view: { status, neighbours }, samples, events, takeovers, phones, before }) =>
      ({ view: { status, neighbours }, name: status.name, samples, events, takeovers, phones, before });
    return { cell: this.cell, fleet: this.fleet, outages: this.outages, sources: sources.map(([url, source]) => [url, past(source)]) };
  }

  restore({ cell, fleet, outages, sources }) {
    [this.cell, this.fleet] = [cell, fleet];
    Object.assign(this.outages, outages);
    for (const [url, source] of sources) this.sources.set(url, source);
  }

  /**
   * Asks every known server, and then those that they name. Returns false if one of them wants a token, or a better one.
   * `unserved` is the word of a server elsewhere in the fleet that the cell is not served.
   */
  async poll(token, unserved = false) {
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const query = this.cell === null ? "" : `?cell=${this.cell}`;
    let denied = false;
    const ask = async ([url, source]) => {
      try {
        const response = await fetch(`${url}/live${query}`, { headers, signal: AbortSignal.timeout(WITHIN_MS) });
        denied ||= response.status === 401;
        source.up = response.ok;
        if (response.ok) this.#take(source, await response.json());
      } catch {
        source.up = false;
      }
    };
    await Promise.all([...this.sources].map(ask));
    await Promise.all([...this.sources].filter(([, source]) => source.up === undefined).map(ask));
    const fleet = [...this.sources.values()].find(({ up, view }) => up && view.fleet)?.view.fleet ?? this.fleet;
    if (fleet !== this.fleet) [this.fleet, this.outages] = [fleet, new Outages()];
    this.#timeOutage(unserved);
    return !denied;
  }

  #timeOutage(unserved) {
    const servedAt = ({ view, offset }) => (view.served_at === null ? null : view.served_at + offset);
    const { primary } = this;
    if (primary?.standing.serving) {
      const running = primary.view.phones.map(phoneOf).filter(({ running }) => running);
      return this.outages.served(clock(), servedAt(primary) ?? clock(), running.map(({ name }) => name));
    }
    const holders = this.servers.filter(({ standing }) => standing);
    const reports = holders.map((server) => ({
      servedAt: servedAt(server),
      startedAt: server.view.started_at + server.offset,
      names: server.view.under_way,
    }));
    this.outages.unserved(clock(), reports, unserved || holders.some(({ standing }) => standing.waiting_for));
  }

  #take(source, view) {
    // The offset stays put unless a clock has jumped, so that a line's time does not flicker.
    if (!(Math.abs(clock() - view.now - source.offset) < 1)) source.offset = clock() - view.now;
    const local = (item) => ({ ...item, at: item.at + source.offset, server: view.status.name, fleet: view.fleet });
    // A restarted server has forgotten what it did, so keep what was seen of its last life.
    if (source.samples && source.view.status.start !== view.status.start) {
      source.before = { samples: source.samples.slice(-KEPT_S), events: source.events.slice(-KEPT_S), takeovers: source.takeovers?.slice(-KEPT_S), phones: source.phones };
    }
    source.view = view;
    for (const kind of ["samples", "events", "takeovers"]) source[kind] = [...(source.before?.[kind] ?? []), ...view[kind].map(local)];
    source.phones = [...(source.before?.phones ?? []).filter(isRecent), ...view.phones.map(phoneOf).map(local)];
    this.cell ??= view.cell;
    for (const [name, url] of Object.entries(view.servers)) this.meet(name, url);
  }

  meet(name, url) {
    const names = [...this.sources.values()].map((known) => known.view?.status.name);
    if (isSafe(url) && !names.includes(name) && !this.sources.has(url)) this.sources.set(url, { name });
  }

  /** The URLs of all the servers that this page may call, whether or not they hold its cell. */
  get neighbours() {
    return Object.values(this.sources.get(location.origin).view?.neighbours ?? {}).filter(isSafe);
  }

  /** Each server, with what it says of the cell. */
  get servers() {
    return [...this.sources.values()]
      .filter((source) => source.up !== undefined && (source.view || source.name))
      .map(({ name, view, up, offset }) => ({
        name: view?.status.name ?? name,
        up,
        view,
        offset,
        standing: up && view.fleet === this.fleet ? view.status.cells.find(({ cell }) => cell === this.cell) : undefined,
      }))
      .sort((one, other) => one.name.localeCompare(other.name));
  }

  /** A deposed primary may not know it yet, so the highest epoch wins. */
  get primary() {
    const claims = this.servers.filter(({ standing }) => standing?.role === "primary");
    return claims.sort((one, other) => other.standing.epoch - one.standing.epoch)[0];
  }

  /** Without those of a primary that had been replaced, and did not know it. */
  get samples() {
    let epoch = 0;
    return this.merged("samples").filter((sample) => (epoch = Math.max(epoch, sample.epoch)) === sample.epoch);
  }

  /** The primary's sample of the last second, if it has one. */
  get latest() {
    const { view, standing } = this.primary ?? {};
    const last = view?.samples.at(-1);
    return last && last.epoch === standing.epoch && view.now - last.at < CURRENT_S ? last : undefined;
  }

  /** Each phone as the primary has it, with its longest recent wait under any primary. */
  get phones() {
    const { primary } = this;
    const seated = new Map(primary?.view.phones.map(phoneOf).map((phone) => [phone.name, phone]));
    // A deposed primary that is cut off sees waits that no phone has.
    const deposed = this.servers.filter(({ name, standing }) => standing?.role === "primary" && name !== primary.name);
    const waits = new Map();
    for (const { name, wait, server, running } of this.merged("phones").filter(isRecent)) {
      if (!(running && deposed.some(({ name }) => name === server))) waits.set(name, Math.max(wait, waits.get(name) ?? 0));
    }
    for (const { from, to, names } of this.outages.all.filter(({ to }) => isRecent({ at: to }))) {
      for (const name of names) waits.set(name, Math.max(to - from, waits.get(name) ?? 0));
    }
    const stalled = new Set(this.outages.present?.names);
    return [...waits].map(([name, wait]) => ({ agreement: null, ...seated.get(name), name, wait, stalled: stalled.has(name) }));
  }

  /** The samples, events, takeovers or phones of all servers, oldest first. */
  merged(kind) {
    const items = [...this.sources.values()].flatMap((source) => source[kind] ?? []);
    return items.filter((item) => item.fleet === this.fleet).sort((one, other) => one.at - other.at);
  }
}
