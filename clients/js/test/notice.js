// Asks a real cell with its notice, with and without a drafter, and prints what each phone got. Arguments: an address and a token.
import { HashDrafter, Phone } from "../src/index.js";

for (const drafter of [null, new HashDrafter()]) {
  let uploaded = 0;
  class Counting extends WebSocket {
    send(bytes) {
      if ([1, 8].includes(bytes[1])) uploaded += bytes.length;
      super.send(bytes);
    }
  }
  const phone = new Phone({ servers: [process.argv[2]], credential: process.argv[3], drafter, WebSocket: Counting });
  const [{ help }, notice] = await Promise.all([phone.prefixes(), phone.notice()]);
  const reply = phone.ask({ prefix: [notice.after(help)], prompt: "Lifts?", seed: drafter ? 2 : 1, maxTokens: 8 });
  for await (const _ of reply);
  console.log(JSON.stringify({ text: notice.text, tools: notice.tools, tokens: reply.tokens, uploaded }));
  phone.close();
}
