// Where a phone's replies are saved. No cell can find a reply that it never served, so the phone must remember.
//
// A request that is asked again is resumed from its reply's cell, by the hash of the text that was shown. So it cannot
// start over in another cell, or be given a shorter or another copy unnoticed.
//
// The places also go to the device's storage, for other pages. A place is *opened* there when its reply is admitted,
// and *closed* when the app has had its last token, so one that is left open shows that the app was killed.
// A phone never vouches by the stored copy. That holds digests and no text, and drops what an erasure has taken.
import { digest } from "./digest.js";
import * as stored from "./stored-places.js";

const ITEM = "draftcell-places-";
const NEVER_OPENED = -1;

/** The fields of a place whose request has no reply. */
export const NO_REPLY = { session: null, length: 0, textHash: 0, closed: true };

export const NOWHERE = {
  ...NO_REPLY,
  fleet: 0,
  cell: 0,
  shown: false,
  servedOn: 0,
  room: 0,
  erasures: [],
  engine: 0,
  openedOn: NEVER_OPENED,
  sure: false,
};

/**
 * Whether a reply that this engine makes anew, and that has the place's hash, repeats all that was shown.
 *
 * An app that was killed was shown more than the hash covers. Only the same exact engine is sure to repeat that too.
 */
export const canCheck = (first, engine) => first.closed || (engine !== 0 && engine === first.engine);

/** The erasures of an `Admit` or a `Kept`, as a place holds them. */
export const erasureNames = (erasures) => erasures.map((erasure) => erasure.join());

const includesAll = (all, some) => some.every((each) => all.includes(each));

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
  /** One of storage.js, or null. */
  #storage;
  /** The name of the rider's item in the storage, once there is a token. */
  #item = null;
  #fleet = 0;
  /** Of that rider in that fleet, that it has heard of. */
  #erasures = [];

  constructor(storage) {
    this.#storage = storage;
  }

  /** A token names the rider whose places these are. The app may give it only as the first link opens. */
  greetedWith(token) {
    if (this.#storage) this.#item = ITEM + digest(riderOf(token));
  }

  servedBy(fleet) {
    if (fleet !== this.#fleet) [this.#fleet, this.#erasures] = [fleet, []];
  }

  /**
   * Its `session`, the `cell` that last admitted it, whether it has been `shown` any token, and the date it was last
   * `servedOn`. `length` and `textHash` are of text that the app has been given. The pages that have read the reply are
   * ordered by `openedOn`. It is `closed` if the last was given no more than `length`, and `sure` if that was this one.
   * The `terms` are those of a `Voucher`, and `room`, `erasures` and `engine` are as an `Admit` gave them.
   */
  of(request, isNew) {
    const key = digest(JSON.stringify({ ...request, seed: `${request.seed}` }));
    const place = this.#latest.get(key) ?? { key, ...NOWHERE, terms: new Map() };
    place.maybeStored = place.shown || !isNew;
    this.#keep(place);
    return place;
  }

  #keep(place) {
    this.#latest.delete(place.key);
    this.#latest.set(place.key, place);
    if (this.#latest.size > stored.PLACES_KEPT) this.#latest.delete(this.#latest.keys().next().value);
  }

  /** What the storage has now, for `recall`. It may call back at once. */
  read(place, done) {
    if (this.#item && place.maybeStored) this.#storage.read(this.#item, (text) => done(stored.decode(text)));
    else done([]);
  }

  /** Brings the place up to date, if another page has opened it since this one. Call once there is a primary. */
  recall(place, places) {
    if (place.fleet && place.fleet !== this.#fleet) Object.assign(place, NO_REPLY, { openedOn: NEVER_OPENED });
    place.fleet = this.#fleet;
    const theirs = stored.find(places, this.#fleet, place.key);
    if (!theirs || !includesAll(theirs.erasures, this.#erasures)) return;
    if (!(theirs.openedOn > place.openedOn || stored.hasMore(theirs, place))) return;
    Object.assign(place, lasting(theirs), { session: Uint8Array.from(theirs.session), shown: true, sure: false });
  }

  /** The app is about to be given tokens of it. */
  open(place) {
    Object.assign(place, { openedOn: Math.max(Date.now(), place.openedOn + 1), fleet: this.#fleet, closed: false });
    if (place.key && includesAll(place.erasures, this.#erasures)) this.#keep(place);
    this.store(place);
  }

  /** One of which nothing was shown is taken out of the storage. One that has no key is no request's. */
  store(place) {
    this.forget(place.erasures);
    if (!place.key) return;
    const [fleet, { key, openedOn }] = [this.#fleet, place];
    const ours = place.session && (place.length > 0 || !place.closed) ? lasting(place) : null;
    this.#change((places) => stored.replaced(places, fleet, { key, openedOn }, ours));
  }

  /** Its cell no longer has the reply, whichever page stored it. */
  drop(place) {
    const { session, cell } = place;
    Object.assign(place, NO_REPLY);
    this.#dropAll((each) => each.cell === cell && each.session.join() === session?.join());
  }

  /** Drops the places of replies that began before any of these erasures of the rider. */
  forget(erasures) {
    if (includesAll(this.#erasures, erasures)) return;
    const known = (this.#erasures = [...new Set([...this.#erasures, ...erasures])]);
    this.#dropAll((each) => !includesAll(each.erasures, known));
  }

  /** An erasure whose id is not known has taken that reply, and so all that no later erasure had spared. */
  forgetUpTo(erased) {
    const known = [...this.#erasures, ...erased.erasures];
    this.#dropAll((each) => includesAll(known, each.erasures));
  }

  #dropAll(isGone) {
    const fleet = this.#fleet;
    for (const [key, place] of this.#latest) if (place.session && isGone(place)) this.#latest.delete(key);
    this.#change((places) => stored.without(places, fleet, isGone));
  }

  /** Other pages may have stored places too, so the edit is made to what the storage has by then. */
  #change(edit) {
    if (!this.#item) return;
    const [fleet, erasures] = [this.#fleet, this.#erasures];
    const isErased = (place) => !includesAll(place.erasures, erasures);
    this.#storage.update(this.#item, (text) =>
      stored.encode(stored.without(edit(stored.decode(text)), fleet, isErased)),
    );
  }
}

/** The fields of a place that outlast the app. */
function lasting({ session, cell, servedOn, length, textHash, room, erasures, guessMs, openedOn, closed, engine }) {
  return { session: [...session], cell, servedOn, length, textHash, room, erasures, guessMs, openedOn, closed, engine };
}
