// Times the spells in which a cell is not served, and says whose replies stood still in each.
//
// An outage began at the latest time at which anybody, a server or this tab, knew the cell to be served.

const WATCHING_S = 3; // a tab that has looked this lately cannot have missed much
const BRIEF_S = 1; // a handover takes less
const KEPT = 10;

export class Outages {
  /** From this tab's last look at a serving primary: when that was, when it had last saved, and who was in mid-reply. */
  lastServed = null;
  /** The one that is going on: `from`, `to`, the `names` of its phones, and whether a server has `confirmed` it. */
  open = null;
  ended = [];

  /** One that no server confirmed is forgotten, since only this browser may have been cut off. */
  served(now, savedAt, names) {
    if (this.present?.confirmed) this.ended = [...this.ended, this.present].slice(-KEPT);
    this.open = null;
    this.lastServed = { lookedAt: now, at: savedAt, names };
  }

  /** Each of the `reports` is a server's: when it `startedAt`, and its own `servedAt`, if any, with the `names` then. */
  unserved(now, reports, confirmed) {
    if (!this.open && this.lastServed && now - this.lastServed.lookedAt > WATCHING_S) this.lastServed = null;
    const known = [...reports.map(({ servedAt }) => servedAt), this.open?.servedAt, this.lastServed?.at].filter(Number.isFinite);
    const servedAt = known.length ? Math.max(...known) : null;
    // With no witness, it has lasted at least since the first of the servers started again.
    const from = servedAt ?? Math.min(this.open?.from ?? now, ...reports.map(({ startedAt }) => startedAt));
    // A server's copy is later than the tab's last look, but it names nobody in an outage's first second.
    const named = reports.flatMap(({ names }) => names);
    const names = named.length ? [...new Set(named)] : (this.open?.names ?? this.lastServed?.names ?? []);
    this.open = { from, to: now, names, servedAt, confirmed: confirmed || Boolean(this.open?.confirmed) };
  }

  /** The outage that is going on, once it has lasted longer than a handover. */
  get present() {
    return this.open && this.open.to - this.open.from > BRIEF_S ? this.open : null;
  }

  get all() {
    return this.present ? [...this.ended, this.present] : this.ended;
  }
}
