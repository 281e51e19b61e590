// Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember.

const PLACES_KEPT = 256;
export const LONGEST_RETENTION_MS = 86_400_000;

export const NOWHERE = { session: null, cell: 0, shown: false, servedOn: 0, length: 0, textHash: 0, sure: false };

const spelled = (request) => JSON.stringify({ ...request, seed: null });

export class Places {
  #latest = [];

  /**
   * Its `session`, the `cell` that last admitted it, whether it has been `shown` any token, and the date it was last
   * `servedOn`. `length` and `textHash` are of the most that the app has been given, which it may be `sure` of. The
   * `terms` are those of a `Voucher`, and `room` is as an `Admit` gave it.
   */
  of(request) {
    const same = ({ request: other }) => `${other.seed}` === `${request.seed}` && spelled(other) === spelled(request);
    const place = this.#latest.find(same) ?? { request, ...NOWHERE, terms: new Map() };
    this.#latest = [place, ...this.#latest.filter((other) => other !== place)].slice(0, PLACES_KEPT);
    return place;
  }
}
