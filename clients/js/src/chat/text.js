import { Template } from "@huggingface/jinja";
import { PhoneError } from "../error.js";
import { demand } from "../limits.js";
import { ESCAPE, Markers } from "../markers.js";
import { described, spelledOut } from "./calls.js";
import { isJson, withStrings } from "./json.js";
import { Spellings } from "./spellings.js";
import { bytesOf, newDecoder } from "./stops.js";

// A prompt that begins with this noncharacter gets no opening token.
const NO_OPENING = "\ufdd1";

/** Between a model's text and its tokens, by the rules that its servers publish as `text.json`. */
export class ModelText {
  #rules;
  #markers;
  #templates;

  constructor(rules) {
    this.controls = rules.controls;
    this.stopStrings = rules.stop_strings;
    this.thinks = Boolean(rules.thinks);
    this.takesGrammars = Boolean(rules.takes_grammars);
    this.#rules = rules;
    this.#markers = new Markers(rules.markers ?? []);
    const [plain, withTools] = [rules.template, rules.template_with_tools].map((text) => text && new Template(text));
    this.#templates = { plain, withTools };
  }

  /** A character for each of the token's bytes. Control tokens and unknown ids have none. */
  piece(token) {
    return this.#rules.pieces[token] ?? "";
  }

  decode(tokens) {
    return newDecoder().decode(bytesOf(tokens.map((token) => this.piece(token)).join("")));
  }

  /** For drafters: the cell's own ids, but for a few around each escape. `tokenizer` is the library's. */
  encode(prompt, tokenizer) {
    const { opening } = this.#rules;
    if (prompt.startsWith(NO_OPENING)) prompt = prompt.slice(1);
    else if (!prompt.startsWith(opening)) prompt = opening + prompt;
    const parts = prompt.split(new RegExp(`${ESCAPE}(.)`, "su"));
    return parts.flatMap((part) => tokenizer.encode(part, { add_special_tokens: false }).ids);
  }

  /** The prompt for the assistant's next turn. Unless `checked`, the template may have made a marker in it. */
  prompt(messages, tools, { checked = true, thinking } = {}) {
    demand(this.#templates.plain, "the model has no chat template; send it plain prompts");
    if (!this.#templates.withTools) [messages, tools] = [spelledOut(messages, tools), []];
    const spellings = new Spellings();
    const chat = { messages: messages.map((message) => this.#turn(message, spellings)), tools: null };
    if (tools.length > 0) chat.tools = this.#escaped(spellings.parse(JSON.stringify(tools.map(described))));
    // As Qwen's templates and DeepSeek's call the switch.
    if (thinking !== undefined) Object.assign(chat, { enable_thinking: thinking, thinking });
    const prompt = spellings.restore(this.#render(chat));
    if (checked) this.#check(chat, prompt);
    return prompt.startsWith(this.#rules.opening) && !prompt.startsWith(NO_OPENING) ? prompt : NO_OPENING + prompt;
  }

  #render(chat) {
    const template = chat.tools ? this.#templates.withTools : this.#templates.plain;
    try {
      return template.render({ ...this.#rules.variables, ...chat, documents: null, add_generation_prompt: true });
    } catch (cause) {
      throw new PhoneError("bad_request", `the chat template refuses these messages: ${cause.message}`, { cause });
    }
  }

  /** A template may delete or join text, and so make a marker of its parts. Of defused text it can make none. */
  #check(chat, prompt) {
    const markers = this.#markers;
    const allowed = markers.count(this.#render(withStrings(chat, (text) => markers.defused(text))));
    demand(
      [...markers.count(prompt)].every(([spelling, count]) => count <= allowed.get(spelling)),
      "the chat template refuses these messages: it would make one of the model's markers of their text",
    );
  }

  #escaped(value, byModel = false) {
    return this.#rules.markers ? withStrings(value, (text) => this.#markers.escape(text, byModel)) : value;
  }

  /** Arguments that are not JSON, as when a call was cut short, are shown as the text that they are. */
  #turn({ role, content, name, reasoning, calls = [] }, spellings) {
    const called = (call) => ({
      type: "function",
      function: {
        name: call.name,
        arguments: isJson(call.arguments) ? spellings.parse(call.arguments) : call.arguments,
      },
    });
    const given = { role, ...(name && { name }), ...(calls.length > 0 && { tool_calls: calls.map(called) }) };
    if (reasoning) Object.assign(given, { reasoning, reasoning_content: reasoning });
    return { ...this.#escaped(given), content: this.#escaped(content, role === "assistant") };
  }
}
