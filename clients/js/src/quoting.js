// Asking without uploading text that the cell has: its named prefixes, and this phone's earlier turns and replies.
import { marksIn, Noticeboard } from "./noticeboard.js";

const SESSIONS_KEPT = 8;
const MOST_QUOTES = 8;
// A quote costs about this many bytes.
const LEAST_CHARS = 32;
const [NAMED, BLOCKS, SAID] = [0, 1, 2];

export const NO_PREFIXES = { version: 0, texts: {} };

const utf8 = (text) => new TextEncoder().encode(text);

export function crc32(bytes) {
  let crc = ~0;
  for (const byte of bytes) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return ~crc >>> 0;
}

export function commonLength(one, other) {
  let length = 0;
  while (length < one.length && one[length] === other[length]) length++;
  return length;
}

function longestRun(blocks, sessions) {
  const runs = sessions.flatMap(({ id, blocks: theirs }) =>
    theirs.map((_, first) => ({ id, first, count: commonLength(blocks, theirs.slice(first)) })),
  );
  const [run] = runs.sort((one, other) => other.count - one.count);
  return run && blocks.slice(0, run.count).join("").length >= LEAST_CHARS ? run : null;
}

/** The text, with the longest named text that it contains given by name, and then any others. */
function named(text, names) {
  const found = Object.entries(names).filter(([, prefix]) => prefix.length >= LEAST_CHARS && text.includes(prefix));
  const [[name, prefix] = []] = found.sort((one, other) => other[1].length - one[1].length);
  if (!name) return [text].filter(Boolean);
  const at = text.indexOf(prefix);
  const others = Object.fromEntries(found.slice(1, 2));
  return [...named(text.slice(0, at), others), [NAMED, name], ...named(text.slice(at + prefix.length), others)];
}

/** Owns the phone's belief about what the cell has. A wrong belief costs a round trip, and changes no text. */
export class Quoter {
  prefixes = NO_PREFIXES;
  noticeboard = new Noticeboard();

  #decode;
  #earlier = [];

  constructor(decode) {
    this.#decode = decode;
  }

  /** A turn takes the place of those that it continues, so that one conversation pushes out no other. */
  remember(id, request, tokens) {
    const blocks = [...request.prefix, request.prompt];
    const others = this.#earlier.filter((each) => commonLength(each.blocks, request.prefix) < each.blocks.length);
    this.#earlier = [{ id, blocks, tokens }, ...others].slice(0, SESSIONS_KEPT);
  }

  /** The message that asks. After one miss it quotes no session or notice, and after two it names no prefix. */
  ask({ prefix, prompt, maxTokens, decoding, ...rest }, misses) {
    const names = { ...(misses < 2 && this.prefixes.texts), ...(misses < 1 && this.noticeboard.names) };
    const passages = this.#passages([...prefix, prompt], names, prefix.length > 0 && !misses ? this.#earlier : []);
    const request = {
      ...rest,
      max_tokens: maxTokens,
      prompt: typeof passages.at(-1) === "string" ? passages.pop() : "",
    };
    if (decoding) Object.assign(request, { prefix: [], decoding: onTheWire(decoding) });
    if (passages.length === 0) return { type: "Ask", request };
    const marks = passages.some((passage) => passage?.[0] === BLOCKS) && marksIn([...prefix, prompt].join(""));
    return { type: "Compose", request, version: this.prefixes.version, passages, ...(marks && { marks }) };
  }

  #passages(blocks, names, earlier) {
    const passages = [];
    const replies = this.#decode ? earlier.map(({ id, tokens }) => ({ id, reply: this.#textOf(tokens) })) : [];
    for (let place = 0, quotes = 0; place < blocks.length;) {
      if (place > 0) passages.push(null);
      const sessions = quotes < MOST_QUOTES ? earlier : [];
      const run = longestRun(blocks.slice(place), sessions);
      // A name outlasts any session, so it is the better way to say one block.
      if (run && (run.count > 1 || !Object.values(names).includes(blocks[place]))) {
        passages.push([BLOCKS, run.id, run.first, run.count]);
        [place, quotes] = [place + run.count, quotes + 1];
        continue;
      }
      const [before, said, after] = this.#said(blocks[place++], quotes < MOST_QUOTES ? replies : []);
      passages.push(...named(before, names));
      if (!said) continue;
      passages.push(said, ...named(after, names));
      quotes++;
    }
    return passages;
  }

  /** `decode` is the app's code, and only saves bytes. */
  #textOf(tokens) {
    try {
      return String(this.#decode([...tokens]));
    } catch {
      return "";
    }
  }

  /** Apps trim and cut replies, so this looks for a reply's start and takes as much as matches. */
  #said(block, replies) {
    for (const { id, reply } of replies) {
      const trimmed = reply.trimStart();
      const at = trimmed.length < LEAST_CHARS ? -1 : block.indexOf(trimmed.slice(0, LEAST_CHARS));
      if (at < 0) continue;
      const said = trimmed.slice(0, commonLength(trimmed, block.slice(at))).replace(/\p{Surrogate}$/u, "");
      const [start, bytes] = [utf8(reply.slice(0, -trimmed.length)).length, utf8(said)];
      return [block.slice(0, at), [SAID, id, start, bytes.length, crc32(bytes)], block.slice(at + said.length)];
    }
    return [block];
  }
}

function onTheWire({ topP, topK, minTokens, ignoreEos, grammar, logitBias, ...penalties }) {
  const usual = { top_p: topP, top_k: topK, min_tokens: minTokens, ignore_eos: ignoreEos, grammar };
  if (!logitBias) return usual;
  return {
    ...usual,
    presence_penalty: penalties.presencePenalty,
    frequency_penalty: penalties.frequencyPenalty,
    repetition_penalty: penalties.repetitionPenalty,
    min_p: penalties.minP,
    logit_bias: Object.entries(logitBias).map(([token, bias]) => [Number(token), bias]),
  };
}
