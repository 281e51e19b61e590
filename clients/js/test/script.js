// Runs a script in the format of tests/vectors against a real Phone, with a fake clock, network and drafter.
import assert from "node:assert/strict";
import { Phone } from "../src/index.js";
import { decode, encode } from "../src/wire.js";

const BINARY = { Resume: "session", Admit: "session", Draft: "padding" };
const TIMES = ["held_ms", "waited_ms"];
const HEARTBEAT_MS = 1000;
const realDate = Date.now;

export const settle = () => new Promise(setImmediate);

/** A vector's message, with its hex and its decimal strings turned into what they stand for. */
export function fromJson(json) {
  const message = structuredClone(json);
  const binary = BINARY[message.type];
  if (binary in message) message[binary] = Uint8Array.from(Buffer.from(message[binary], "hex"));
  if (typeof message.request?.seed === "string") message.request.seed = BigInt(message.request.seed);
  if (message.erasures) message.erasures = message.erasures.map((hex) => Uint8Array.from(Buffer.from(hex, "hex")));
  if (message.type === "Admit" && "engine" in message) message.mark = new Uint8Array();
  if (message.shape) message.shape = Uint8Array.from(Buffer.from(message.shape, "hex"));
  return message;
}

class HeldDrafter {
  startedAfter = null;
  /** Set while the phone is waiting for a token. */
  produce = null;

  async *draft(request, tokens, signal) {
    this.startedAfter = tokens;
    signal.addEventListener("abort", () => this.produce?.(0));
    for (;;) {
      const token = await new Promise((resolve) => (this.produce = resolve));
      this.produce = null;
      yield token;
    }
  }
}

export class Script {
  now = 0;
  sockets = new Map();
  dialled = [];
  sent = [];
  alives = [];
  /** As between the once-a-minute turns of a hidden tab's timers. */
  timersStopped = false;

  #timers;
  #options;
  #cell = 0;
  #sleptMs = 0;

  constructor(test, drafter = new HeldDrafter(), credential = "ada") {
    this.#timers = test.mock.timers;
    this.#timers.enable({ apis: ["setInterval"] });
    // Not test.mock.method, which records a stack trace for every call.
    performance.now = () => this.now;
    test.after(() => delete performance.now);
    Date.now = () => this.now + this.#sleptMs;
    test.after(() => (Date.now = realDate));
    this.drafter = drafter;
    const items = new Map();
    this.storage = { getItem: (name) => items.get(name) ?? null, setItem: (name, value) => items.set(name, value) };
    this.#options = { credential, drafter, storage: this.storage, WebSocket: this.#socketClass() };
    this.phone = new Phone({ servers: ["ws://a", "ws://b", "ws://c"], ...this.#options });
  }

  async run(...steps) {
    for (const step of steps) {
      try {
        await (step.do ? this.#actions[step.do] : this.#checks[step.check])(step);
      } catch (cause) {
        throw new Error(`at ${this.now} ms, ${JSON.stringify(step)}: ${cause.message}`, { cause });
      }
      await settle();
    }
  }

  #socketClass() {
    const script = this;
    return class {
      constructor(url) {
        this.url = url;
        if (script.sockets.has(url)) script.sockets.set(`old ${url}`, script.sockets.get(url));
        script.sockets.set(url, this);
        script.dialled.push(this);
        queueMicrotask(() => this.onopen?.());
      }

      send(bytes) {
        assert.ok(!this.closed, `${this.url} is closed`);
        const message = bytes[0] < 0x80 ? { type: "Draft", hex: Buffer.from(bytes).toString("hex") } : decode(bytes);
        if (message.type === "Alive" && !message.lost && message.stamp === null && this.status) this.called = true;
        if (!this.hello) this.hello = message;
        else if (message.type === "Alive" && !message.lost) script.alives.push(script.now);
        else script.sent.push({ url: this.url, ...message });
      }

      close() {
        this.closed = true;
      }
    };
  }

  #deliver(socket, message) {
    assert.ok(!socket.closed, `the phone has closed ${socket.url}`);
    if (message.type === "Status") Object.assign(socket, { status: message, repeatAt: this.now + HEARTBEAT_MS });
    socket.onmessage({ data: encode(message).buffer });
  }

  async #pass(ms, until = () => false) {
    for (let left = ms; left > 0 && !until(); left--) {
      this.now++;
      for (const socket of this.sockets.values()) {
        if (socket.closed || socket.muted) continue;
        if (this.now >= socket.repeatAt) this.#deliver(socket, socket.status);
        if (!socket.called) continue;
        socket.called = false;
        socket.onmessage?.({ data: encode(socket.status).buffer });
      }
      if (!this.timersStopped) this.#timers.tick(1);
      await null;
    }
    await settle();
  }

  async #read(reply) {
    const seen = (this.seen = { tokens: [], outcome: "running" });
    try {
      for await (const token of reply) seen.tokens.push(token);
      seen.outcome = reply.finish === "cancelled" ? "cancelled" : "finished";
    } catch (error) {
      seen.outcome = error.code;
    }
  }

  #actions = {
    ask: ({ request: { max_tokens, ...rest }, new: isNew }) => {
      this.reply = this.phone.ask({ ...rest, maxTokens: max_tokens }, { isNew });
      this.#read(this.reply);
    },
    rank: () => {
      this.drafter.guess = (request, tokens, path, signal) =>
        new Promise((resolve) => {
          this.drafter.step = { text: [...tokens, ...path], resolve };
          signal.addEventListener("abort", () => resolve(null));
        });
    },
    guess: ({ after, guesses }) => {
      assert.deepEqual(this.drafter.step.text, after);
      this.drafter.step.resolve(guesses);
    },
    cancel: () => this.reply.cancel(),
    move: ({ servers, cell }) => {
      this.#cell = cell;
      this.phone.move({ servers, cell });
    },
    restart: ({ servers, cell }) => {
      // Whatever the old phone does as it closes, a killed app would not have done.
      const { setItem } = this.storage;
      this.storage.setItem = () => {};
      this.phone.close();
      [this.storage.setItem, this.sent, this.#cell] = [setItem, [], cell];
      this.phone = new Phone({ servers, cell, ...this.#options });
    },
    receive: ({ url, message }) => this.#deliver(this.sockets.get(url), fromJson(message)),
    close: ({ url, reason }) => {
      this.sockets.get(url).close();
      this.sockets.get(url).onclose({ reason });
    },
    mute: ({ url }) => (this.sockets.get(url).muted = true),
    draft: async ({ tokens }) => {
      for (const token of tokens) {
        assert.ok(this.drafter.produce, `the drafter may not produce ${token}`);
        this.drafter.produce(token);
        await settle();
      }
    },
    wait: ({ ms }) => this.#pass(ms),
    freeze: ({ ms }) => (this.now += ms),
    sleep: ({ ms }) => (this.#sleptMs += ms),
    look: ({ at }) => {
      this.told = null;
      const found =
        at === "notice" ? this.phone.notice({ text: true }).then(({ text }) => text) : this.phone.prefixes();
      found.then((told) => (this.told = told));
    },
  };

  #checks = {
    closed: ({ url }) => assert.ok(this.sockets.get(url).closed),
    dials: async ({ url, within_ms, prefixes = 0 }) => {
      await this.#pass(within_ms, () => this.dialled.length > 0);
      const hello = { type: "Hello", version: 1, cell: this.#cell, credential: "ada", tokenizer: 0, prefixes };
      assert.deepEqual(
        this.dialled.splice(0).map((socket) => [socket.url, socket.hello]),
        [[url, { ...hello, relays: true }]],
      );
    },
    "no dial": async ({ within_ms }) => {
      await this.#pass(within_ms);
      assert.deepEqual(
        this.dialled.map(({ url }) => url),
        [],
      );
    },
    sent: ({ messages }) => {
      const expected = messages.map(fromJson);
      const comparable = (message, wanted = message) =>
        Object.fromEntries(
          Object.entries(wanted).map(([name, value]) => {
            const near = TIMES.includes(name) && Math.abs(message[name] - value) <= 1;
            return [name, near ? value : { vouch: 0, ...message }[name]];
          }),
        );
      assert.deepEqual(
        this.sent.splice(0).map((message, index) => comparable(message, expected[index])),
        expected,
      );
    },
    tokens: ({ final, draft }) => {
      assert.deepEqual(this.seen.tokens, final);
      if (draft) assert.deepEqual(this.reply.draft, draft);
    },
    "drafter stopped": () => assert.equal(this.drafter.produce, null),
    "drafter after": ({ tokens }) => assert.deepEqual(this.drafter.startedAfter, tokens),
    told: async ({ is }) => {
      await this.#pass(20);
      assert.deepEqual(this.told, is);
    },
    outcome: ({ is }) => assert.equal(this.seen.outcome, is),
  };
}
