// Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember.
//
// A request that is asked again is resumed from its reply's cell, by the hash of the text that was shown. So it cannot
// start over in another cell, or be given a shorter or another copy unnoticed.
//
// The places also go to the device's storage, for a later page. That copy may lag what was shown, so a phone never
// vouches by it. It holds digests and no text, and drops what an erasure has taken.
import { digest } from "./digest.js";
import { isCount } from "./wire.js";

const PLACES_KEPT = 256;
export const LONGEST_RETENTION_MS = 86_400_000;
const ITEM = "draftcell-places-";
const SESSION_BYTES = 12;

export const NOWHERE = {
  session: null,
  cell: 0,
  shown: false,
  servedOn: 0,
  length: 0,
  textHash: 0,
  room: 0,
  erasures: [],
  sure: false,
};

export const isSessionId = (value) => Array.isArray(value) && value.length === SESSION_BYTES && value.every(isCount);

const isHash = (value) => Number.isInteger(value) && value >= 0 && value < 2 ** 32;

function isStored(place) {
  if (!isSessionId(place?.session) || !Array.isArray(place.erasures)) return false;
  return [place.cell, place.length, place.room].every(isCount) && isHash(place.textHash);
}

/** The name that a token gives its holder, unchecked. In a fleet with no secret, a credential is a name. */
function riderOf(token) {
  try {
    return `${JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).sub}`;
  } catch {
    return token;
  }
}

export class Places {
  /** By the digests of their requests, the latest last. */
  #latest = new Map();
  #storage;
  /** The name of the rider's item in the storage, once there is a token. */
  #item = null;
  /** Of that rider, that it has heard of. */
  #erasures = new Set();

  constructor(storage) {
    this.#storage = storage;
  }

  /** A token names the rider whose places these are. The app may give it only as the first link opens. */
  greetedWith(token) {
    if (this.#storage) this.#item = ITEM + digest(riderOf(token));
  }

  /**
   * Its `session`, the `cell` that last admitted it, whether it has been `shown` any token, and the date it was last
   * `servedOn`. `length` and `textHash` are of text that the app has been given, and it may be `sure` that this was all.
   * The `terms` are those of a `Voucher`, and `room` and `erasures` are as an `Admit` gave them.
   */
  of(request, isNew) {
    const key = digest(JSON.stringify({ ...request, seed: `${request.seed}` }));
    const place = this.#latest.get(key) ?? { key, ...NOWHERE, maybeStored: !isNew, terms: new Map() };
    this.#latest.delete(key);
    this.#latest.set(key, place);
    if (this.#latest.size > PLACES_KEPT) this.#latest.delete(this.#latest.keys().next().value);
    return place;
  }

  /** Fills the place in from what an earlier page stored. Call once a link is open. */
  recall(place) {
    if (!this.#item || !place.maybeStored) return;
    place.maybeStored = false;
    const stored = this.#living().find(({ key }) => key === place.key);
    if (!stored || place.session) return;
    const { session, cell, servedOn, length, textHash, room, erasures, guessMs } = stored;
    Object.assign(place, { session: Uint8Array.from(session), cell, servedOn, length, textHash, room, erasures });
    Object.assign(place, { guessMs, shown: true });
  }

  /** The `guessMs` of the links that served the place, if an earlier page stored it: how quick its handshakes were. */
  guessMs(place) {
    const stored = this.#item && place.maybeStored && this.#living().find(({ key }) => key === place.key);
    return typeof stored?.guessMs === "number" ? stored.guessMs : Infinity;
  }

  /** One that has no text is taken out of the storage. So are those that began before one of its erasures. */
  store({ key, session, cell, servedOn, length, textHash, room, erasures, guessMs }) {
    for (const erasure of erasures) this.#erasures.add(erasure);
    for (const [each, place] of this.#latest) if (place.session && this.#isErased(place)) this.#latest.delete(each);
    if (!this.#item) return;
    // Another tab of the same rider may have stored places too.
    const places = this.#living().filter((place) => place.key !== key);
    if (session && length > 0 && !this.#isErased({ erasures }))
      places.push({ key, session: [...session], cell, servedOn, length, textHash, room, erasures, guessMs });
    try {
      this.#storage.setItem(this.#item, JSON.stringify(places.slice(-PLACES_KEPT)));
    } catch (error) {
      console.warn("a later run of this app will not know where its replies are", error);
      this.#storage = this.#item = null;
    }
  }

  #isErased({ erasures }) {
    return [...this.#erasures].some((erasure) => !erasures.includes(erasure));
  }

  /** The stored places whose replies may still exist. A damaged item counts as empty. */
  #living() {
    try {
      const places = JSON.parse(this.#storage.getItem(this.#item)).filter(isStored);
      return places.filter((place) => Date.now() < place.servedOn + LONGEST_RETENTION_MS && !this.#isErased(place));
    } catch {
      return [];
    }
  }
}
