// Answers each line of input, [function, ...arguments], so that tests/js can compare this client with Python's.
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { Tokenizer } from "@huggingface/tokenizers";
import { Blocks } from "../src/chat/blocks.js";
import { readCalls } from "../src/chat/calls.js";
import { requestOf } from "../src/chat/requests.js";
import { ReplyText } from "../src/chat/stops.js";
import { ModelText } from "../src/chat/text.js";
import { startDrafter } from "../src/drafters/published.js";

let text, blocks, station, drafter;

const FUNCTIONS = {
  load(folder) {
    const file = (name) => Uint8Array.from(readFileSync(`${folder}/${name}`)).buffer;
    const json = (name) => JSON.parse(Buffer.from(file(name)));
    station = { file, json, has: () => true, tokenizer: json("text.json").tokenizer };
    text = new ModelText(json("text.json"));
    blocks = new Blocks(text);
  },
  request: (chat) => requestOf(chat, text, blocks).request,
  encode(prompts) {
    const tokenizer = new Tokenizer(station.json("tokenizer.json"), {});
    return prompts.map((prompt) => text.encode(prompt, tokenizer));
  },
  settle(tokens, stop) {
    const reply = new ReplyText(text, stop);
    const steps = [...tokens.map((token) => () => reply.add(token)), () => reply.end()];
    return steps.map((step) => (step(), reply.settled));
  },
  read: readCalls,
  async draftWith(wanted, start = "") {
    drafter?.close();
    drafter = startDrafter(wanted, station, text);
    await drafter.prepare(start);
  },
  async guess(request, replies) {
    const guesses = [];
    for (const reply of replies) guesses.push(await drafter.guess(request, reply, []));
    return guesses;
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...given] = JSON.parse(line);
  try {
    console.log(JSON.stringify({ value: (await FUNCTIONS[name](...given)) ?? null }));
  } catch ({ code = null, message }) {
    console.log(JSON.stringify({ code, message }));
  }
}
