import assert from "node:assert/strict";
import test from "node:test";
import { Station } from "../src/chat/station.js";
import { encode } from "../src/wire.js";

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
