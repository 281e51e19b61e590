// Follows one cell across its servers, so that the page carries on when the server that it came from dies.

const WITHIN_MS = 900;
const KEPT_S = 120;
const WORST_S = 30;
const CURRENT_S = 2; // a server takes a sample each second

export const clock = () => (performance.timeOrigin + performance.now()) / 1000;
const isRecent = ({ at }) => at > clock() - WORST_S;

export class Watch {
  cell = null;
  /** Another fleet may come to answer at the same addresses. Its epochs start again, and its history is its own. */
  fleet = null;
  /** For each admin URL: the last answer, whether the last call was answered, and what turns its clock into ours. */
  sources = new Map([[location.origin, {}]]);
  /** The phones that were in mid-reply when a primary was last seen, and their wait in the last time with none. */
  #led = { at: 0, names: [] };
  #outage = { at: -Infinity, names: [] };

  /** What `restore` needs after a reload. Servers forget what they did before a restart, so the tab keeps it. */
  save() {
    const sources = [...this.sources].filter(([, { samples }]) => samples);
    const past = ({ view: { status }, samples, events, phones }) => ({ view: { status }, name: status.name, samples, events, phones });
    return { cell: this.cell, fleet: this.fleet, led: this.#led, sources: sources.map(([url, source]) => [url, { ...past(source), before: source.before }]) };
  }

  restore({ cell, fleet, led = this.#led, sources }) {
    [this.cell, this.fleet, this.#led] = [cell, fleet, led];
    for (const [url, source] of sources) this.sources.set(url, source);
  }

  /** Asks every known server, and then those that they name. Returns false if one of them wants a token, or a better one. */
  async poll(token) {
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
    this.fleet = [...this.sources.values()].find(({ up, view }) => up && view.fleet)?.view.fleet ?? this.fleet;
    this.#timeOutage();
    return !denied;
  }

  /** No server times a wait while none leads. Another server must agree, since only this browser may be cut off. */
  #timeOutage() {
    if (this.primary) {
      this.#led = { at: clock(), names: this.phones.filter(({ running }) => running).map(({ name }) => name) };
    } else if (this.servers.some(({ standing }) => standing?.waiting_for)) {
      this.#outage = { at: clock(), names: this.#led.names, wait: clock() - this.#led.at, fleet: this.fleet };
    }
  }

  #take(source, view) {
    // The offset stays put unless a clock has jumped, so that a line's time does not flicker.
    if (!(Math.abs(clock() - view.now - source.offset) < 1)) source.offset = clock() - view.now;
    const local = (item) => ({ ...item, at: item.at + source.offset, server: view.status.name, fleet: view.fleet });
    // A restarted server has forgotten what it did, so keep what was seen of its last life.
    if (source.samples && source.view.status.start !== view.status.start) {
      source.before = { samples: source.samples.slice(-KEPT_S), events: source.events.slice(-KEPT_S), phones: source.phones };
    }
    source.view = view;
    source.samples = [...(source.before?.samples ?? []), ...view.samples.map(local)];
    source.events = [...(source.before?.events ?? []), ...view.events.map(local)];
    const phones = view.phones.map(([name, agreement, length, share, wait, running = true, at = view.now]) =>
      local({ name, agreement, length, share, wait, running, at }),
    );
    source.phones = [...(source.before?.phones ?? []).filter(isRecent), ...phones];
    this.cell ??= view.cell;
    for (const [name, url] of Object.entries(view.servers)) this.meet(name, url);
  }

  meet(name, url) {
    const names = [...this.sources.values()].map((known) => known.view?.status.name);
    // Behind a proxy that ends TLS, servers name their plain addresses, and the token must not go there.
    const safe = url.startsWith("https:") || location.protocol !== "https:";
    if (safe && !names.includes(name) && !this.sources.has(url)) this.sources.set(url, { name });
  }

  /** Each server, with what it says of the cell. */
  get servers() {
    return [...this.sources.values()]
      .filter((source) => source.up !== undefined && (source.view || source.name))
      .map(({ name, view, up }) => ({
        name: view?.status.name ?? name,
        up,
        view,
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
    const seated = new Map(primary?.view.phones.map(([name, agreement, length, share, , running = true]) => [name, { agreement, length, share, running }]));
    // A deposed primary that is cut off sees waits that no phone has.
    const deposed = this.servers.filter(({ name, standing }) => standing?.role === "primary" && name !== primary.name);
    const waits = new Map();
    for (const { name, wait, server, running } of this.merged("phones").filter(isRecent)) {
      if (!(running && deposed.some(({ name }) => name === server))) waits.set(name, Math.max(wait, waits.get(name) ?? 0));
    }
    const stalled = new Set(isRecent(this.#outage) && this.#outage.fleet === this.fleet ? this.#outage.names : []);
    for (const name of stalled) waits.set(name, Math.max(this.#outage.wait, waits.get(name) ?? 0));
    return [...waits].map(([name, wait]) => ({ name, wait, agreement: null, running: !primary && stalled.has(name), ...seated.get(name) }));
  }

  /** The samples, events or phones of all servers, oldest first. */
  merged(kind) {
    const items = [...this.sources.values()].flatMap((source) => source[kind] ?? []);
    return items.filter((item) => item.fleet === this.fleet).sort((one, other) => one.at - other.at);
  }
}
