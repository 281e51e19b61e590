// Tests that need the stand-in's fleet of tests/js/test_package.py, whose URL is in FLEET.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { hashTarget } from "draftcell";
import { connect } from "draftcell/chat";

const url = process.env.FLEET;
const CHAT = { messages: [{ role: "user", content: "Zug 🚂?" }], seed: 2n ** 64n - 1n, maxTokens: 40 };
const TARGET = await hashTarget({ ...CHAT, prompt: "user: Zug 🚂?\nassistant:" });
let riders = 0;

async function rider(t, options) {
  const client = await connect({ url, token: `rider${++riders}`, ...options });
  t.after(() => client.close());
  return client;
}

async function begun(reply) {
  while (reply.tokens.length < 5) await once(reply, "change");
  return reply;
}

test("a saved reply has its text at once in another client, and goes on to the same end", async (t) => {
  const first = await rider(t, { token: "bo" });
  const cut = await begun(first.chat(CHAT));
  const [saved, shown] = [JSON.parse(JSON.stringify(cut.saved)), cut.text];
  first.close();
  const second = await rider(t, { token: "bo" });
  const reply = second.resume(saved);
  assert.equal(reply.text, shown);
  let text = "";
  for await (const piece of reply) text += piece;
  assert.deepEqual([text, reply.tokens, reply.finish, cut.finish], [reply.text, TARGET, "length", "cancelled"]);

  saved.tokens[2]++;
  await assert.rejects(second.resume(saved).whole(), { code: "contradiction" });
  assert.throws(() => second.resume(null), { code: "bad_request" });
});

test("each way of cancelling frees the phone for the next chat at once", async (t) => {
  const client = await rider(t);
  const left = client.chat({ ...CHAT, seed: 1 });
  for await (const _ of left) break;
  const cancelled = await begun(client.chat({ ...CHAT, seed: 2 }));
  cancelled.cancel();
  const stopper = new AbortController();
  const aborted = await begun(client.chat({ ...CHAT, seed: 3, signal: stopper.signal }));
  stopper.abort();
  await assert.rejects(client.chat({ ...CHAT, signal: stopper.signal }).whole(), { name: "AbortError" });
  await assert.rejects(aborted.whole(), { name: "AbortError" });
  assert.deepEqual([left.finish, cancelled.finish], ["cancelled", "cancelled"]);
});

test("a stop string ends the text before it", async (t) => {
  const client = await rider(t);
  const { content } = await client.chat(CHAT).whole();
  const reply = client.chat({ ...CHAT, stop: [content.slice(30, 42)] });
  assert.deepEqual([(await reply.whole()).content, reply.finish], [content.slice(0, 30), "stop"]);
});

test("a reply goes on at a station that is given by name", async (t) => {
  const client = await rider(t, { station: "harrow" });
  const reply = await begun(client.chat({ ...CHAT, maxTokens: 150 }));
  const before = client.primary;
  await assert.rejects(client.move("Atlantis"), { code: "denied" });
  await client.move("Pinner");
  await Promise.all([reply.whole(), client.prefixes()]);
  assert.deepEqual(reply.tokens, await hashTarget({ ...reply.saved.request, seed: CHAT.seed }));
  assert.deepEqual([client.station, [before, null].includes(client.primary)], ["Pinner", false]);
});

test("a published drafter that cannot load costs no reply", async (t) => {
  t.mock.method(console, "warn", () => {});
  const client = await rider(t, { drafter: "model" });
  assert.equal(await client.prepare(), false);
  const reply = client.chat(CHAT);
  await reply.whole();
  assert.deepEqual(reply.tokens, TARGET);
});

test("a download that breaks, or brings another file, is tried again", async (t) => {
  const { fetch } = globalThis;
  const { mock } = t.mock.method(globalThis, "fetch");
  mock.mockImplementationOnce(() => Promise.reject(new TypeError("no signal")), 0);
  mock.mockImplementationOnce((_, options) => fetch("data:,{}", options), 1);
  assert.equal(await (await rider(t)).prepare(), true);
  assert.equal(mock.callCount(), 4);
});

test("bad input is refused by name, and the client can still chat", async (t) => {
  const client = await rider(t);
  const tools = [{ name: "f" }];
  for (const [chat, message] of [
    [{ messages: [] }, /^chat.messages must/],
    [{ max_tokens: 5 }, /^chat.max_tokens is not/],
    [{ messages: [{ role: "user", content: null }] }, /^messages\[0\].content must/],
    [{ messages: [{ role: "user", content: "🚂"[0] }] }, /well-formed/],
    [{ messages: [{ role: "assistant", content: "", calls: [{ name: "f", arguments: {} }] }] }, /arguments must/],
    [{ tools: [{ type: "function" }] }, /^tools\[0\].type is not/],
    [{ tools: [...tools, ...tools] }, /name of their own/],
    [{ tools, toolChoice: { name: "g" } }, /^toolChoice asks/],
    [{ tools, stop: "x" }, /^stop must/],
    [{ schema: { properties: { id: { const: 2 ** 60 } } } }, /^schema: properties.id.const/],
  ]) {
    assert.throws(() => client.chat({ ...CHAT, ...chat }), { code: "bad_request", message });
  }
  await assert.rejects(client.chat({ ...CHAT, tools }).whole(), { code: "bad_request" }); // the stand-in has no grammars
  assert.ok((await client.chat({ ...CHAT, maxTokens: 1 }).whole()).content);
  for (const options of [{ url: "127.0.0.1:1" }, { token: "" }, { drafter: "gpt" }, { servers: [] }]) {
    await assert.rejects(rider(t, options), { code: "bad_request", message: new RegExp(`^${Object.keys(options)}`) });
  }
});

test("connect gives up on a silent server after its patience", async (t) => {
  const silent = createServer((socket) => socket.resume()).listen(0, "127.0.0.1");
  t.after(() => silent.close());
  await once(silent, "listening");
  await assert.rejects(rider(t, { url: `http://127.0.0.1:${silent.address().port}`, patienceMs: 300 }), {
    code: "unavailable",
    message: /did not answer/,
  });
});

async function savedAt(t, token, length) {
  const client = await rider(t, { token, station: "harrow" });
  const reply = client.chat(CHAT);
  while (reply.tokens.length < length) await once(reply, "change");
  const saved = JSON.parse(JSON.stringify(reply.saved));
  client.close();
  return saved;
}

for (const length of [5, CHAT.maxTokens]) {
  test(`a reply that was saved with ${length} tokens is fetched by another station, and is not asked again`, async (t) => {
    const saved = await savedAt(t, `cy${length}`, length);
    saved.request.prompt = "This would give other tokens.";
    const reply = (await rider(t, { token: `cy${length}`, station: "Pinner" })).resume(saved);
    await reply.whole();
    assert.deepEqual([reply.tokens, reply.finish], [TARGET, "length"]);
    assert.notEqual(reply.saved.cell, saved.cell);
  });
}

test("a saved reply that the cell does not have for this rider is an error", async (t) => {
  const saved = await savedAt(t, "di", 5);
  const client = await rider(t, { station: "harrow" });
  await assert.rejects(client.resume(saved).whole(), { code: "unknown_session" });
  assert.throws(() => client.resume({ ...saved, session: [1] }), { code: "bad_request" });
});

test("a saved reply keeps the date of its last token until the next", async (t) => {
  const saved = await savedAt(t, "dee", 5);
  assert.ok(Math.abs(Date.now() - saved.grewOn) < 60_000);
  const reply = (await rider(t, { token: "dee", station: "harrow" })).resume({ ...saved, grewOn: 1000 });
  assert.equal(reply.saved.grewOn, 1000);
  await reply.whole();
  assert.ok(reply.saved.grewOn >= saved.grewOn);
});

test("a reply that 0.5.0 saved, with no session, still goes on", async (t) => {
  const { session, cell, grewOn, ...saved } = await savedAt(t, "ed", 5);
  assert.deepEqual(Object.keys(saved), ["request", "reading", "structured", "tokens"]);
  const reply = (await rider(t, { token: "ed", station: "harrow" })).resume(saved);
  assert.deepEqual(reply.saved, saved);
  await reply.whole();
  assert.deepEqual([reply.tokens, reply.saved.session], [TARGET, session]);
});

test("a reply that 0.5.0 saved is not called whole if the cell's is shorter", async (t) => {
  const { session, cell, ...saved } = await savedAt(t, "flo", 5);
  const reply = (await rider(t, { token: "flo", station: "harrow" })).resume({ ...saved, tokens: [...TARGET, 7] });
  await assert.rejects(reply.whole(), { code: "contradiction" });
});
