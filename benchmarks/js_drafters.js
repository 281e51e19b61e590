// The riders of js_drafters.py, in the example page, whose import map they use.
import { connect } from "/src/chat/index.js";
import { NgramModel } from "/src/drafters/ngrams.js";
import { ThreadDrafter } from "/src/drafters/thread.js";
import { Phone } from "/src/index.js";

const ROUND_TRIP_MS = Number(location.hash.slice(1));
const FAULTY = {
  stuck: { guess: () => new Promise(() => {}) },
  empty: { guess: () => [] },
  patchy: { guess: (_, tokens) => (tokens.length % 2 ? [] : [[1, 0.9]]) },
  failing: { guess: (_, tokens) => (tokens.length < 5 ? [[1, 0.9]] : Promise.reject(new Error("out of memory"))) },
};

class Far extends WebSocket {
  send(bytes) {
    setTimeout(() => super.send(bytes), ROUND_TRIP_MS);
  }
}

const fileOf = async (name) => (await fetch(`/${name}`)).arrayBuffer();
const idsOf = (prompt) => prompt.split(" ").filter(Boolean).map(Number);

/** For recorded text, whose prompts are ids. */
async function replaying(url, arm) {
  const { tokenizer } = new NgramModel(await fileOf("ngrams"));
  const settings = { tokenizer, promptTokens: 128, runtime: import.meta.resolve("onnxruntime-web") };
  const parts = async () => ({ settings, file: await fileOf(arm), encode: idsOf });
  const drafter = arm === "none" ? null : (FAULTY[arm] ?? new ThreadDrafter(arm, parts));
  await drafter?.prepare?.("");
  const phone = new Phone({ servers: [url], credential: arm, drafter, WebSocket: Far });
  return (prompt) => phone.ask({ prompt, maxTokens: 96 });
}

async function chatting(url, arm) {
  const client = await connect({
    url,
    token: arm,
    drafter: arm === "none" ? null : (FAULTY[arm] ?? arm),
    WebSocket: Far,
  });
  const system = { role: "system", content: (await client.prefixes()).help };
  if (!(await client.prepare({ messages: [system] })) && arm !== "none") throw new Error(`${arm} did not load`);
  return (content) => client.chat({ messages: [system, { role: "user", content }], maxTokens: 96 });
}

/** A function that asks one question, and gives the reply's tokens, its seconds and its accepted drafts. */
export async function rider(url, arm, real) {
  const ask = await (real ? chatting : replaying)(url, arm);
  return async (question) => {
    const [began, reply] = [performance.now(), ask(question)];
    for await (const _ of reply);
    return [reply.tokens, (performance.now() - began) / 1000, reply.accepted];
  };
}

/** Riders who draft from the table and ask without pause. */
export async function crowd(url, prompts, count) {
  const table = await fileOf("ngrams");
  Array.from({ length: count }, async (_, number) => {
    const model = new NgramModel(table);
    const drafter = { guess: (_, tokens, path) => model.guess([...tokens, ...path]) };
    const phone = new Phone({ servers: [url], credential: `rider${number}`, drafter, WebSocket: Far });
    for (let asked = number; ; asked += count) {
      const prompt = prompts[asked % prompts.length];
      model.begin(idsOf(prompt), 0, 0);
      for await (const _ of phone.ask({ prompt, maxTokens: 96 }));
    }
  });
}
