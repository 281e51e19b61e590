// Holds a conversation with a real cell, and prints what each turn uploaded and got. Arguments: a server's address.
import { HashDrafter, Phone } from "../src/index.js";

const pieces = JSON.parse(await new Response(ReadableStream.from(process.stdin)).text());
const decode = (tokens) => Buffer.from(tokens.map((token) => pieces[token]).join(""), "hex").toString();
let uploaded = 0;

class Counting extends WebSocket {
  send(bytes) {
    if ([1, 8].includes(bytes[1])) uploaded += bytes.length;
    super.send(bytes);
  }
}

const options = { servers: [process.argv[2]], credential: "ada", drafter: new HashDrafter(), WebSocket: Counting };
const phone = new Phone({ ...options, decode });
const prefix = [(await phone.prefixes()).help];
let said = "";
for (let seed = 0; seed < 4; seed++) {
  const question = `\nuser: ${"Wohin fährt 🚆 ".repeat(20)}${seed}\nassistant: `;
  // The last turn quotes a reply that the cell reads otherwise.
  if (seed === 3) pieces.forEach((piece, token) => (pieces[token] = piece.replaceAll("20", "5f")));
  const prompt = (said && decode(said).trim()) + question;
  uploaded = 0;
  const reply = phone.ask({ prefix, prompt, seed, maxTokens: 40 });
  for await (const _ of reply);
  said = reply.tokens;
  prefix.push(prompt);
  console.log(JSON.stringify({ text: reply.request.text, seed, tokens: said, uploaded }));
}
phone.close();
