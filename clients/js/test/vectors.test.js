import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import * as msgpack from "@msgpack/msgpack";
import { escapeText, fingerprintOf, hashTarget, markersOf, noiseAt, samplingNoise } from "../src/index.js";
import { NgramModel } from "../src/drafters/ngrams.js";
import { decode, encode } from "../src/wire.js";
import { fromJson, Script } from "./script.js";

const FOLDER = new URL("../../../tests/vectors/", import.meta.url);
const read = (name) => JSON.parse(readFileSync(new URL(name, FOLDER)));

for (const { message, hex } of read("wire.json")) {
  test(`wire.json: ${message.type} ${hex}`, () => {
    assert.deepEqual(decode(Uint8Array.from(Buffer.from(hex, "hex"))), fromJson(message));
    // JavaScript cannot tell 0.0 from 0, so a temperature of 0 goes as an integer. All else is equal to the byte.
    assert.equal(Buffer.from(encode(fromJson(message))).toString("hex"), hex.replace("cb0000000000000000", "00"));
  });
}

test("integers are read in any form and never written as floats, and extra fields are ignored", () => {
  const wide = msgpack.encode([26n, 1n, 2000n, [], "extra"], { useBigInt64: true });
  assert.deepEqual(decode(wide), { type: "Kept", serial: 1, retention_s: 2000, erasures: [] });
  const hello = encode({ type: "Hello", version: 1, cell: 0, credential: "a", tokenizer: 2 ** 48, prefixes: 0 });
  assert.equal(Buffer.from(hello).toString("hex"), "96000100a161cf000100000000000000");
});

for (const { model_seed, max_tokens, tokens, ...request } of read("target.json")) {
  test(`target.json: seed ${request.seed}`, async () => {
    assert.deepEqual(await hashTarget({ ...request, maxTokens: max_tokens }, model_seed), tokens);
  });
}

const model = read("model.json");

test("model.json: the fingerprint", async () => assert.equal(await fingerprintOf(model.tokenizer), model.fingerprint));

for (const { text, escaped } of model.escapes) {
  test(`model.json: escaping ${text}`, () => {
    assert.equal(escapeText(text, markersOf(model.tokenizer, model.template)), escaped);
  });
}

for (const { seed, position, noise } of model.noise) {
  test(`model.json: the noise of seed ${seed}`, () => {
    const ours = samplingNoise(BigInt(seed), position, noise.length);
    for (const [id, value] of noise.entries()) assert.ok(Math.abs(ours[id] - value) < 1e-12, `${ours}`);
  });
}

for (const { seed, position } of model.noise) {
  test(`the noise of one id is that in the whole list, for seed ${seed}`, () => {
    const [all, one] = [samplingNoise(BigInt(seed), position, 50_000), noiseAt(BigInt(seed), position)];
    for (const id of [0, 1, 2, 3, 255, 32_768, 49_999]) assert.equal(one(id), all[id]);
  });
}

const ngrams = read("ngrams.json");
const table = Uint8Array.from(Buffer.from(ngrams.table, "hex")).buffer;

for (const [number, { prompt, tokens, path, temperature, seed, guesses }] of ngrams.cases.entries()) {
  test(`ngrams.json: case ${number}`, () => {
    const drafter = new NgramModel(table);
    drafter.begin(prompt, BigInt(seed), temperature);
    const rounded = (pairs) => pairs.map(([id, confidence]) => [id, confidence.toFixed(9)]);
    assert.deepEqual(rounded(drafter.guess(Int32Array.from([...tokens, ...path]))), rounded(guesses));
    assert.equal(drafter.tokenizer, ngrams.tokenizer);
  });
}

test("a table that is cut short is refused", () => {
  for (const length of [0, 3, -1, -4]) assert.throws(() => new NgramModel(table.slice(0, length)), /not a whole table/);
});

// Every other file holds scripts, so a new one is run without being named here.
for (const file of readdirSync(FOLDER).filter(
  (name) => !["wire.json", "target.json", "model.json", "ngrams.json"].includes(name),
)) {
  for (const [name, steps] of Object.entries(read(file))) test(`${file}: ${name}`, (t) => new Script(t).run(...steps));
}
