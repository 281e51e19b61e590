// A server closes the link on a message that breaks a limit, and that looks like a fault. So the app's input is
// checked here first, or the phone would dial for ever.
import { PhoneError } from "./error.js";
import { isCount } from "./wire.js";

export const MOST_BLOCKS = 255;
export const MOST_PROMPT_BYTES = 131_072;
// Each token with a bias counts as this much of the prompt.
const BIAS_BYTES = 15;

// Half of a surrogate pair has no UTF-8 form.
export const isText = (value) => typeof value === "string" && !/\p{Surrogate}/u.test(value);
const isWide = (value) => (Number.isSafeInteger(value) || typeof value === "bigint") && value >= 0 && value < 2n ** 64n;
const isStop = (value) => isText(value) && value !== "" && [...value].length <= 64;
export const isAddress = (value) => /^wss?:\/\//.test(value) && URL.canParse(value);
const randomSeed = () => crypto.getRandomValues(new BigUint64Array(1))[0];

export function demand(holds, message) {
  if (!holds) throw new PhoneError("bad_request", message);
}

export function checkToken(token, name = "credential") {
  demand(isText(token) && token !== "", `${name} must be a phone token or a name, or a function that gives one`);
  demand([...token].length <= 8192, `${name} may have 8,192 characters at most`);
  return token;
}

export function checkIdentity(credential, tokenizer) {
  if (typeof credential !== "function") checkToken(credential);
  demand(isWide(tokenizer), "tokenizer must be a whole number");
}

export function checkStation(servers, cell) {
  const listed = Array.isArray(servers) && servers.length > 0 && servers.every(isAddress);
  demand(listed, "servers must be a list of ws:// or wss:// addresses");
  demand(isCount(cell), "cell must be a whole number");
}

export function checkStorage(storage) {
  const stores = typeof storage?.getItem === "function" && typeof storage?.setItem === "function";
  demand(storage === null || stores, "storage must be null, or have getItem and setItem as localStorage does");
}

export function checkStop(stop) {
  demand(
    Array.isArray(stop) && stop.length <= 8 && stop.every(isStop),
    "stop must be a list of up to 8 strings, each of 1 to 64 characters",
  );
}

/** The cell judges the values, and answers with an error. Only a wrong type or size would close the link. */
function checkDecoding({ topP = 1, topK = 0, minTokens = 0, ignoreEos = false, grammar = "", ...rest }, text) {
  const penalties = checkPenalties(rest);
  demand(Number.isFinite(topP), "topP must be a number");
  demand(isCount(topK) && isCount(minTokens), "topK and minTokens must be whole numbers");
  demand(typeof ignoreEos === "boolean", "ignoreEos must be true or false");
  demand(isText(grammar), "grammar must be well-formed text");
  const biasBytes = BIAS_BYTES * Object.keys(penalties.logitBias ?? {}).length;
  demand(
    new TextEncoder().encode(text + grammar).length + biasBytes <= MOST_PROMPT_BYTES,
    "prompt must be at most 131,072 bytes, with its grammar and biases",
  );
  return Object.freeze({ topP, topK, minTokens, ignoreEos, grammar, ...penalties });
}

/** All five, or none of them if none is in use. */
function checkPenalties({
  presencePenalty = 0,
  frequencyPenalty = 0,
  repetitionPenalty = 1,
  minP = 0,
  logitBias = {},
  ...rest
}) {
  const numbers = { presencePenalty, frequencyPenalty, repetitionPenalty, minP };
  const [unknown] = Object.keys(rest);
  const known = `topP, topK, minTokens, ignoreEos, grammar, ${Object.keys(numbers).join(", ")} and logitBias`;
  demand(!unknown, `${unknown} is not one of ${known}`);
  for (const [name, value] of Object.entries(numbers)) demand(Number.isFinite(value), `${name} must be a number`);
  const isPlain = Object.prototype.toString.call(logitBias) === "[object Object]";
  const isBias = ([token, bias]) => /^\d+$/.test(token) && isCount(Number(token)) && Number.isFinite(bias);
  demand(isPlain && Object.entries(logitBias).every(isBias), "logitBias must be an object from token ids to numbers");
  const inUse = [presencePenalty, frequencyPenalty, repetitionPenalty - 1, minP, Object.keys(logitBias).length];
  return inUse.some(Boolean) ? { ...numbers, logitBias: Object.freeze({ ...logitBias }) } : {};
}

/** The seeds of `n` replies to one request. As in vLLM, each follows the last. */
export function seedsOf({ seed, temperature }, n) {
  demand(isCount(n) && n >= 1 && n <= 128, "n must be from 1 to 128");
  demand(n === 1 || temperature > 0, "n must be 1 at a temperature of 0, where all replies would be alike");
  demand(seed === undefined || isWide(seed), "seed must be from 0 to 2^64 - 1, and a BigInt from 2^53 on");
  const first = BigInt(seed ?? randomSeed());
  return Array.from({ length: n }, (_, number) => BigInt.asUintN(64, first + BigInt(number)));
}

/** The app's request, with its defaults filled in. */
export function checkRequest({
  prompt,
  prefix = [],
  seed = randomSeed(),
  maxTokens = 256,
  temperature = 0,
  stop = [],
  decoding,
  ...rest
}) {
  const [unknown] = Object.keys(rest);
  demand(!unknown, `${unknown} is not one of prompt, prefix, seed, maxTokens, temperature, stop and decoding`);
  demand(isText(prompt), "prompt must be well-formed text");
  demand(
    Array.isArray(prefix) && prefix.length <= MOST_BLOCKS && prefix.every((block) => isText(block) && block !== ""),
    "prefix must be a list of up to 255 blocks of well-formed text, none of them empty",
  );
  const text = prefix.join("") + prompt;
  demand(
    new TextEncoder().encode(text).length <= MOST_PROMPT_BYTES,
    "prompt must be at most 131,072 bytes, with its prefix",
  );
  demand(isWide(seed), "seed must be from 0 to 2^64 - 1, and a BigInt from 2^53 on");
  demand(isCount(maxTokens) && maxTokens >= 1 && maxTokens <= 8192, "maxTokens must be from 1 to 8,192");
  demand(Number.isFinite(temperature) && temperature >= 0 && temperature <= 10, "temperature must be from 0 to 10");
  checkStop(stop);
  const request = { prompt, prefix: [...prefix], seed, maxTokens, temperature, stop: [...stop] };
  if (decoding) request.decoding = checkDecoding(decoding, text);
  // `text` is not enumerable, so that the request can be copied and asked again.
  return Object.freeze(Object.defineProperty(request, "text", { value: text }));
}
