import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import test from "node:test";
import { Blocks } from "../src/chat/blocks.js";
import { download } from "../src/chat/download.js";
import { connect } from "../src/chat/index.js";
import { Station } from "../src/chat/station.js";
import { decode, encode } from "../src/wire.js";

const published = new Map();

/** The files of a model whose template says only its name. */
function filesOf(template, pieces = []) {
  const text = JSON.stringify({ template, opening: "", controls: {}, stop_strings: [], pieces });
  const hash = createHash("sha256").update(text).digest("hex");
  published.set(hash, text);
  return { "text.json": [hash, text.length] };
}

const serve = (url) => new Response(published.get(url.searchParams.get("file")));

/** Each server answers with its own name as the model, and names those that are `better`. The rest are down. */
function find(betters) {
  class WebSocket {
    constructor(url) {
      const found = { type: "Found", station: "a", cell: 0, servers: [url], model: url, tokenizer: 1 };
      const better = betters[url];
      const data = better && encode({ ...found, context_tokens: 0, files: {}, better });
      setTimeout(() => (data ? this.onmessage({ data }) : this.onclose({ reason: "" })));
    }
    close() {}
  }
  return Station.find({ url: "ws://first", station: "a", token: "ada", patienceMs: 5000, WebSocket });
}

test("a pilot's station is found at a server that runs its model", async () => {
  const named = ["ws://down", "ws://outdated", "ws://right"];
  assert.equal((await find({ "ws://first": named, "ws://outdated": named, "ws://right": [] })).model, "ws://right");
  assert.equal((await find({ "ws://first": named, "ws://outdated": named })).model, "ws://first");
});

/** Each station runs a model of its own name, whose template says only that. `faults` are by server. */
function fleet(t) {
  const [faults, servers] = [{}, ["ws://a", "ws://b", "ws://c"]];
  class WebSocket {
    constructor(url) {
      [this.url, this.fault] = [url, faults[url]];
      if (this.fault !== "silent") setTimeout(() => this.onopen?.());
    }
    send(bytes) {
      const { type, station, cell } = decode(bytes);
      faults.heard?.(type);
      if (faults.removed && cell === 0) return this.onclose({ reason: "this server does not hold cell 0" });
      const reason = station === "nowhere" ? "denied: there is no such station" : this.fault;
      if (reason) return this.onclose({ reason });
      const status = { type: "Status", epoch: 1, serving: true, servers: [this.url], padding: 0 };
      if (type === "Hello") this.onmessage({ data: encode(status) });
      if (type !== "Find") return;
      const files = filesOf(station);
      const found = {
        station,
        cell: faults.removed ? 1 : 0,
        servers,
        model: station,
        tokenizer: station === "foreign" ? 2 : 1,
        files,
      };
      this.onmessage({ data: encode({ type: "Found", ...found, context_tokens: 0 }) });
    }
    close() {}
  }
  t.mock.method(globalThis, "fetch", async (url) => {
    if (faults.files) throw new TypeError("no signal");
    return faults[url.origin]?.() ?? serve(url);
  });
  const rider = async (options) => {
    const client = await connect({ url: "ws://a", station: "usual", token: "ada", WebSocket, ...options });
    t.after(() => client.close());
    return client;
  };
  return { faults, servers, rider };
}

function promptOf(client) {
  const reply = client.chat({ messages: [{ role: "user", content: "Hi" }] });
  reply.cancel();
  const { prefix, prompt } = reply.saved.request;
  return prefix.join("") + prompt;
}

for (const fault of ["it is down", "silent", "denied: the token has expired"]) {
  test(`a move is made through another server, if the first gives "${fault}"`, async (t) => {
    const { faults, rider } = fleet(t);
    const client = await rider({ patienceMs: 3000 });
    faults["ws://a"] = fault;
    await client.move("pilot");
    assert.equal(client.station, "pilot");
  });
}

for (const [how, call] of Object.entries({ hangs: () => new Promise(() => {}), fails: () => Promise.reject("no") })) {
  test(`a move outlasts a call for a token that ${how}`, async (t) => {
    const token = t.mock.fn(() => "ada");
    const client = await fleet(t).rider({ token });
    token.mock.mockImplementationOnce(call);
    await client.move("pilot");
    assert.equal(client.station, "pilot");
  });
}

test("a move that fails does not undo the one before it", async (t) => {
  const client = await fleet(t).rider();
  await Promise.all([client.move("pilot"), assert.rejects(client.move("nowhere"), { code: "denied" })]);
  assert.equal(client.station, "pilot");
});

test("a chat has the template of the model that will answer it, or is refused", async (t) => {
  const { faults, rider } = fleet(t);
  const client = await rider({ patienceMs: 1400 });
  await client.move("pilot");
  assert.deepEqual([client.model, promptOf(client)], ["pilot", "pilot"]);
  faults.files = true;
  await assert.rejects(client.move("usual"), { code: "unavailable" });
  assert.throws(() => promptOf(client), { code: "unavailable" });
  faults.files = false;
  await client.move("usual");
  await client.move("foreign");
  assert.deepEqual([client.model, promptOf(client)], ["usual", "usual"]);
});

test("a client whose servers all have new addresses finds its station again", { timeout: 20_000 }, async (t) => {
  const { faults, servers, rider } = fleet(t);
  const client = await rider({ url: "ws://fleet" });
  for (const url of servers.splice(0, 3, "ws://new")) faults[url] = "it is down";
  await client.prefixes();
  assert.equal(client.primary, "ws://new");
});

test("a client whose cell is removed goes to its station's other cell", { timeout: 20_000 }, async (t) => {
  const { faults, rider } = fleet(t);
  const client = await rider();
  faults.removed = true;
  await client.prefixes();
  assert.equal(client.primary, "ws://a");
});

test("known servers are asked only for a station by name, since each has another as its own", async (t) => {
  const { faults, servers, rider } = fleet(t);
  faults["ws://a"] = "it is down";
  assert.equal((await rider({ knownServers: servers })).station, "usual");
  await assert.rejects(rider({ station: "", knownServers: servers, patienceMs: 900 }), /a: it is down/);
});

/** The station's server runs the pilot's model, but its cell gives the usual one, which replies with one token. */
async function changedCell(t) {
  const wordings = { "ws://pilot": { template: 1, name: 1 }, "ws://usual": { template: 2, name: 2 } };
  const admitted = [];
  class WebSocket {
    constructor(url) {
      this.url = url;
      setTimeout(() => this.onopen?.());
    }
    send(bytes) {
      const say = (message) => setTimeout(() => this.onmessage?.({ data: encode(message) }));
      const { type, ticket, request, wording } = decode(bytes);
      const [model, servers] = [this.url.slice(5), [this.url]];
      const files = filesOf(model);
      const found = { station: model, cell: 0, servers, model, tokenizer: 1, context_tokens: 0, files, better: [] };
      if (type === "Find") say({ type: "Found", ...found, wording: wordings[this.url] });
      if (type === "Hello") say({ type: "Status", epoch: 1, serving: true, servers, padding: 0 });
      if (type !== "Ask") return;
      const usual = { wording: wordings["ws://usual"], servers: ["ws://pilot", "ws://usual"] };
      if (wording?.template === 1) return say({ type: "Error", ticket, code: "other_model", message: "", ...usual });
      admitted.push(request.prompt);
      const order = { send_at: 0, step: 0, send_max: 0, draft_max: 0 };
      say({ type: "Admit", ticket, session: new Uint8Array(12) });
      say({ type: "Ack", ticket, position: 0, tokens: [7], finish: 1, stamp: 0, order });
    }
    close() {}
  }
  const fetch = t.mock.method(globalThis, "fetch", async (url) => serve(url));
  const client = await connect({ url: "ws://pilot", token: "ada", WebSocket });
  t.after(() => client.close());
  return { client, admitted, fetch, chat: () => client.chat({ messages: [{ role: "user", content: "Hi" }] }) };
}

test("a chat is written again if the cell has begun to give another model", async (t) => {
  const { client, admitted, chat } = await changedCell(t);
  const reply = chat();
  await reply.whole();
  assert.deepEqual([admitted, reply.tokens, client.model, client.station], [["usual"], [7], "usual", "pilot"]);
});

test("a chat can be cancelled while the other model's template is on its way", async (t) => {
  const { admitted, fetch, chat } = await changedCell(t);
  const reply = chat();
  fetch.mock.mockImplementation(() => new Promise(() => reply.cancel()));
  await reply.whole();
  assert.deepEqual([admitted, reply.finish], [[], "cancelled"]);
});

test("a chat that was saved before it began is not given to another model", async (t) => {
  const [before, after] = [await changedCell(t), await changedCell(t)];
  const reply = before.chat();
  reply.cancel();
  await assert.rejects(after.client.resume(JSON.parse(JSON.stringify(reply.saved))).whole(), { code: "other_model" });
  assert.deepEqual([after.admitted, after.client.model], [[], "usual"]);
});

for (const [how, answer] of Object.entries({
  "is paused": () => new Promise(() => {}),
  "stops half way": () => new Response(new ReadableStream({ start: (body) => body.enqueue(new Uint8Array(9)) })),
  "sends another": () => new Response("{}"),
})) {
  test(`a file comes from the next server, if the first ${how}`, { timeout: 20_000 }, async (t) => {
    const { faults, rider } = fleet(t);
    faults["http://a"] = answer;
    assert.equal(promptOf(await rider()), "usual");
  });
}

test("a request whose saved reply is at another cell is resumed from there", { timeout: 20_000 }, async (t) => {
  const { faults, rider } = fleet(t);
  const [client, chat] = [await rider(), { messages: [{ role: "user", content: "Hi" }], seed: 1 }];
  const first = client.chat(chat);
  first.cancel();
  client.resume({ ...first.saved, session: Array(12).fill(0), cell: 7 }).cancel();
  const sent = new Promise((resolve) => (faults.heard = (type) => ["Ask", "Resume"].includes(type) && resolve(type)));
  client.chat(chat);
  assert.equal(await sent, "Resume");
});

test("silences do not use up a download's retries", async (t) => {
  const [[hash], servers, resets] = [filesOf("usual")["text.json"], [..."abcdefgh"].map((name) => `ws://${name}`), []];
  t.mock.method(globalThis, "fetch", async (url) => {
    if (resets.length === servers.length) return serve(url);
    const answer = new Promise((_, reject) => resets.push(reject));
    if (resets.length === servers.length) for (const reset of resets) reset(new TypeError("reset"));
    return answer;
  });
  const options = { signal: new AbortController().signal, patienceMs: 30_000, quietMs: 1 };
  assert.equal(Buffer.from(await download("text.json", hash, servers, options)).toString(), published.get(hash));
});

test("a dead server does not use up the patience of a download that is going on", async (t) => {
  const [[hash], pause, asked] = [filesOf("usual")["text.json"], (ms) => new Promise((on) => setTimeout(on, ms)), []];
  t.mock.method(globalThis, "fetch", async (url) => {
    asked.push(url.host);
    if (url.host === "dead") throw new TypeError("refused");
    if (asked.length > 1) return serve(url);
    async function* slowly() {
      while (!asked.includes("dead")) await pause(10);
      await pause(3100);
      yield new Uint8Array(9);
      await pause(10);
      throw new TypeError("reset");
    }
    return new Response(slowly());
  });
  const options = { signal: new AbortController().signal, patienceMs: 3000, quietMs: 1 };
  const file = await download("text.json", hash, ["ws://a", "ws://dead"], options);
  assert.equal(Buffer.from(file).toString(), published.get(hash));
});

/** The bytes of a published file, one every `gapMs` at first. */
function trickle(url, gapMs, gaps) {
  async function* slowly(bytes) {
    for (let at = 0; at < gaps; at++)
      yield await new Promise((on) => setTimeout(on, gapMs, bytes.subarray(at, at + 1)));
    yield bytes.subarray(gaps);
  }
  return new Response(slowly(Buffer.from(published.get(url.searchParams.get("file")))));
}

/** Gives what the promise does, on a clock that runs as fast as the work allows. */
async function inNoTime(t, begin) {
  let [now, over] = [0, false];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  const outcome = begin();
  outcome.catch(() => {}).then(() => (over = true));
  for (; !over; now += 100, t.mock.timers.tick(100)) {
    assert.ok(now < 300_000, "it never ended");
    await new Promise(setImmediate);
  }
  return outcome;
}

test("a template is not given up while its bytes are coming", async (t) => {
  const { rider } = fleet(t);
  fetch.mock.mockImplementation(async (url) => trickle(url, 800, 50));
  assert.equal(promptOf(await inNoTime(t, rider)), "usual");
});

test("a template is given up if no byte comes", async (t) => {
  const { rider } = fleet(t);
  fetch.mock.mockImplementation(() => new Promise(() => {}));
  await assert.rejects(inNoTime(t, rider), { code: "unavailable" });
});

test("a download outlasts a dropout that is nearly as long as its patience", async (t) => {
  const { faults, rider } = fleet(t);
  Object.defineProperty(faults, "files", { get: () => performance.now() < 25_000 });
  assert.equal(promptOf(await inNoTime(t, rider)), "usual");
});

test("a cut that is kept from the last chat splits no character", () => {
  const blocks = new Blocks({ prompt: (turns) => `${turns.map(({ content }) => `:${content}`).join("")}:<` });
  const turns = (said) => ["Hi", said, "And?"].map((content, at) => ({ role: at % 2 ? "assistant" : "user", content }));
  blocks.of(turns("<"), []);
  const { prefix, prompt } = blocks.of(turns("🚂"), []);
  assert.ok([...prefix, prompt].every((block) => block.isWellFormed()));
});

/** Two models spell the same ids otherwise. The cell replies 0, 1 to a phone with one of the tokenizers that it `gives`. */
function twoTokenizers(
  t,
  gives,
  { template = "Hi", pieces = { 1: ["Next ", "train"], 2: ["Gib", "berish"] }, vouches } = {},
) {
  const inDoubt = vouches && { share_bytes_s: 0, overhead_bytes: 0, packed_ms: 0, relayed: false, doubt: 77 };
  const wordingOf = (number) => ({ template: number, name: number });
  class WebSocket {
    constructor(url) {
      this.url = url;
      setTimeout(() => this.onopen?.());
    }
    send(bytes) {
      const say = (message) => setTimeout(() => this.onmessage?.({ data: encode(message) }));
      const { type, ticket, tokenizer, vouch = 0, position = 0 } = decode(bytes);
      const [own, servers] = [Number(this.url.at(-1)), [this.url]];
      const found = { station: "a", cell: 0, servers, model: `${own}`, tokenizer: own, context_tokens: 0, better: [] };
      if (type === "Find")
        say({ type: "Found", ...found, files: filesOf(template, pieces[own]), wording: wordingOf(own) });
      if (type === "Hello") say({ type: "Status", epoch: 1, serving: true, servers, padding: 0, ...inDoubt });
      this.tokenizer ??= tokenizer;
      if (!ticket) return;
      vouches?.push(vouch);
      const other = { code: "other_model", message: "", wording: wordingOf(gives[0]), servers: [`ws://s${gives[0]}`] };
      if (!gives.includes(this.tokenizer)) return say({ type: "Error", ticket, ...other });
      const order = { send_at: 0, step: 0, send_max: 0, draft_max: 0 };
      say({ type: "Admit", ticket, session: new Uint8Array(12) });
      say({ type: "Ack", ticket, position, tokens: [0, 1].slice(position), finish: 1, stamp: 0, order });
    }
    close() {}
  }
  t.mock.method(globalThis, "fetch", async (url) => serve(url));
  return async (url) => {
    const client = await connect({ url, token: "ada", WebSocket, ...(vouches && { storage: null }) });
    t.after(() => client.close());
    return client;
  };
}

async function savedAfterOneToken(client) {
  const reply = client.chat({ messages: [{ role: "user", content: "Hi" }] });
  let saved;
  reply.addEventListener("change", () => reply.tokens.length === 1 && (saved = JSON.stringify(reply.saved)));
  await reply.whole();
  return JSON.parse(saved);
}

test("thinking is no part of a reply's text, and meets no stop string, also once it is resumed", async (t) => {
  const rider = twoTokenizers(t, [1], { template: "<think>", pieces: { 1: ["Hm. So.\n</th", "ink>\n\nYes. Go"] } });
  const client = await rider("ws://s1");
  const reply = client.chat({ messages: [{ role: "user", content: "Hi" }], stop: ["."] });
  assert.deepEqual(await reply.whole(), { role: "assistant", content: "Yes", calls: [], reasoning: "Hm. So." });
  assert.deepEqual([reply.finish, reply.saved.request.stop, reply.saved.request.maxTokens], ["stop", [], 8192]);
  const resumed = (await rider("ws://s1")).resume(await savedAfterOneToken(client));
  assert.deepEqual([resumed.reasoning, resumed.text], ["Hm. So.", ""]);
  assert.equal((await resumed.whole()).content, "Yes. Go");
});

test("a chat's choices run in turn, each with the next seed", async (t) => {
  const client = await twoTokenizers(t, [1])("ws://s1");
  const [chat, said] = [{ messages: [{ role: "user", content: "Hi" }], seed: 2n ** 64n - 1n }, []];
  for (const reply of client.choices({ ...chat, temperature: 1 }, 3))
    said.push([reply.saved.request.seed, said.length === 1 ? "skipped" : (await reply.whole()).content]);
  assert.deepEqual(said.flat(), [`${chat.seed}`, "Next train", "0", "skipped", "1", "Next train"]);
  assert.throws(() => [...client.choices(chat, 2)], /n must be 1 at a temperature of 0/);
});

test("choices are vouched for at a cell in doubt only if the client drew their seeds", async (t) => {
  const vouches = [];
  const client = await twoTokenizers(t, [1], { vouches })("ws://s1");
  const chat = { messages: [{ role: "user", content: "Hi" }], temperature: 1 };
  for (const each of [chat, { ...chat, seed: 5 }]) for (const reply of client.choices(each, 2)) await reply.whole();
  assert.deepEqual(vouches, [77, 77, 0, 0]);
});

test("closing the client fails a running reply, which would otherwise pass for whole", async (t) => {
  const client = await twoTokenizers(t, [1])("ws://s1");
  const reply = client.chat({ messages: [{ role: "user", content: "Hi" }] });
  client.close();
  await assert.rejects(reply.whole(), { code: "closed" });
});

test("a client takes the tokenizer that its cell gives, if its server has another", async (t) => {
  const client = await twoTokenizers(t, [1])("ws://s2");
  const { content } = await client.chat({ messages: [{ role: "user", content: "Hi" }] }).whole();
  assert.deepEqual([content, client.model], ["Next train", "1"]);
});

test("a saved reply is spelled by the model that began it, and the next by the page's", async (t) => {
  const rider = twoTokenizers(t, [2, 1]);
  const [saved, client] = [await savedAfterOneToken(await rider("ws://s1")), await rider("ws://s2")];
  const reply = client.resume(saved);
  assert.deepEqual([reply.text, reply.draft, reply.saved], ["Next ", "", saved]);
  assert.equal((await reply.whole()).content, "Next train");
  assert.equal((await client.chat({ messages: [{ role: "user", content: "Hi" }] }).whole()).content, "Gibberish");
});

test("a saved reply keeps its text if its tokenizer can no longer be had", async (t) => {
  const rider = twoTokenizers(t, [2, 1]);
  const [saved, client] = [await savedAfterOneToken(await rider("ws://s1")), await rider("ws://s2")];
  fetch.mock.mockImplementation(async () => new Response("Not found"));
  let reply;
  await assert.rejects(
    inNoTime(t, () => (reply = client.resume(saved)).whole()),
    { code: "unavailable" },
  );
  assert.equal(reply.text, "Next ");
});

test("a reply that was saved without its tokenizer is not spelled before the cell sends it", async (t) => {
  const rider = twoTokenizers(t, [1]);
  const { session, cell, ...saved } = await savedAfterOneToken(await rider("ws://s1"));
  delete saved.request.spelling;
  const [wrong, right] = [(await rider("ws://s2")).resume(saved), (await rider("ws://s1")).resume(saved)];
  await assert.rejects(wrong.whole());
  assert.deepEqual([wrong.text, (await right.whole()).content], ["", "Next train"]);
});

test("a later client dials the last known primary first, and so does not wait out a hung home", async (t) => {
  const { faults, rider } = fleet(t);
  const client = await rider({ knownServers: ["ws://c", "ws://a", "ws://b"] });
  faults["ws://a"] = "silent";
  await client.prefixes();
  assert.deepEqual([client.primary, client.knownServers[0]], ["ws://c", "ws://c"]);
});
