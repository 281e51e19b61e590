// An app as its developer would write it. tests/js/test_package.py compiles and runs it beside the packed package.
import { HashDrafter, Phone } from "draftcell";
import { connect, PhoneError, type Message } from "draftcell/chat";

export async function converse(url: string) {
  const client = await connect({ url, token: async () => "ada" });
  const messages: Message[] = [{ role: "user", content: "Next train?" }];
  const drafts: boolean = await client.prepare();
  const reply = client.chat({ messages, seed: 2n, maxTokens: 100 });
  let text = "";
  for await (const piece of reply) text += piece;
  messages.push(reply.message);
  client.close();
  return { text, drafts, accepted: reply.accepted };
}

export async function misuse(error: PhoneError) {
  const client = await connect({ url: error.code, token: "ada", drafter: new HashDrafter() });
  // @ts-expect-error: a chat takes messages
  client.chat({ prompt: "Hi" });
  // @ts-expect-error: a phone gives ids
  for await (const token of new Phone({ servers: [], credential: "ada" }).ask({ prompt: "Hi" })) token.trim();
}
