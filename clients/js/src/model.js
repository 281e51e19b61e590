// What an app with a real model must do just as the cell does. `tokenizer` is the model's tokenizer.json, parsed.
import { Markers } from "./markers.js";

/** The spellings that give a prompt its structure. `template` is the chat template. */
export function markersOf(tokenizer, template = "") {
  const spelled = (content) => template.includes(content) && /[^\p{L}\p{N}]/u.test(content.trim());
  const isMarker = ({ content, special }) => special || /^(<.+>|\[.+\])$/.test(content.trim()) || spelled(content);
  return tokenizer.added_tokens.filter(isMarker).map(({ content }) => content);
}

/** A rider's text for a prompt, in which no marker counts as one. */
export function escapeText(text, markers) {
  return new Markers(markers.map((spelling) => ({ spelling, loose: true }))).escape(text);
}

/** For the phone's `tokenizer` option. */
export async function fingerprintOf({ model: { vocab }, added_tokens }) {
  const listed = Array.isArray(vocab) ? vocab.map(([spelling], id) => [spelling, id]) : Object.entries(vocab);
  const ids = new Map([...listed, ...added_tokens.map(({ content, id }) => [content, id])]);
  const hex = (number, digits) => number.toString(16).padStart(digits, "0");
  const order = (spelling) => [...spelling].map((char) => hex(char.codePointAt(0), 6)).join("");
  const ascii = (spelling) => JSON.stringify(spelling).replace(/[^ -~]/g, (unit) => `\\u${hex(unit.charCodeAt(0), 4)}`);
  const pairs = [...ids].map(([spelling, id]) => [order(spelling), `[${ascii(spelling)}, ${id}]`]);
  pairs.sort(([one], [other]) => (one < other ? -1 : 1));
  const json = `[${pairs.map(([, pair]) => pair).join(", ")}]`;
  const digest = new DataView(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(json)));
  return Number(digest.getBigUint64(0) >> 16n) + 2;
}

/** NumPy's SeedSequence, for up to four words of entropy: the four 64-bit numbers that seed its PCG64. */
function seedState(words) {
  const hasher = (key, factor) => (value) => {
    value = Math.imul(value ^ key, (key = Math.imul(key, factor)));
    return value ^ (value >>> 16);
  };
  const [mixIn, drawOut] = [hasher(0x43b0d7e5, 0x931e8875), hasher(0x8b51f9dd, 0x58f38ded)];
  const pool = [0, 1, 2, 3].map((index) => mixIn(words[index] ?? 0));
  for (const from of pool.keys()) {
    for (const to of [...pool.keys()].filter((to) => to !== from)) {
      const mixed = Math.imul(0xca01f9dd, pool[to]) - Math.imul(0x4973f715, mixIn(pool[from]));
      pool[to] = mixed ^ (mixed >>> 16);
    }
  }
  const draw = (index) => BigInt(drawOut(pool[index % 4]) >>> 0);
  return [0, 2, 4, 6].map((index) => draw(index) | (draw(index + 1) << 32n));
}

const MULTIPLIER = 0x2360ed051fc65da44385df649fccf645n;
const wrap = (value) => BigInt.asUintN(128, value);

/** PCG64 at a position of a reply: its state for token id 0, and what each step to the next id adds. */
function generator(seed, position) {
  const [a, b, c, d] = seedState([position, Number(BigInt(seed) & 0xffffffffn), Number(BigInt(seed) >> 32n)]);
  const increment = (c << 65n) | (d << 1n) | 1n;
  const step = (state) => wrap(state * MULTIPLIER + increment);
  return { first: step(step(increment + ((a << 64n) | b))), increment, step };
}

function gumbel(state) {
  const [bits, turn] = [BigInt.asUintN(64, (state >> 64n) ^ state), state >> 122n];
  const drawn = BigInt.asUintN(64, (bits >> turn) | (bits << (64n - turn)));
  return -Math.log(-Math.log((Number(drawn >> 12n) + 0.5) / 2 ** 52));
}

/** For each token id below `count`, what the cell adds to its logit at that position, once times the temperature. */
export function samplingNoise(seed, position, count) {
  let { first: state, step } = generator(seed, position);
  return Float64Array.from({ length: count }, (_, id) => gumbel(id > 0 ? (state = step(state)) : state));
}

/** The same noise as a function of the id. It jumps there by doubling its stride, so a few ids cost little. */
export function noiseAt(seed, position) {
  const { first, increment } = generator(seed, position);
  return (id) => {
    let [state, times, plus] = [first, MULTIPLIER, increment];
    for (let left = id; left > 0; left >>>= 1) {
      if (left & 1) state = wrap(state * times + plus);
      [times, plus] = [wrap(times * times), wrap(times * plus + plus)];
    }
    return gumbel(state);
  };
}
