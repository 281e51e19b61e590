// The same as app.py, on the JavaScript client whose index.js is the first argument.
import { createInterface } from "node:readline";

const [library, app, count, ...servers] = process.argv.slice(2);
const { Phone } = await import(library);

async function ride(phone, name) {
  for (let seed = 0; ; seed++) {
    const show = (what) => console.log(JSON.stringify([name, seed, Date.now() / 1000, what]));
    try {
      for await (const token of phone.ask({ prompt: `<${name}>`, seed, maxTokens: 3000 }, { isNew: true })) show([token]);
    } catch (error) {
      return show(error.code ?? String(error));
    }
  }
}

const phones = Array.from({ length: count }, (_, n) => new Phone({ servers, credential: `${app}-${n}` }));
phones.forEach((phone, n) => ride(phone, `${app}-${n}`));
for await (const line of createInterface({ input: process.stdin })) {
  for (const phone of phones) phone.move({ servers, cell: Number(line) });
}
process.exit();
