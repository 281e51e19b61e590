// From an app's messages and tools to a phone's request, and the way to read its reply.
import { checkStop, demand } from "../limits.js";
import { jsonGrammar, noCallGrammar, toolGrammar } from "./grammars.js";
import { isObject } from "./json.js";
import { SKIPPING, thinkingAfter } from "./thinking.js";

// A reply that is cut while the model thinks has no answer at all.
const TOKENS_WITH_THINKING = 8192;

const isString = (value) => typeof value === "string";
const isName = (value) => isString(value) && value !== "";
const optional = (fits) => (value) => value === undefined || fits(value);

const NAME = [isName, "a name"];
const TEXT = [optional(isString), "text"];
const LIST = [optional(Array.isArray), "a list"];
const FLAG = [optional((value) => typeof value === "boolean"), "true or false"];
const SCHEMA = [optional(isObject), "a JSON schema"];
const PHONES = [() => true]; // the phone checks it

const CALL = { name: NAME, arguments: [isString, "text"] };
const MESSAGE = { role: NAME, content: [isString, "text"], name: TEXT, reasoning: TEXT, calls: LIST };
const TOOL = { name: NAME, description: TEXT, parameters: SCHEMA, strict: FLAG };
const CHAT = {
  messages: [(value) => Array.isArray(value) && value.length > 0, "a list of one or more messages"],
  tools: LIST,
  toolChoice: [
    optional((value) => ["auto", "none", "required"].includes(value) || isName(value?.name)),
    '"auto", "none", "required" or { name }',
  ],
  parallelCalls: FLAG,
  schema: SCHEMA,
  thinking: FLAG,
  signal: [optional((value) => value instanceof AbortSignal), "an AbortSignal"],
  ...{ seed: PHONES, maxTokens: PHONES, temperature: PHONES, stop: PHONES, decoding: PHONES },
};

function check(place, value, fields) {
  demand(isObject(value), `${place} must be an object`);
  const unknown = Object.keys(value).find((key) => !Object.hasOwn(fields, key));
  demand(!unknown, `${place}.${unknown} is not one of ${Object.keys(fields).join(", ")}`);
  for (const [key, [fits, what]] of Object.entries(fields)) demand(fits(value[key]), `${place}.${key} must be ${what}`);
}

function checkChat(chat) {
  check("chat", chat, CHAT);
  const { messages, tools = [], stop = [] } = chat;
  messages.forEach((message, at) => {
    check(`messages[${at}]`, message, MESSAGE);
    message.calls?.forEach((call, number) => check(`messages[${at}].calls[${number}]`, call, CALL));
  });
  tools.forEach((tool, at) => check(`tools[${at}]`, tool, TOOL));
  demand(new Set(tools.map(({ name }) => name)).size === tools.length, "tools must each have a name of their own");
  checkStop(stop);
}

/** `reading` is for `readCalls`, or null if the reply is all text. A `structured` reply may be JSON or a call. */
export function requestOf(chat, text, blocks) {
  checkChat(chat);
  const { messages, toolChoice = "auto", parallelCalls = true, stop = [], seed, temperature } = chat;
  const { tools = [], schema } = JSON.parse(JSON.stringify({ tools: chat.tools, schema: chat.schema }));
  const offered = toolChoice === "none" ? [] : tools;
  const callable = offered.filter(({ name }) => name === (toolChoice.name ?? name));
  const required = !["auto", "none"].includes(toolChoice);
  const structured = callable.length > 0 || Boolean(schema);
  const showsCalls = messages.some(({ calls }) => calls?.length > 0);
  demand(callable.length > 0 || !required, "toolChoice asks for a call, but of no function that is in tools");
  demand(
    !(structured && chat.decoding?.grammar),
    "a grammar cannot go with a schema, or with tools that may be called",
  );

  const { prefix, prompt, thinking } = written(chat, offered, text, blocks);
  const hasTools = tools.length > 0 || showsCalls;
  let { decoding, maxTokens } = chat;
  let grammar = "";
  if (callable.length > 0) {
    grammar = toolGrammar(callable, { required, parallel: parallelCalls && !toolChoice.name, schema, thinking });
  } else if (schema) {
    grammar = jsonGrammar(schema, thinking);
  } else if (hasTools && text.takesGrammars && !(decoding?.grammar || decoding?.minTokens || decoding?.ignoreEos)) {
    grammar = noCallGrammar(thinking);
  }
  if (grammar) decoding = { ...decoding, grammar };
  if (thinking !== "none") maxTokens ??= TOKENS_WITH_THINKING;

  const forCell = structured ? [] : stop.filter((each) => thinking === "none" || spellsControl(each, text));
  const request = { prefix, prompt, seed, maxTokens, temperature, stop: forCell, decoding };
  if (!hasTools && thinking === "none") return { request, reading: null, structured };
  const reading = {
    textMayLead: !schema && !required,
    mayCall: callable.length > 0,
    stop: stop.filter((each) => !forCell.includes(each)),
    thinking,
    hasTools,
  };
  return { request, reading, structured };
}

/** A cell would cut JSON, a call or thinking at a stop string, so the reader applies those. But it sees no control token. */
const spellsControl = (stop, text) => Object.keys(text.controls).some((spelling) => stop.includes(spelling));

/** The chat's blocks, and where they leave the model's thinking. */
function written(chat, offered, text, blocks) {
  const { prefix, prompt } = blocks.of(chat.messages, offered, chat.thinking);
  const thinking = thinkingAfter(text, prefix.join("") + prompt);
  demand(!chat.thinking || thinking !== "none", "this model does not think");
  if (chat.thinking === false) return { prefix, prompt: prompt + SKIPPING[thinking], thinking: "none" };
  return { prefix, prompt, thinking };
}
