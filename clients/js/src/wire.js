// Messages as objects with a `type` and the field names of docs/protocol.md, to bytes and back.
import { Decoder, Encoder } from "@msgpack/msgpack";

export const isCount = (value) => Number.isInteger(value) && value >= 0 && value < 2 ** 31;

const same = (value) => value;
const narrow = (value) => (typeof value === "bigint" && value <= Number.MAX_SAFE_INTEGER ? Number(value) : value);

// A kind of field knows how to `read` a decoded value, and how to `write` one for the encoder.
function checked(name, fits, write = same) {
  const read = (raw) => {
    const value = narrow(raw);
    if (!fits(value)) throw new TypeError(`expected ${name}`);
    return value;
  };
  return { read, write };
}

const count = checked("a count", isCount);
const countOrNil = checked("a count or nil", (value) => value === null || isCount(value));
const number = checked("a number", Number.isFinite);
const bool = checked("a bool", (value) => typeof value === "boolean");
const str = checked("a str", (value) => typeof value === "string");
const strOrNil = checked("a str or nil", (value) => value === null || typeof value === "string");
const bin = checked("a bin", (value) => value instanceof Uint8Array);
const array = checked("an array", Array.isArray);
// The encoder writes a Number of 2³² or more as a float, which servers refuse, and spends nine bytes on any BigInt.
const wide = checked(
  "an integer",
  (value) => typeof value === "bigint" || Number.isInteger(value),
  (value) => (value < 2 ** 32 ? Number(value) : BigInt(value)),
);

const listOf = (kind) => ({ read: (raw) => array.read(raw).map(kind.read), write: same });

/** Each group after the first is either all there, or left off with those that follow it. */
function record(...groups) {
  const forms = groups.map((_, last) => groups.slice(0, last + 1).flatMap(Object.entries));
  const longest = (fits) => forms.findLast(fits) ?? forms[0];
  return {
    read: (raw) => {
      const fields = longest((form) => form.length <= array.read(raw).length);
      return Object.fromEntries(fields.map(([name, kind], index) => [name, kind.read(raw[index])]));
    },
    write: (value) => {
      const fields = longest((form) => form.slice(forms[0].length).every(([name]) => name in value));
      return fields.map(([name, kind]) => kind.write(value[name]));
    },
  };
}

const decoding = record(
  { top_p: number, top_k: count, min_tokens: count, ignore_eos: bool, grammar: str },
  { presence_penalty: number, frequency_penalty: number, repetition_penalty: number, min_p: number, logit_bias: array },
);
const request = record(
  { prompt: str, seed: wide, max_tokens: count, temperature: number, stop: listOf(str) },
  { prefix: listOf(str), decoding },
);
const order = record(
  { send_at: count, step: count, send_max: count, draft_max: count },
  { least: number, ripe: number, top_up: number, power: number, scale: number },
);
const wording = record({ template: count, name: count });
const wordingOrNil = { read: (raw) => raw && wording.read(raw), write: (value) => value && wording.write(value) };
const tokens = listOf(count);
const texts = checked("a map of str", (value) => Object.values(value).every(str.read));
const files = checked("a map of files", (value) => Object.values(value).every(([hash]) => str.read(hash)));

const UPLINK = { share_bytes_s: count, overhead_bytes: count, packed_ms: count };
const VOUCH = { vouch: count };
// For fields that were left out, if a later one is there.
const BLANKS = { text_hash: 0, vouch: 0, wording: null, vouch_there: 0, trial: false, admitted: false };
const WORDING = { wording: wordingOrNil };
/** An `Ack` at this position is a `Wait`. */
const NOWHERE = 65535;

const MESSAGES = [
  [0, "Hello", { version: count, cell: count, credential: str, tokenizer: wide, prefixes: wide }, { relays: bool }],
  [1, "Ask", { ticket: count, request }, VOUCH, WORDING],
  [
    2,
    "Resume",
    { ticket: count, session: bin, position: count, waited_ms: count, from_cell: countOrNil },
    { text_hash: wide },
    VOUCH,
    WORDING,
    { vouch_there: count },
    { trial: bool },
    { admitted: bool },
    { room: count },
  ],
  [
    3,
    "Draft",
    { position: count, tokens, follows: bool, stamp: count, held_ms: count, pace_us: count, padding: bin },
    { shape: bin },
  ],
  [4, "Alive", { stamp: countOrNil, held_ms: count }, { lost: bool }],
  [5, "Leave", {}],
  [8, "Compose", { ticket: count, request, version: wide, passages: array }, VOUCH, WORDING, { marks: str }],
  [9, "Find", { version: count, station: str, credential: str }],
  [10, "Enquire", { serial: count }],
  [11, "Look", { text: bool }],
  [
    16,
    "Status",
    { epoch: count, serving: bool, servers: listOf(str), padding: count },
    UPLINK,
    { relayed: bool },
    { doubt: count },
    { notice: str },
    { prefixes: wide },
    { spares_ms: count },
    { fleet: count },
  ],
  [
    17,
    "Admit",
    { ticket: count, session: bin },
    { erasures: listOf(bin), cached: count, room: count },
    { mark: bin, engine: count },
  ],
  [18, "Ack", { ticket: count, position: count, tokens, finish: count, stamp: count, order }],
  [
    18,
    "Wait",
    { ticket: count, position: count, tokens, finish: count, stamp: count, order, reason: str },
    { term: listOf(count) },
  ],
  [19, "Refuse", { ticket: count, retry_ms: count, reason: str }, { id: bin }],
  [20, "Error", { ticket: count, code: str, message: str }, { wording, servers: listOf(str) }],
  [24, "Prefixes", { version: wide, texts }, { system_prompt: str, max_reply_tokens: count }],
  [
    25,
    "Found",
    { station: str, cell: count, servers: listOf(str), model: str, tokenizer: wide, context_tokens: count, files },
    { better: listOf(str) },
    WORDING,
  ],
  [26, "Kept", { serial: count, retention_s: count, erasures: listOf(bin) }],
  [27, "Posted", { version: str, text: strOrNil, tools: str }],
].map(([tag, type, ...kinds]) => ({ tag, type, ...record(...kinds) }));

const encoder = new Encoder({ useBigInt64: true });
const decoder = new Decoder({ useBigInt64: true });
// The library drops a byte order mark from the start of a long string, and a notice may have one.
const rawDecoder = new Decoder({ rawStrings: true });
const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

export function encode(message) {
  const { tag, write } = MESSAGES.find(({ type }) => type === message.type);
  const needsBlanks = ["wording", "marks", "vouch_there", "trial", "admitted", "room"].some((name) => name in message);
  return encoder.encode([tag, ...write(needsBlanks ? { ...BLANKS, ...message } : message)]);
}

const [FOLLOWS, SHAPED, TOKENS] = [1 << 14, 1 << 13, 1 << 16];

/** A draft in the fewest bytes, with no timing. Null if a number is too large for this form. */
export function pack({ position, tokens, follows, shape }) {
  if (position >= SHAPED || Math.max(...tokens) >= TOKENS) return null;
  const numbers = [(follows ? FOLLOWS : 0) | (shape ? SHAPED : 0) | position, ...tokens];
  return Uint8Array.from([...numbers.flatMap((number) => [number >> 8, number & 255]), ...(shape ?? [])]);
}

/** Throws unless the bytes hold a known message with every field, as servers send them. */
export function decode(bytes) {
  const [first, ...fields] = array.read(decoder.decode(bytes));
  const known = MESSAGES.find(({ tag, type }) => tag === narrow(first) && !(type === "Ack" && fields[1] === NOWHERE));
  if (!known) throw new TypeError(`no message has the tag ${first}`);
  if (known.type === "Posted" && fields[1]) fields[1] = utf8.decode(rawDecoder.decode(bytes)[2]);
  return { type: known.type, ...known.read(fields) };
}
