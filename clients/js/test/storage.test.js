import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs, { mkdtempSync, readdirSync, readFileSync, rmSync, statSync, utimesSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { promisify } from "node:util";
import { digest } from "../src/digest.js";
import { Places } from "../src/places.js";
import { ItemStorage, usualStorage } from "../src/storage.js";

const REQUEST = { prompt: "Next train to Harrow?", seed: 2n };

const token = (claims) => `e30.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.signature`;

/** Gives a function that lists its files. */
function ownFolder(t) {
  const state = (process.env.XDG_STATE_HOME = mkdtempSync(`${tmpdir()}/draftcell-`));
  t.after(() => rmSync(state, { recursive: true }));
  return () => readdirSync(`${state}/draftcell`).map((name) => `${state}/draftcell/${name}`);
}

const SHOWN = { session: new Uint8Array(12), cell: 7, length: 1 };

function placesIn(storage, credential = "ada") {
  const places = new Places(storage);
  places.greetedWith(credential);
  return places;
}

async function recall(places, request = REQUEST) {
  const place = places.of(request, false);
  places.recall(place, await new Promise((done) => places.read(place, done)));
  return place;
}

async function open(places, request = REQUEST, fields = {}) {
  const place = await recall(places, request);
  places.open(Object.assign(place, SHOWN, { servedOn: Date.now() }, fields));
  return place;
}

/** One run of an app, which is shown a reply in cell 7. Gives the cell that it had remembered, if any. */
async function run(credential, request = REQUEST) {
  const storage = usualStorage();
  const places = placesIn(storage, credential);
  const { session, cell } = await recall(places, request);
  await open(places, request);
  await storage.written();
  return session && cell;
}

function mapItems(map = new Map()) {
  return { map, getItem: (name) => map.get(name) ?? null, setItem: (name, value) => map.set(name, value) };
}

const page = (items) => placesIn(new ItemStorage(items));

test("a later run remembers under a renewed token, and not for another rider or request", async (t) => {
  ownFolder(t);
  assert.equal(await run(token({ sub: "ada", exp: 1 })), null);
  assert.equal(await run(token({ sub: "ada", exp: 2 })), 7);
  assert.equal(await run(token({ sub: "bo", exp: 2 })), null);
  assert.equal(await run(token({ sub: "ada", exp: 2 }), { ...REQUEST, seed: 3n }), null);
});

test("its file is private, and has no text or name", async (t) => {
  const files = ownFolder(t);
  await run("rider-17");
  const [file] = files();
  assert.equal(statSync(file).mode & 0o777, 0o600);
  assert.doesNotMatch(file + readFileSync(file, "utf8"), /Harrow|rider-17/);
});

test("a damaged file only costs the memory", async (t) => {
  const files = ownFolder(t);
  await run("ada");
  for (const damage of ["", "{}", "[null]", readFileSync(files()[0], "utf8").replace('"cell":7', '"cell":-1')]) {
    writeFileSync(files()[0], damage);
    assert.deepEqual([await run("ada"), await run("ada")], [null, 7]);
  }
});

test("the file of a rider who never came back is deleted", async (t) => {
  const files = ownFolder(t);
  await run("ada");
  const [old] = files();
  utimesSync(old, 0, 0);
  await run("bo");
  assert.ok(files().length === 1 && files()[0] !== old);
});

test("a page learns at each ask what another has been shown since", async () => {
  const items = mapItems();
  const [one, other] = [page(items), page(items)];
  assert.equal((await recall(one)).session, null);
  await open(other, REQUEST, { cell: 1 });
  assert.equal((await recall(one)).cell, 1);
  await open(one, REQUEST, { cell: 2 });
  assert.equal((await recall(other)).cell, 2);
});

test("a page whose seat was taken does not close the reply that another is reading", async () => {
  const items = mapItems();
  const one = page(items);
  const place = await open(one);
  await open(page(items));
  one.store(Object.assign(place, { closed: true }));
  assert.equal((await recall(page(items))).closed, false);
});

test("a page that wakes to an old admission does not shorten the record", async () => {
  const items = mapItems();
  const woken = page(items);
  const place = await open(woken);
  await open(page(items), REQUEST, { length: 90 });
  woken.open(Object.assign(place, { length: 23, openedOn: Date.now() + 1000 }));
  assert.deepEqual([(await recall(page(items))).length, (await recall(woken)).length], [90, 90]);
});

test("an item of the last release opens, and may lack tokens that were shown", async () => {
  const key = digest(JSON.stringify({ ...REQUEST, seed: "2" }));
  const place = { key, session: Array(12).fill(0), cell: 3, servedOn: Date.now(), length: 2, textHash: 9, room: 0 };
  const item = JSON.stringify([{ ...place, erasures: [], guessMs: 1000 }]);
  const places = page(mapItems(new Map([[`draftcell-places-${digest("ada")}`, item]])));
  places.servedBy(7);
  const { cell, length, closed } = await recall(places);
  assert.deepEqual([cell, length, closed], [3, 2, false]);
});

test("after a write has failed, the storage is still read, and the next write makes up for it", async (t) => {
  t.mock.method(console, "warn", () => {});
  const [items, second] = [mapItems(), { ...REQUEST, seed: 3n }];
  await open(page(items));
  const full = t.mock.method(items, "setItem", () => assert.fail("full"));
  const later = page(items);
  await open(later, second);
  assert.equal((await recall(later)).cell, 7);
  full.mock.restore();
  await open(later);
  assert.equal((await recall(page(items), second)).cell, 7);
});

test("a place that another tab overwrote is stored again, unless the app has cleared its storage", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const items = mapItems();
  await open(page(items));
  items.setItem([...items.map.keys()][0], "[]");
  t.mock.timers.tick(500);
  assert.equal((await recall(page(items))).cell, 7);
  await open(page(items));
  items.map.clear();
  t.mock.timers.tick(500);
  assert.equal(items.map.size, 0);
});

test("a later phone waits for no write that has stalled", async (t) => {
  ownFolder(t);
  t.mock.method(fs, "renameSync", () => assert.fail("it would stop the event loop"));
  let thaw;
  const [thawed, { rename }] = [new Promise((wake) => (thaw = wake)), fs.promises];
  t.mock.method(fs.promises, "rename", (...paths) => thawed.then(() => rename(...paths)));
  await open(placesIn(usualStorage()));
  assert.equal((await recall(placesIn(usualStorage()))).cell, 7);
  thaw();
  await usualStorage().written();
});

test("processes that write at once lose no place, even if they exit at once", async (t) => {
  const files = ownFolder(t);
  const app = (name) => `
    const { usualStorage } = await import("${new URL("../src/storage.js", import.meta.url)}");
    const storage = usualStorage();
    const add = (key) => storage.update("item", (text) => JSON.stringify({ ...JSON.parse(text), [key]: 1 }));
    for (let number = 0; number < 50; number++) add("${name}" + number), await storage.written();
    add("${name}");
    process.exit();`;
  const start = (name) => promisify(execFile)(process.execPath, ["--input-type=module", "-e", app(name)]);
  await Promise.all(["a", "b", "c"].map(start));
  assert.equal(Object.keys(JSON.parse(readFileSync(files()[0], "utf8"))).length, 3 * 51);
});
