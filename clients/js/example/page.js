import { HashDrafter, hashTarget, Phone } from "../src/index.js";

const [form, askButton, cancelButton, status, final, draft] = [
  "form",
  "button",
  "#cancel",
  "#status",
  "#final",
  "#draft",
].map((selector) => document.querySelector(selector));

async function show(phone, request) {
  const reply = phone.ask(request);
  cancelButton.onclick = () => reply.cancel();
  reply.addEventListener("change", () => (draft.textContent = reply.draft.join(" ")));
  for await (const token of reply) final.append(`${token} `);

  const target = await hashTarget(reply.request);
  const exact = reply.tokens.every((token, position) => token === target[position]);
  return `Finished (${reply.finish}): ${reply.tokens.length} tokens, ${exact ? "all" : "NOT all"} the stand-in's own.`;
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const { servers, prompt, credential, seed, maxTokens, agreement } = Object.fromEntries(new FormData(form));
  askButton.disabled = true;
  status.textContent = final.textContent = "";
  let phone;
  const watch = setInterval(() => {
    status.textContent = phone.primary
      ? `The primary is ${phone.primary}`
      : `Looking for the primary… ${phone.trouble ?? ""}`;
  }, 100);
  try {
    const drafter = new HashDrafter({ agreement: Number(agreement) });
    phone = new Phone({ servers: servers.trim().split(/[\s,]+/), credential, drafter });
    status.textContent = await show(phone, {
      prompt,
      seed: seed ? BigInt(seed) : undefined,
      maxTokens: Number(maxTokens),
    });
  } catch (error) {
    status.textContent = `Failed: ${error.message}`;
  } finally {
    clearInterval(watch);
    phone?.close();
    askButton.disabled = false;
  }
};
