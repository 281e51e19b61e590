// A small model, as `draftcell export-drafter` writes it, run by onnxruntime-web.
import { noiseAt } from "../model.js";
import { commonLength } from "../quoting.js";

const GUESSES = 4;
// When sampling, only these get noise. One of the others seldom wins.
const CANDIDATES = 128;
const PASS_TOKENS = 64;
const ROOM_STEP = 32;

/** The `count` ids with the highest logits, the best first. */
function likeliest(logits, count) {
  const best = [];
  for (let id = 0, least = -Infinity; id < logits.length; id++) {
    if (!(logits[id] > least)) continue;
    best.splice(best.findLastIndex((other) => logits[other] >= logits[id]) + 1, 0, id);
    if (best.length > count) least = logits[best.pop()];
  }
  return best;
}

export class OnnxModel {
  tokenizer;

  #Tensor;
  #session;
  #promptTokens;
  #contextTokens;
  /** The ids whose keys and values are in `#past`. */
  #held = [];
  /** By input, `#room` rows for each head. Every pass copies them all, so there is little spare room. */
  #past = {};
  #room = 0;
  #reply;

  static async load(file, { runtime, promptTokens }) {
    const { env, InferenceSession, Tensor } = await import(/* @vite-ignore */ /* webpackIgnore: true */ runtime);
    env.wasm.numThreads = 1; // more need a page that is isolated from other origins
    const model = new OnnxModel();
    model.#Tensor = Tensor;
    model.#session = await InferenceSession.create(new Uint8Array(file));
    model.#promptTokens = promptTokens;
    [model.tokenizer, model.#contextTokens] = (await model.#pass([0])).about.data;
    return model;
  }

  async prepare(prompt) {
    await this.#catchUp(prompt.slice(0, this.#contextTokens / 2));
  }

  /** It reads only the end of a long prompt, after whatever start it holds already. */
  begin(prompt, seed, temperature) {
    const known = commonLength(this.#held, prompt);
    const seen = [...prompt.slice(0, known), ...prompt.slice(known).slice(-this.#promptTokens)];
    this.#reply = { seen, seed, temperature };
  }

  async guess(reply) {
    const { seen, seed, temperature } = this.#reply;
    if (seen.length + reply.length > this.#contextTokens) return [];
    const logits = (await this.#catchUp([...seen, ...reply])).logits.data;
    const noise = temperature ? noiseAt(seed, reply.length) : () => 0;
    const scored = likeliest(logits, CANDIDATES).map((id) => [id, logits[id] + temperature * noise(id)]);
    scored.sort((one, other) => other[1] - one[1]);
    const weight = (score) => Math.exp(score - scored[0][1]);
    const total = scored.reduce((sum, [, score]) => sum + weight(score), 0);
    return scored.slice(0, GUESSES).map(([id, score]) => [id, weight(score) / total]);
  }

  /** Goes back to where the text differs from what is held, and reads the rest in as few passes as it can. */
  async #catchUp(ids) {
    this.#held.length = commonLength(this.#held, ids.slice(0, -1));
    let outputs;
    for (let at; (at = this.#held.length) < ids.length;) outputs = await this.#pass(ids.slice(at, at + PASS_TOKENS));
    return outputs;
  }

  async #pass(ids) {
    const held = this.#held.length;
    this.#fit(Math.ceil((held + ids.length) / ROOM_STEP) * ROOM_STEP);
    const outputs = await this.#session.run({
      ids: new this.#Tensor("int32", ids, [1, ids.length]),
      held: new this.#Tensor("int32", [held]),
      ...this.#past,
    });
    for (const [name, past] of Object.entries(this.#past)) copyRows(outputs[`new.${name}`], ids.length, past, held);
    this.#held.push(...ids);
    return outputs;
  }

  #fit(room) {
    if (room <= this.#room && this.#room <= room + ROOM_STEP) return;
    this.#room = room;
    for (const { name, shape } of this.#session.inputMetadata.filter(({ shape }) => shape.length === 4)) {
      const [, heads, , size] = shape;
      const past = new this.#Tensor(new Float32Array(heads * room * size), [1, heads, room, size]);
      if (this.#past[name]) copyRows(this.#past[name], this.#held.length, past, 0);
      this.#past[name] = past;
    }
  }
}

/** Each head's first `count` rows go to the rows from `at` on. */
function copyRows(from, count, to, at) {
  const [, heads, rows, size] = from.dims;
  for (let head = 0; head < heads; head++) {
    to.data.set(from.data.subarray(head * rows * size, (head * rows + count) * size), (head * to.dims[2] + at) * size);
  }
}
