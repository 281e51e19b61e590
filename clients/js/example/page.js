import { HashDrafter, hashTarget, Phone } from "../src/index.js";

const [form, askButton, cancelButton, status, final, draft] = [
  "form",
  "button",
  "#cancel",
  "#status",
  "#final",
  "#draft",
].map((selector) => document.querySelector(selector));

async function show(reply) {
  cancelButton.onclick = () => reply.cancel();
  reply.addEventListener("change", () => (draft.textContent = reply.draft.join(" ")));
  for await (const token of reply) final.append(`${token} `);

  const target = await hashTarget(reply.request);
  const exact = reply.tokens.every((token, position) => token === target[position]);
  return `Finished (${reply.finish}): ${reply.tokens.length} tokens, ${exact ? "all" : "NOT all"} the stand-in's own.`;
}

function progress(phone, reply) {
  if (!phone.primary) return `Looking for the primary… ${phone.trouble ?? ""}`;
  return reply.refusal ? `Waiting: ${reply.refusal}. The phone keeps asking.` : `The primary is ${phone.primary}`;
}

/** The same request with the same seed is the same session, so the tab keeps those two until the reply ends. */
async function ask(fields, seed) {
  const { servers, prompt, credential, maxTokens, agreement } = fields;
  askButton.disabled = true;
  status.textContent = final.textContent = "";
  let phone, watch;
  try {
    const drafter = new HashDrafter({ agreement: Number(agreement) });
    phone = new Phone({ servers: servers.trim().split(/[\s,]+/), credential, drafter });
    const reply = phone.ask({ prompt, seed: seed ? BigInt(seed) : undefined, maxTokens: Number(maxTokens) });
    sessionStorage.setItem("unfinished", JSON.stringify([fields, String(reply.request.seed)]));
    watch = setInterval(() => (status.textContent = progress(phone, reply)), 100);
    status.textContent = await show(reply);
  } catch (error) {
    status.textContent = `Failed: ${error.message}`;
  } finally {
    sessionStorage.removeItem("unfinished");
    clearInterval(watch);
    phone?.close();
    askButton.disabled = false;
  }
}

form.onsubmit = (event) => {
  event.preventDefault();
  const fields = Object.fromEntries(new FormData(form));
  ask(fields, fields.seed);
};

const unfinished = JSON.parse(sessionStorage.getItem("unfinished"));
if (unfinished) {
  for (const [name, value] of Object.entries(unfinished[0])) form.elements[name].value = value;
  ask(...unfinished);
}
