// From an app's messages and tools to a phone's request, and the way to read its reply.
import { checkStop, demand } from "../limits.js";
import { jsonGrammar, toolGrammar } from "./grammars.js";
import { isObject } from "./json.js";

const isString = (value) => typeof value === "string";
const isName = (value) => isString(value) && value !== "";
const optional = (fits) => (value) => value === undefined || fits(value);

function isJson(text) {
  try {
    return isString(text) && isObject(JSON.parse(text));
  } catch {
    return false;
  }
}

const NAME = [isName, "a name"];
const TEXT = [optional(isString), "text"];
const LIST = [optional(Array.isArray), "a list"];
const FLAG = [optional((value) => typeof value === "boolean"), "true or false"];
const SCHEMA = [optional(isObject), "a JSON schema"];
const PHONES = [() => true]; // the phone checks it

const CALL = { name: NAME, arguments: [isJson, "the text of a JSON object"] };
const MESSAGE = { role: NAME, content: [isString, "text"], name: TEXT, calls: LIST };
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

/** `reading` is for `readCalls`, or null if the reply can have none. A `structured` reply may be JSON or a call. */
export function requestOf(chat, text, blocks) {
  checkChat(chat);
  const { messages, toolChoice = "auto", parallelCalls = true, stop = [], seed, maxTokens, temperature } = chat;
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

  let { decoding } = chat;
  let [grammar, reading] = ["", null];
  if (callable.length > 0) {
    grammar = toolGrammar(callable, { required, parallel: parallelCalls && !toolChoice.name, schema });
    reading = { textMayLead: !schema && !required, mayCall: true, stop };
  } else if (schema) {
    grammar = jsonGrammar(schema);
  } else if (tools.length > 0 || showsCalls) {
    reading = { textMayLead: true, mayCall: false, stop: [] };
  }
  if (grammar) decoding = { ...decoding, grammar };
  // A cell would cut JSON at a stop string.
  const request = { ...blocks.of(messages, offered), seed, maxTokens, temperature, stop: structured ? [] : stop };
  return { request: { ...request, decoding }, reading, structured };
}
