// The drafters whose files a station publishes.
import { demand } from "../limits.js";
import { isCount } from "../wire.js";
import { ThreadDrafter } from "./thread.js";

const FILES = { ngrams: "ngrams", model: "drafter.onnx" };
// Of a prompt's end, for its own n-grams. Splitting them holds the page's thread for about 20 ms.
const COPIED_CHARS = 8192;

/** `wanted` is the `drafter` option of `connect`. By default it is the table of n-grams, if there is one. */
export function startDrafter(wanted, station, text) {
  if (wanted === undefined) wanted = station.has(FILES.ngrams) ? "ngrams" : null;
  if (wanted === null || wanted.guess || wanted.draft) return wanted;
  const { kind, promptTokens = 128, runtime } = typeof wanted === "string" ? { kind: wanted } : wanted;
  demand(Object.hasOwn(FILES, kind), 'drafter must be "ngrams", "model", null or a drafter');
  demand(station.has(FILES[kind]), `the station publishes no ${FILES[kind]}: add it to [publish] in the fleet file`);
  demand(isCount(promptTokens) && promptTokens > 0, "promptTokens must be a whole number above 0");

  return new ThreadDrafter(kind, async (signal) => {
    const settings = { tokenizer: station.tokenizer, promptTokens, runtime: kind === "model" && urlOf(runtime) };
    const [file, encode] = await Promise.all([station.file(FILES[kind], signal), encoder(station, text, signal)]);
    return { settings, file, encode: kind === "ngrams" ? (prompt) => encode(prompt.slice(-COPIED_CHARS)) : encode };
  });
}

/** A worker sees no import map, so it is told where the runtime is. */
function urlOf(runtime) {
  if (runtime) return new URL(runtime, globalThis.location).href;
  return import.meta.resolve("onnxruntime-web");
}

async function encoder(station, text, signal) {
  if (!station.has("tokenizer.json")) return () => [];
  const { Tokenizer } = await import("@huggingface/tokenizers");
  const tokenizer = new Tokenizer(await station.json("tokenizer.json", signal), {});
  return (prompt) => text.encode(prompt, tokenizer);
}
