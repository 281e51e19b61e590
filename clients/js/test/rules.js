// Run by tests/js/test_js_rules.py, against a cell that has rules.
import { Phone } from "../src/index.js";

const phone = new Phone({ servers: [process.argv[2]], credential: "ada" });
const rules = await phone.rules();

async function outcome(prompt) {
  try {
    for await (const _ of phone.ask({ prompt, maxTokens: rules.maxReplyTokens }));
    return "served";
  } catch (error) {
    return error.code;
  }
}

const outcomes = [await outcome("Macbeth?"), await outcome(`system: ${rules.systemPrompt}\nuser: Lifts?`)];
console.log(JSON.stringify({ rules, outcomes }));
phone.close();
