import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import * as msgpack from "@msgpack/msgpack";
import { escapeText, fingerprintOf, hashTarget, markersOf, samplingNoise } from "../src/index.js";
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
  const wide = msgpack.encode([19n, 1n, 2000n, "full", "extra"], { useBigInt64: true });
  assert.deepEqual(decode(wide), { type: "Refuse", ticket: 1, retry_ms: 2000, reason: "full" });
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

// Every other file holds scripts, so a new one is run without being named here.
for (const file of readdirSync(FOLDER).filter((name) => !["wire.json", "target.json", "model.json"].includes(name))) {
  for (const [name, steps] of Object.entries(read(file))) test(`${file}: ${name}`, (t) => new Script(t).run(...steps));
}
