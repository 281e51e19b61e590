import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, readFileSync, rmSync, statSync, utimesSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { Places } from "../src/places.js";
import { usualStorage } from "../src/storage.js";

const REQUEST = { prompt: "Next train to Harrow?", seed: 2n };

const token = (claims) => `e30.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.signature`;

/** Gives a function that lists its files. */
function ownFolder(t) {
  const state = (process.env.XDG_STATE_HOME = mkdtempSync(`${tmpdir()}/draftcell-`));
  t.after(() => rmSync(state, { recursive: true }));
  return () => readdirSync(`${state}/draftcell`).map((name) => `${state}/draftcell/${name}`);
}

/** One run of an app, which is shown a reply in cell 7. Gives the cell that it had remembered, if any. */
function run(credential, request = REQUEST) {
  const places = new Places(usualStorage());
  places.greetedWith(credential);
  const place = places.of(request, false);
  places.recall(place);
  const remembered = place.session && place.cell;
  places.store(Object.assign(place, { session: new Uint8Array(12), cell: 7, servedOn: Date.now(), length: 1 }));
  return remembered;
}

test("a later run remembers under a renewed token, and not for another rider or request", (t) => {
  ownFolder(t);
  assert.equal(run(token({ sub: "ada", exp: 1 })), null);
  assert.equal(run(token({ sub: "ada", exp: 2 })), 7);
  assert.equal(run(token({ sub: "bo", exp: 2 })), null);
  assert.equal(run(token({ sub: "ada", exp: 2 }), { ...REQUEST, seed: 3n }), null);
});

test("its file is private, and has no text or name", (t) => {
  const files = ownFolder(t);
  run("rider-17");
  const [file] = files();
  assert.equal(statSync(file).mode & 0o777, 0o600);
  assert.doesNotMatch(file + readFileSync(file, "utf8"), /Harrow|rider-17/);
});

test("a damaged file only costs the memory", (t) => {
  const files = ownFolder(t);
  run("ada");
  for (const damage of ["", "{}", "[null]", readFileSync(files()[0], "utf8").replace('"cell":7', '"cell":-1')]) {
    writeFileSync(files()[0], damage);
    assert.deepEqual([run("ada"), run("ada")], [null, 7]);
  }
});

test("the file of a rider who never came back is deleted", (t) => {
  const files = ownFolder(t);
  run("ada");
  const [old] = files();
  utimesSync(old, 0, 0);
  run("bo");
  assert.ok(files().length === 1 && files()[0] !== old);
});
