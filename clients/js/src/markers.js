// Keeps what a rider types apart from the spellings that give a prompt its structure.

/** This noncharacter makes the next character plain text. */
export const ESCAPE = "\ufdd0";
const ESCAPED = /\ufdd0./gs;

// It does whatever a tokenizer's normaliser may do before the search for markers. A needless escape changes no token.
const fold = (char) =>
  char
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\s▁]/gu, " ")
    .replace(/[\p{M}\p{Cc}\p{Cf}]/gu, "");

function placesOf(spelling, text) {
  const places = [];
  for (let at = -1; spelling && (at = text.indexOf(spelling, at + 1)) >= 0;) places.push(at);
  return places;
}

/** The folded text, and for each of its places the one that it came from. */
function folded(text) {
  let [searched, at] = ["", 0];
  const origins = [];
  for (const char of text) {
    searched += fold(char);
    while (origins.length < searched.length) origins.push(at);
    at += char.length;
  }
  return { searched, origins: [...origins, at] };
}

/** Each marker has a `spelling`. A `control` shows no text, and a `loose` one has other spellings too. */
export class Markers {
  #markers;
  /** With which markers begin. */
  #signs;

  constructor(markers) {
    this.#markers = markers.map((marker) => ({
      ...marker,
      sought: (marker.loose ? folded(marker.spelling).searched : marker.spelling).trim(),
    }));
    const firsts = markers.map(({ spelling }) => spelling.trim().normalize("NFKC")[0]);
    this.#signs = new Set(firsts);
  }

  /** The model may write markers that show, such as `<think>`, so its own turns keep those. */
  escape(text, byModel = false) {
    text = text.replaceAll(ESCAPE, ESCAPE + ESCAPE);
    const found = this.#find(text).filter(({ marker }) => marker.control || !byModel);
    const starts = [...new Set(found.map(({ start }) => start))];
    return [0, ...starts].map((start, index) => text.slice(start, starts[index])).join(ESCAPE);
  }

  /** With the markers that it kept, and no other sign with which a marker could begin. */
  defused(escaped) {
    const kept = new Uint8Array(escaped.length);
    for (const { start, end } of this.#find(escaped)) kept.fill(1, start, end);
    const isSign = (char) => this.#signs.has(char.normalize("NFKC")[0]);
    return escaped.replace(/[^\p{L}\p{N}_]/gu, (char, at) => (!kept[at] && isSign(char) ? "?" : char));
  }

  /** By spelling, how many there are. */
  count(prompt) {
    const counts = new Map();
    for (const { marker } of this.#find(prompt)) counts.set(marker.spelling, (counts.get(marker.spelling) ?? 0) + 1);
    return counts;
  }

  /** Each marker that is not escaped, in order. */
  #find(text) {
    const exact = { searched: text.replace(ESCAPED, ESCAPE + ESCAPE) };
    const loose = this.#markers.some((marker) => marker.loose) && folded(exact.searched);
    const found = this.#markers.flatMap((marker) => {
      const { searched, origins } = marker.loose ? loose : exact;
      const origin = (at) => origins?.[at] ?? at;
      const span = (at) => ({ marker, start: origin(at), end: origin(at + marker.sought.length) });
      return placesOf(marker.sought, searched).map(span);
    });
    return found.sort((one, other) => one.start - other.start);
  }
}
