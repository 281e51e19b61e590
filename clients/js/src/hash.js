// The hash stand-in for a model, and a drafter for it. Browsers offer SHA-256 only on https pages and on localhost.

const VOCABULARY = 32000;

async function sha256(...parts) {
  return new DataView(await crypto.subtle.digest("SHA-256", Uint8Array.from(parts.flatMap((part) => [...part]))));
}

function littleEndian(value, size) {
  return Array.from({ length: size }, (_, index) => Number((BigInt(value) >> BigInt(8 * index)) & 255n));
}

const firstState = (modelSeed, { seed, prompt, prefix = [] }) =>
  sha256(littleEndian(modelSeed, 8), littleEndian(seed, 8), new TextEncoder().encode(prefix.join("") + prompt));
const nextState = (state, token) => sha256(new Uint8Array(state.buffer), littleEndian(token, 4));
const tokenOf = (state) => Number(state.getBigUint64(0, true) % BigInt(VOCABULARY));

/** The reply that a cell running the stand-in must give. */
export async function hashTarget(request, modelSeed = 1) {
  const tokens = [];
  let state = await firstState(modelSeed, request);
  while (tokens.length < request.maxTokens && tokens.at(-1) !== 0) {
    tokens.push(tokenOf(state));
    state = await nextState(state, tokens.at(-1));
  }
  return tokens;
}

/** Stands in for a small model: it takes time over each token, and is right for the share `agreement` of them. */
export class HashDrafter {
  tokenizer = 1;

  #options;
  // Like a model's cache: `states[n]` is the state after `n` final tokens, so a restart hashes only the new ones.
  #request = null;
  #states = [];

  constructor({ agreement = 0.8, tokensPerSecond = 60, modelSeed = 1 } = {}) {
    this.#options = { agreement, tokensPerSecond, modelSeed };
  }

  async *draft(request, tokens, signal) {
    const { agreement, tokensPerSecond, modelSeed } = this.#options;
    if (request !== this.#request) [this.#request, this.#states] = [request, [await firstState(modelSeed, request)]];
    const states = this.#states;
    for (const token of tokens.slice(states.length - 1)) states.push(await nextState(states.at(-1), token));

    for (let state = states[tokens.length]; !signal.aborted;) {
      await new Promise((wake) => setTimeout(wake, 1000 / tokensPerSecond));
      const right = state.getUint32(8) / 2 ** 32 < agreement;
      const token = (tokenOf(state) + (right ? 0 : 1)) % VOCABULARY;
      yield token;
      state = await nextState(state, token);
    }
  }
}
