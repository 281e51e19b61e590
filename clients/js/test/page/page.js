import { HashDrafter, hashTarget, Phone } from "../../src/index.js";

const [form, askButton, cancelButton, status, final, draft] = [
  "form",
  "button",
  "#cancel",
  "#status",
  "#final",
  "#draft",
].map((selector) => document.querySelector(selector));

/** The tab keeps all that it shows: the form's `fields`, the `seed`, the final `tokens` and any `outcome`. */
const keep = (shown) => sessionStorage.setItem("shown", JSON.stringify(shown));

function restore({ fields, tokens, outcome }) {
  for (const [name, value] of Object.entries(fields)) form.elements[name].value = value;
  final.textContent = tokens.map((token) => `${token} `).join("");
  status.textContent = outcome ?? "";
}

/** After a reload the reply comes again from its first token, so only those beyond the shown ones are new. */
async function follow(reply, shown) {
  cancelButton.onclick = () => reply.cancel();
  reply.addEventListener("change", () => {
    draft.textContent = reply.tokens.length < shown.tokens.length ? "" : reply.draft.join(" ");
  });
  let position = 0;
  for await (const token of reply) {
    if (position === shown.tokens.length) {
      shown.tokens.push(token);
      final.append(`${token} `);
      keep(shown);
    }
    if (token !== shown.tokens[position++]) throw new Error("the cell's reply is not the one that was shown");
  }

  const target = await hashTarget(reply.request);
  const exact = shown.tokens.every((token, position) => token === target[position]);
  return `Finished (${reply.finish}): ${shown.tokens.length} tokens, ${exact ? "all" : "NOT all"} the stand-in's own.`;
}

function progress(phone, reply) {
  if (!phone.primary) return `Looking for the primary: ${phone.trouble ?? "no server has answered"}.`;
  return reply.refusal ? `Waiting: ${reply.refusal}. The phone keeps asking.` : `The primary is ${phone.primary}`;
}

/** The same request with the same seed is the same session. */
async function ask(shown) {
  const { servers, prompt, credential, maxTokens, agreement } = shown.fields;
  askButton.disabled = true;
  let phone, watch;
  try {
    const drafter = new HashDrafter({ agreement: Number(agreement) });
    phone = new Phone({ servers: servers.trim().split(/[\s,]+/), credential, drafter });
    const reply = phone.ask({
      prompt,
      seed: shown.seed ? BigInt(shown.seed) : undefined,
      maxTokens: Number(maxTokens),
    });
    shown.seed = String(reply.request.seed);
    keep(shown);
    watch = setInterval(() => (status.textContent = progress(phone, reply)), 100);
    shown.outcome = await follow(reply, shown);
  } catch (error) {
    shown.outcome = `Failed: ${error.message}`;
  }
  clearInterval(watch);
  phone?.close();
  keep(shown);
  status.textContent = shown.outcome;
  askButton.disabled = false;
}

form.onsubmit = (event) => {
  event.preventDefault();
  const fields = Object.fromEntries(new FormData(form));
  const shown = { fields, seed: fields.seed, tokens: [] };
  restore(shown);
  ask(shown);
};

const kept = JSON.parse(sessionStorage.getItem("shown"));
if (kept) restore(kept);
if (kept && !kept.outcome) ask(kept);
