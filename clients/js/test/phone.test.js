// What the shared vectors leave out: the protocol's other rules, the app's input, and drafters that misbehave.
import assert from "node:assert/strict";
import { test } from "node:test";
import { HashDrafter, hashTarget, Phone } from "../src/index.js";
import { Quoter } from "../src/quoting.js";
import { decode, encode } from "../src/wire.js";
import { Script, settle } from "./script.js";

const [A, B] = ["ws://a", "ws://b"];
const ASK = { do: "ask", request: { prompt: "Hi", seed: 2, max_tokens: 100 } };

const receive = (url, type, fields) => ({ do: "receive", url, message: { type, ...fields } });
const status = (url, fields) =>
  receive(url, "Status", { epoch: 1, serving: true, servers: [A], padding: 0, ...fields });
const admit = (url) => receive(url, "Admit", { ticket: 1, session: "00".repeat(12) });
function ack(url, position, tokens, length = 0) {
  const order = { send_at: length, step: 0, send_max: length, draft_max: length };
  return receive(url, "Ack", { ticket: 1, position, tokens, finish: 0, stamp: 7, order });
}
const close = (url, reason = "") => ({ do: "close", url, reason });
const wait = (ms) => ({ do: "wait", ms });
const dials = (url, within_ms = 0) => ({ check: "dials", url, within_ms });
const sent = (...messages) => ({ check: "sent", messages });
const outcome = (is) => ({ check: "outcome", is });

const asked = (fields) => [ASK, dials(A), status(A, fields), sent({ type: "Ask" })];
const admitted = (fields) => [...asked(fields), admit(A)];
const dialsSpare = [...admitted({ servers: [A, B] }), ack(A, 0, [10]), dials(B, 1100)];
const withSpare = [...dialsSpare, status(B, { serving: false, servers: [A, B] })];

test("an admitted phone is heard from every 3 s", async (t) => {
  const script = new Script(t);
  await script.run(...admitted(), wait(10_000), sent());
  const times = [0, ...script.alives, script.now];
  assert.ok(
    times.slice(1).every((time, index) => time - times[index] <= 3000),
    `${times}`,
  );
});

test("a reply has its id once it is refused or admitted", async (t) => {
  const script = new Script(t);
  await script.run(...asked());
  assert.equal(script.reply.id, null);
  await script.run(receive(A, "Refuse", { ticket: 1, retry_ms: 100, reason: "full", id: new Uint8Array(12).fill(10) }));
  assert.equal(script.reply.id, "0a".repeat(12));
  await script.run(admit(A));
  assert.equal(script.reply.id, "00".repeat(12));
});

test("time spent suspended does not kill a link", async (t) => {
  const script = new Script(t);
  await script.run(...admitted(), { do: "mute", url: A });
  script.now += 60_000;
  await script.run({ check: "no dial", within_ms: 1000 }, dials(B, 1000));
});

test("a spare's Refuse, Error and order are not obeyed, but its tokens count", (t) =>
  new Script(t).run(
    ...withSpare,
    receive(B, "Refuse", { ticket: 1, retry_ms: 10, reason: "full" }),
    receive(B, "Error", { ticket: 1, code: "replaced", message: "" }),
    ack(B, 1, [11], 4),
    wait(100),
    sent(),
    outcome("running"),
    { check: "drafter stopped" },
    { check: "tokens", final: [10, 11] },
  ));

test("a denial on a spare does not end the reply", (t) =>
  new Script(t).run(
    ...dialsSpare,
    { do: "close", url: B, reason: "denied: no" },
    { check: "no dial", within_ms: 5000 },
    outcome("running"),
  ));

for (const padding of [0, 3]) {
  test(`a switch closes the old link only with padding, here ${padding}`, async (t) => {
    const script = new Script(t);
    await script.run(...withSpare, status(B, { epoch: 2, padding }), sent({ url: B, type: "Resume" }));
    assert.equal(script.sockets.get(A).closed === true, padding > 0);
  });
}

test("a standby that is cut off does not keep the phone from the others", (t) =>
  new Script(t).run(
    ASK,
    dials(A),
    status(A, { serving: false }),
    { check: "no dial", within_ms: 1400 },
    dials(B, 200),
  ));

for (const [name, data] of Object.entries({ text: "hello", "a wrong field": Uint8Array.of(0x93, 17, 1, 5).buffer })) {
  test(`a server that sends ${name} is left for another`, async (t) => {
    const script = new Script(t);
    await script.run(...admitted());
    script.sockets.get(A).onmessage({ data });
    await script.run(dials(B), outcome("running"));
  });
}

test("leaving the loop frees the seat, and an idle phone does not dial", async (t) => {
  const script = new Script(t);
  await script.run(...admitted(), ack(A, 0, [10]));
  for await (const token of script.reply) if (token === 10) break;
  await script.run(
    sent({ type: "Leave" }),
    { do: "close", url: A, reason: "" },
    { check: "no dial", within_ms: 5000 },
    outcome("cancelled"),
  );
});

test("a close's reason is shown until there is a primary", async (t) => {
  const script = new Script(t);
  await script.run(ASK, dials(A), { do: "close", url: A, reason: "not this cell" }, dials(B));
  assert.equal(script.phone.trouble, "not this cell");
  await script.run(status(B), { do: "close", url: B, reason: "" });
  assert.equal(script.phone.trouble, null);
});

test("a stale reason is not given for a cell that answers and does not serve", async (t) => {
  const script = new Script(t);
  await script.run(...withSpare, status(A, { serving: false }), close(B, "too many links"));
  assert.equal(script.phone.trouble, "servers answer, but none is serving");
});

for (const order of [
  [A, B],
  [B, A],
]) {
  test(`with no timers, closing ${order.join(" and ")} starts a redial`, async (t) => {
    const script = new Script(t);
    await script.run(...withSpare, wait(5000));
    script.timersStopped = true;
    await script.run(close(order[0]), close(order[1]), dials(order[0]));
    await script.run(status(order[0], { epoch: 2 }), sent({ type: "Resume" }));
  });
}

test("a hidden tab, whose repeated timers all but stop, keeps dialling a cell that is down", async (t) => {
  const script = new Script(t);
  // As in Chromium: a timer runs once a second at most, and once a minute after its fifth run.
  const every = setInterval;
  const slowed = (tick) => {
    let runs = 0;
    return every(() => (++runs <= 5 || runs % 60 === 0) && tick(), 1000);
  };
  globalThis.setInterval = slowed;
  await script.run(...admitted(), wait(6000), close(A));
  let lastAt = script.now;
  while (script.now < 20_000) {
    const url = script.dialled.shift()?.url;
    if (url) lastAt = script.now;
    assert.ok(script.now - lastAt <= 2000);
    await script.run(url ? close(url) : wait(100));
  }
  globalThis.setInterval = every;
});

test("servers that answer and then close are not dialled in a tight loop", async (t) => {
  const script = new Script(t);
  await script.run(ASK);
  let dialled = 0;
  for (let url; (url = script.dialled.shift()?.url) && dialled < 100; dialled++) {
    await script.run(status(url, { serving: false, servers: [A, B] }), close(url));
  }
  assert.ok(dialled <= 4, `${dialled}`);
});

test("no Draft has more than 64 tokens", (t) => {
  const tokens = Array.from({ length: 70 }, (_, index) => index + 1);
  return new Script(t).run(
    ...admitted(),
    ack(A, 0, [], 70),
    { do: "draft", tokens },
    sent({ tokens: tokens.slice(0, 64) }),
  );
});

test("the winner of a new epoch is dialled at once, though it fell silent before", (t) =>
  new Script(t).run(
    ...withSpare,
    { do: "mute", url: A },
    wait(2600),
    status(B, { epoch: 2, serving: false, servers: [A, B] }),
    dials(A),
  ));

test("the winner of a new epoch is dialled as soon as its old link is found silent", (t) =>
  new Script(t).run(
    ...withSpare,
    { do: "mute", url: B },
    wait(1000),
    status(A, { epoch: 2, serving: false, servers: [B, A] }),
    dials(B, 1600),
  ));

test("a dial that a power cut left hanging is repeated once its server leads", (t) =>
  new Script(t).run(
    ...dialsSpare,
    wait(500),
    status(A, { epoch: 2, serving: false, servers: [B, A] }),
    dials("ws://c", 2100),
    { check: "no dial", within_ms: 900 },
    dials(B, 200),
  ));

test("a hanging dial is repeated too if its server leads an epoch that was used before", (t) =>
  new Script(t).run(
    ...admitted({ servers: [A, B] }),
    status(A, { epoch: 2, serving: false, servers: [A, B] }),
    close(A),
    dials(B),
    close(B),
    dials("ws://c"),
    close("ws://c"),
    dials(A, 1000),
    dials(B, 3000),
    status(B, { epoch: 2, serving: false, servers: [A, B] }),
    dials(A, 2000),
  ));

test("when the last link falls silent, the others' waits are forgotten", (t) =>
  new Script(t).run(
    ...withSpare,
    { do: "mute", url: B },
    wait(1000),
    status(A, { servers: [A, B] }),
    { do: "mute", url: A },
    wait(1500),
    dials(A),
    { check: "no dial", within_ms: 900 },
    dials(B, 200),
  ));

test("while every dial fails, the others are dialled only straight after the first", async (t) => {
  const script = new Script(t);
  const failures = [];
  await script.run(ASK);
  while (script.now < 6000) {
    const url = script.dialled.shift()?.url;
    if (url) failures.push({ url, at: script.now });
    await script.run(url ? { do: "close", url, reason: "" } : wait(10));
  }
  const guesses = failures.filter(({ url }) => url !== A);
  assert.ok(guesses.length >= 6 && guesses.length <= 14, `${guesses.length}`);
  for (const { at } of guesses)
    assert.ok(failures.some((first) => first.url === A && at >= first.at && at - first.at <= 200));
});

test("a drafter that wins nothing rests, until the turns slow down", async (t) => {
  const script = new Script(t);
  let position = 0;
  const turns = (count, ms) => Array.from({ length: count }, () => [wait(ms), ack(A, position++, [10], 4)]).flat();
  await script.run(...admitted(), ...turns(20, 20), { do: "draft", tokens: [11] }, ...turns(20, 20));
  await script.run({ check: "drafter stopped" }, ...turns(2, 200), { do: "draft", tokens: [11] });
});

for (const [turnMs, waitMs] of [
  [20, 100],
  [6000, 10_050],
]) {
  test(`after turns of ${turnMs} ms, a resting drafter wakes with no ack within ${waitMs} ms`, async (t) => {
    const script = new Script(t);
    const turn = (position) => [wait(position < 26 ? 1 : turnMs), ack(A, position, [10], 4)];
    await script.run(...admitted(), ...Array.from({ length: 33 }, (_, position) => turn(position)).flat());
    await script.run({ check: "drafter stopped" }, wait(waitMs), { do: "draft", tokens: [11] });
  });
}

test("a drafter that wins a token in every fifth turn does not rest", async (t) => {
  const script = new Script(t);
  await script.run(...admitted(), ack(A, 0, [], 1));
  for (let turn = 0; turn < 70; turn++) {
    await script.run({ do: "draft", tokens: [11] }, ack(A, script.reply.tokens.length, turn % 5 ? [10] : [11, 10], 1));
  }
});

test("a cheap drafter never rests", async (t) => {
  const script = new Script(t);
  script.drafter.cheap = true;
  const turns = Array.from({ length: 40 }, (_, position) => [wait(20), ack(A, position, [10], 4)]).flat();
  await script.run(...admitted(), ...turns, { do: "draft", tokens: [11] });
});

test("a phone with no drafter gets its tokens", (t) =>
  new Script(t, null).run(...admitted(), ack(A, 0, [10], 4), sent(), { check: "tokens", final: [10] }));

test("a slow drafter's stale token is dropped, and its runs never overlap", async (t) => {
  const log = [];
  let release;
  async function* draft(request, tokens) {
    log.push(`start after ${tokens}`);
    try {
      yield await new Promise((resolve) => (release = resolve));
    } finally {
      log.push("end");
    }
  }
  const script = new Script(t, { draft });
  await script.run(...admitted(), ack(A, 0, [10], 1), ack(A, 1, [11], 1));
  assert.deepEqual(log, ["start after 10"]);
  release(99);
  await settle();
  assert.deepEqual(log, ["start after 10", "end", "start after 10,11"]);
  await script.run(sent(), { check: "tokens", final: [10, 11], draft: [] });
});

const BROKEN_DRAFTERS = {
  throws: { draft: () => assert.fail("out of memory") },
  "gives no token id": { draft: () => [1.5].values() },
  "rejects with nothing": { guess: () => Promise.reject() },
  "gives no list": { guess: () => null },
};
const IDLE_DRAFTERS = {
  "has no token": { draft: () => [].values() },
  "never answers": { guess: () => new Promise(() => {}) },
};
for (const [name, drafter] of Object.entries({ ...BROKEN_DRAFTERS, ...IDLE_DRAFTERS })) {
  test(`a reply goes on with a drafter that ${name}`, async (t) => {
    const warn = t.mock.method(console, "warn", () => {});
    const script = new Script(t, drafter);
    await script.run(...admitted(), ack(A, 0, [10], 1), ack(A, 1, [11], 1), sent(), outcome("running"));
    await script.run({ check: "tokens", final: [10, 11], draft: [] });
    assert.equal(script.reply.drafterError !== null, name in BROKEN_DRAFTERS);
    assert.equal(warn.mock.callCount(), Number(name in BROKEN_DRAFTERS));
  });
}

test("the cell is not kept waiting by an empty guess, which is not shown, and later wins are counted", async (t) => {
  const script = new Script(t, { guess: (_, tokens, path) => (tokens.length === 2 && !path.length ? [[12, 1]] : []) });
  await script.run(...admitted(), ack(A, 0, [10], 2), sent({ tokens: [0, 0] }));
  await script.run({ check: "tokens", final: [10], draft: [] }, ack(A, 1, [11], 2), sent({ tokens: [12, 0] }));
  await script.run(ack(A, 2, [12, 13, 14]), outcome("running"));
  assert.deepEqual([script.reply.accepted, script.reply.drafterError], [1, null]);
});

test("a drafter that failed is tried again in the next reply", async (t) => {
  t.mock.method(console, "warn", () => {});
  let calls = 0;
  const script = new Script(t, { guess: () => (calls++ ? [[11, 1]] : assert.fail("out of memory")) });
  const second = (step) => ({ ...step, message: { ...step.message, ticket: 2 } });
  const next = { ...ASK, request: { ...ASK.request, seed: 3 } };
  await script.run(...admitted(), ack(A, 0, [10], 1), { do: "cancel" }, next, sent({ type: "Leave" }, { type: "Ask" }));
  await script.run(second(admit(A)), second(ack(A, 0, [10], 1)), sent({ tokens: [11] }));
});

test("input beyond a limit is refused by name, before any dial", async (t) => {
  const { phone, dialled } = new Script(t);
  const bad = {
    prompt: [undefined, "é".repeat(65537), "🚂".slice(0, 1)],
    prefix: ["x", [""], [5], Array(256).fill("x")],
    seed: [-1, 0.5, 2 ** 53, 2n ** 64n, "2"],
    maxTokens: [0, 8193, 1.5],
    max_tokens: [5],
    temperature: [-1, 10.5, NaN],
    stop: ["x", [""], ["x".repeat(65)], Array(9).fill("x")],
  };
  for (const [name, values] of Object.entries(bad)) {
    const refusal = { code: "bad_request", message: new RegExp(`^${name} `) };
    for (const value of values) assert.throws(() => phone.ask({ prompt: "Hi", [name]: value }), refusal);
  }
  assert.throws(() => new Phone({ servers: ["localhost:7400"], credential: "ada" }), /servers must/);
  assert.deepEqual(dialled, []);

  phone.ask({ prompt: "é".repeat(8192), seed: 2n ** 64n - 1n, maxTokens: 8192, stop: ["🚂".repeat(64)] });
  assert.throws(() => phone.ask({ prompt: "Hi" }), { code: "busy" });
});

test("the hash drafter continues the target from any point", async () => {
  const request = { prompt: "Hi", seed: 2, maxTokens: 8 };
  const target = await hashTarget(request);
  const drafter = new HashDrafter({ agreement: 1, tokensPerSecond: 1000 });
  for (const start of [0, 3, 5]) {
    const guesses = drafter.draft(request, target.slice(0, start), new AbortController().signal);
    assert.deepEqual([(await guesses.next()).value, (await guesses.next()).value], target.slice(start, start + 2));
  }
});

test("a reply that has begun waits for a renewed token", async (t) => {
  let token = "old";
  const script = new Script(t, undefined, async () => token);
  await script.run(ASK, status(A), admit(A), ack(A, 0, [10]), { do: "close", url: A, reason: "" }, wait(600));
  const denied = script.dialled.at(-1);
  assert.equal(denied.hello.credential, "old");
  token = "new";
  await script.run({ do: "close", url: denied.url, reason: "denied: the token has expired" }, wait(1000));
  const { url, hello } = script.dialled.at(-1);
  assert.equal(hello.credential, "new");
  await script.run(
    status(url),
    admit(url),
    ack(url, 1, [11]),
    { check: "tokens", final: [10, 11] },
    outcome("running"),
  );
});

test("a token that cannot be fetched fails a reply that has not begun", (t) =>
  new Script(t, undefined, () => Promise.reject(new Error("offline"))).run(ASK, outcome("denied")));

for (const winner of [0, 1]) {
  test(`a token function that hangs is called again, and only call ${winner}, which answers first, counts`, async (t) => {
    let token = () => "ada";
    const calls = [];
    const script = new Script(t, undefined, () => token());
    await script.run(ASK, status(A), admit(A), ack(A, 0, [10]));
    token = () => new Promise((resolve, reject) => calls.push({ resolve, reject }));
    script.phone.move({ servers: [B], cell: 1 });
    await script.run(wait(4000));
    assert.equal(calls.length, 4);
    for (const answer of [
      () => calls[2].reject(new Error("too many calls")),
      () => calls[winner].resolve("new"),
      () => calls[1 - winner].reject(new Error("timed out")),
      () => calls[3].resolve("newer"),
    ]) {
      answer();
      await settle();
    }
    await script.run(
      wait(3000),
      status(B),
      sent({ type: "Ask" }, { type: "Leave" }, { url: B, type: "Resume" }),
      outcome("running"),
    );
    assert.equal(script.sockets.get(B).hello.credential, "new");
    assert.equal(calls.length, 4);
  });
}

test("a token for a link that is gone goes to every link that waits", async (t) => {
  let token = () => "ada";
  const calls = [];
  const script = new Script(t, undefined, () => token());
  await script.run(ASK, status(A), admit(A), ack(A, 0, [10]));
  token = () => new Promise((resolve) => calls.push(resolve));
  script.phone.move({ servers: [A], cell: 1 });
  script.phone.move({ servers: [A, B], cell: 2 });
  await script.run({ do: "close", url: A, reason: "" }, wait(6000));
  for (const [index, resolve] of calls.entries()) resolve(index === 0 ? "first" : "later");
  await settle();
  for (const url of [A, B]) {
    const { cell, credential } = script.sockets.get(url).hello;
    assert.deepEqual([cell, credential], [2, "first"]);
  }
  await script.run(status(B), sent({ type: "Ask" }, { type: "Leave" }, { url: B, type: "Resume" }));
});

test("a phone can ask again after an ask that threw", async (t) => {
  const script = new Script(t);
  await script.run(...admitted(), { do: "cancel" }, sent({ type: "Leave" }));
  const socket = script.sockets.get(A);
  socket.send = () => assert.fail("broken");
  assert.throws(() => script.phone.ask({ prompt: "Hi" }), /broken/);
  delete socket.send;
  await script.run(wait(5000), sent(), ASK, sent({ type: "Ask" }));
});

test("a denial during a failover does not end a reply that has a spare", (t) =>
  new Script(t).run(
    ...withSpare,
    { do: "close", url: A, reason: "denied: the token has expired" },
    outcome("running"),
    status(B, { epoch: 2 }),
    sent({ url: B, type: "Resume" }),
  ));

test("rules on decoding go with the request, and a mistyped one is refused at once", async (t) => {
  const script = new Script(t);
  assert.throws(() => script.phone.ask({ prompt: "Hi", decoding: { top_k: 3 } }), /top_k is not one of/);
  await script.run({ do: "ask", request: { ...ASK.request, decoding: { topK: 3, grammar: "g" } } }, status(A));
  assert.deepEqual(script.sent[0].request.decoding, {
    top_p: 1,
    top_k: 3,
    min_tokens: 0,
    ignore_eos: false,
    grammar: "g",
  });
});

test("penalties and biases go with the request, and a mistyped one is refused at once", async (t) => {
  const script = new Script(t);
  for (const decoding of [{ minP: "0.1" }, { logitBias: { train: 1 } }, { logitBias: new Map([[7, 1]]) }])
    assert.throws(() => script.phone.ask({ prompt: "Hi", decoding }), /must be/);
  const decoding = { presencePenalty: 1, frequencyPenalty: 0.5, repetitionPenalty: 2, minP: 0.1, logitBias: { 7: -9 } };
  await script.run({ do: "ask", request: { ...ASK.request, decoding } }, status(A));
  assert.deepEqual(Object.values(script.sent[0].request.decoding).slice(5), [1, 0.5, 2, 0.1, [[7, -9]]]);
});

test("an error with no close, as Node gives for a refused connection, ends the link", async (t) => {
  const script = new Script(t);
  await script.run(ASK, dials(A));
  script.sockets.get(A).onerror({});
  await new Promise((resolve) => setTimeout(resolve, 5));
  await script.run(dials(B));
});

test("a server that denies the phone is passed over, and is believed after 30 s alone", async (t) => {
  const script = new Script(t);
  await script.run(ASK, close(A, "denied: the token has expired"), status(B), sent({ url: B, type: "Ask" }), close(B));
  const began = script.now;
  while (script.reply.finish === null && script.now < began + 33_000) {
    for (const socket of script.dialled.splice(0)) socket.onclose?.({ reason: socket.url === A ? "denied: no" : "" });
    await script.run(wait(100), ...(script.now < began + 29_000 ? [outcome("running")] : []));
  }
  await script.run(outcome("denied"));
});

test("a decode that throws costs only the quotation", () => {
  const quoter = new Quoter(() => assert.fail("the tokenizer has not loaded"));
  quoter.remember(new Uint8Array(12), { prefix: [], prompt: "Hi" }, [10]);
  assert.equal(quoter.ask({ prefix: ["Hello"], prompt: "And then?" }, 0).request.prompt, "And then?");
});

test("an ask decodes each earlier reply once, however many blocks it has", () => {
  const decoded = [];
  const quoter = new Quoter(([token]) => decoded.push(token) && `${token}`.repeat(40));
  for (const token of [1, 2]) quoter.remember(Uint8Array.of(token), { prefix: [], prompt: "Hi" }, [token]);
  const { passages } = quoter.ask({ prefix: ["one", "two", "1".repeat(40)], prompt: "And then?" }, 0);
  assert.deepEqual(passages.find(Array.isArray).slice(1, 4), [Uint8Array.of(1), 0, 40]);
  assert.deepEqual(decoded, [2, 1]);
});

const SAVED = { prompt: "Hi", seed: 2, maxTokens: 100 };
const inDoubt = (epoch) =>
  status(A, { epoch, share_bytes_s: 0, overhead_bytes: 0, packed_ms: 0, relayed: false, doubt: 70 + epoch });

test("a saved reply is resumed at its position, and vouched for only after an ack", (t) => {
  const script = new Script(t);
  script.phone.resume(SAVED, { session: new Uint8Array(12), cell: 4, tokens: [10, 11] });
  return script.run(
    ...[dials(A), inDoubt(1), sent({ type: "Resume", position: 2, from_cell: 4, vouch: 0 })],
    ...[admit(A), ack(A, 2, [12]), inDoubt(2), sent({ type: "Resume", position: 3, from_cell: null, vouch: 72 })],
  );
});

test("a saved reply's wait runs on from the earlier page's last token", (t) => {
  const script = new Script(t);
  script.now = 40_000;
  script.phone.resume(SAVED, { session: new Uint8Array(12), cell: 0, tokens: [10, 11], grewOn: 5000 });
  return script.run(
    ...[dials(A), status(A), sent({ type: "Resume", waited_ms: 35_000 })],
    ...[admit(A), ack(A, 2, [12]), status(A, { epoch: 2 }), sent({ type: "Resume", waited_ms: 0 })],
  );
});

test("a saved reply with no session is not vouched for below what was shown", (t) => {
  const script = new Script(t);
  script.phone.resume(SAVED, { tokens: [10, 11] });
  return script.run(
    ...[dials(A), status(A), sent({ type: "Ask" }), admit(A)],
    ...[ack(A, 0, [10]), inDoubt(2), sent({ type: "Resume", position: 1, vouch: 0 }), admit(A)],
    ...[ack(A, 1, [11]), inDoubt(3), sent({ type: "Resume", position: 2, vouch: 73 })],
  );
});

test("a phone is heard from during a long prefill", async (t) => {
  const script = new Script(t);
  await script.run(...asked(), ...Array.from({ length: 10 }, () => [wait(1000), ack(A, 0, [])]).flat(), sent());
  assert.ok(script.alives.length >= 3, `${script.alives}`);
});

test("a long conversation leaves another to be quoted", () => {
  const [quoter, other, prefix] = [new Quoter(null), "Where are the lifts at this station?", []];
  quoter.remember("other", { prefix: [], prompt: other }, []);
  for (let turn = 0; turn < 10; prefix.push(`${turn++}`)) quoter.remember(turn, { prefix, prompt: `${turn}` }, []);
  assert.deepEqual(quoter.ask({ prefix: [other], prompt: "And?" }, 0).passages, [[1, "other", 0, 1], null]);
});

test("a look at the notice leaves an ask that is waiting for the share", (t) => {
  const paced = { share_bytes_s: 100, overhead_bytes: 0, packed_ms: 0, relayed: false, doubt: 0, notice: "v1" };
  const long = { do: "ask", request: { ...ASK.request, prompt: "Hi".repeat(50) } };
  return new Script(t).run(
    ...[long, dials(A), status(A, paced), { do: "cancel" }, ASK, { do: "look", at: "notice" }, wait(1400)],
    sent({ type: "Ask" }, { type: "Leave" }, { type: "Look" }, { type: "Ask" }),
  );
});

test("a token that no server would read is refused", () => {
  const options = { servers: [A], credential: "a".repeat(8193), WebSocket: class {} };
  assert.throws(() => new Phone(options), { code: "bad_request" });
});

test("a quotation names the notices that it hides, so that they do not expire", () => {
  const [quoter, mark] = [new Quoter(null), `\ufdd2${"ab".repeat(16)}`];
  quoter.remember(new Uint8Array(12), { prefix: [], prompt: `${mark} ${mark}` }, []);
  const request = { prefix: [`${mark} ${mark}`], prompt: "And?", seed: 1, maxTokens: 5, temperature: 1, stop: [] };
  for (const vouched of [{}, { vouch: 7 }]) {
    const { marks, vouch } = decode(encode({ ticket: 1, ...vouched, ...quoter.ask(request, 0) }));
    assert.deepEqual({ marks, vouch }, { marks: mark, vouch: 0, ...vouched });
  }
});

test("a reply that has begun outlasts a long tunnel, in which no token can be fetched", async (t) => {
  let inTunnel = false;
  const script = new Script(t, undefined, async () => (inTunnel ? Promise.reject(new Error("offline")) : "ada"));
  await script.run(ASK, status(A), admit(A), ack(A, 0, [10]));
  inTunnel = true;
  await script.run(close(A), wait(40_000), outcome("running"));
  assert.match(script.phone.trouble, /offline/);
  inTunnel = false;
  await script.run(wait(1600));
  const { url } = script.dialled.at(-1);
  await script.run(status(url), admit(url), ack(url, 1, [11]), { check: "tokens", final: [10, 11] });
});

const BY_PRIMARY = "denied: the token has expired (says the primary)";

for (const [kind, credential] of Object.entries({ string: "ada", function: () => "ada" })) {
  test(`the primary's denial of a ${kind} is final, and no other server is dialled`, async (t) => {
    const script = new Script(t, undefined, credential);
    await script.run(ASK, dials(A), close(A, BY_PRIMARY), outcome("denied"), { check: "no dial", within_ms: 3000 });
  });
}

for (const [answer, is] of [
  [status(A), "running"],
  [close(A, BY_PRIMARY), "denied"],
]) {
  test(`a function has one chance to give another token, and the reply is then ${is}`, async (t) => {
    let calls = 0;
    const script = new Script(t, undefined, () => `token ${calls++}`);
    await script.run(ASK, close(A, BY_PRIMARY), wait(500), outcome("running"), answer, outcome(is));
    assert.deepEqual(
      script.dialled.map(({ url }) => url),
      [A, A],
    );
  });
}

test("a reply that has begun outwaits a primary with a wrong date", async (t) => {
  const move = { do: "move", servers: [B], cell: 1 };
  await new Script(t).run(...admitted(), ack(A, 0, [10]), move, close(B, BY_PRIMARY), wait(3000), outcome("running"));
});

test("a token function that hangs is called again for a reply that has not begun", async (t) => {
  let calls = 0;
  const script = new Script(t, undefined, () => (calls++ === 0 ? new Promise(() => {}) : "ada"));
  await script.run(ASK, wait(1300));
  assert.equal(script.sockets.get(A).hello?.credential, "ada");
});
