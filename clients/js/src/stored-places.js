// The places that a device keeps for one rider, and the rules by which several pages share them.
//
// A place's `key` names its fleet and its request. One that names no fleet was stored by 0.7.0, and counts for any.
import { isCount } from "./wire.js";

export const PLACES_KEPT = 256;
export const LONGEST_RETENTION_MS = 86_400_000;
const SESSION_BYTES = 12;

export const isSessionId = (value) => Array.isArray(value) && value.length === SESSION_BYTES && value.every(isCount);

const isHash = (value) => Number.isInteger(value) && value >= 0 && value < 2 ** 32;

function isStored(place) {
  if (!isSessionId(place?.session) || !Array.isArray(place.erasures) || typeof place.key !== "string") return false;
  return [place.cell, place.length, place.room].every(isCount) && isHash(place.textHash);
}

/** The places whose replies may not have expired, the latest last. A damaged item counts as empty. */
export function decode(text) {
  try {
    const places = JSON.parse(text).filter(isStored);
    const young = places.filter((place) => Date.now() < place.servedOn + LONGEST_RETENTION_MS);
    return young.map((place) => ({ openedOn: 0, closed: false, engine: 0, ...place }));
  } catch {
    return [];
  }
}

export const encode = (places) => JSON.stringify(places.slice(-PLACES_KEPT));

const nameOf = (fleet, key) => (fleet ? `${fleet}:${key}` : key);

export function find(places, fleet, key) {
  return places.find((place) => place.key === nameOf(fleet, key)) ?? places.find((place) => place.key === key);
}

/** It is wanted before any server has named its fleet, and says more of the phone than of the fleet. */
export function guessMs(places, key) {
  const guess = places.findLast((place) => place.key.endsWith(key))?.guessMs;
  return typeof guess === "number" ? guess : null;
}

/** Whether it covers more of the same reply. */
export function hasMore(theirs, { session, cell, length }) {
  return theirs.session.join() === session?.join() && theirs.cell === cell && theirs.length > length;
}

/**
 * With our place for that request, or with none.
 *
 * The page that opened a reply last has all that the others were shown. So an earlier one may not change its place.
 * A page that was suspended can open it last by an old admission, so one cell's reply never gets a shorter place.
 */
export function replaced(places, fleet, { key, openedOn }, ours) {
  const theirs = find(places, fleet, key);
  if (theirs?.openedOn > openedOn) return places;
  if (theirs && ours && hasMore(theirs, ours)) {
    ours = { ...ours, length: theirs.length, textHash: theirs.textHash, closed: ours.closed && theirs.closed };
  }
  const others = places.filter((place) => place.key !== key && place.key !== nameOf(fleet, key));
  return ours ? [...others, { ...ours, key: nameOf(fleet, key) }] : others;
}

/** What one fleet has lost says nothing of another's replies. */
export function without(places, fleet, isGone) {
  const isOurs = ({ key }) => !key.includes(":") || key.startsWith(`${fleet}:`);
  return places.filter((place) => !(isOurs(place) && isGone(place)));
}
