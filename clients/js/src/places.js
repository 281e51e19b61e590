// Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember.

const PLACES_KEPT = 256;

const spelled = (request) => JSON.stringify({ ...request, seed: null });

export class Places {
  #latest = [];

  /** Its `session`, the `cell` that last admitted it, and whether it has been `shown` any token. */
  of(request) {
    const same = ({ request: other }) => `${other.seed}` === `${request.seed}` && spelled(other) === spelled(request);
    const place = this.#latest.find(same) ?? { request, session: null, cell: 0, shown: false };
    this.#latest = [place, ...this.#latest.filter((other) => other !== place)].slice(0, PLACES_KEPT);
    return place;
  }
}
