// Drafts trees against a real cell, with a drafter whose second guess is the right one. Arguments: a server's address.
import { hashTarget, Phone } from "../src/index.js";

const request = { prompt: "Next train to Harrow?", seed: 2, maxTokens: 60 };
const target = await hashTarget(request);
const drafter = {
  async guess(_, tokens, path) {
    const right = target[tokens.length + path.length];
    return [
      [right + 1, 0.5],
      [right, 0.5],
    ];
  },
};
const reply = new Phone({ servers: [process.argv[2]], credential: "ada", drafter }).ask(request);
const lengths = new Set();
reply.addEventListener("change", () => lengths.add(reply.tokens.length));
for await (const _ of reply);
console.log(JSON.stringify({ tokens: reply.tokens, turns: lengths.size }));
process.exit();
