// The grammars that hold a reply to a JSON schema, or to calls of some tools.
import { demand } from "../limits.js";
import { CLOSE, headOf, OPEN } from "./calls.js";
import { isObject, spaced } from "./json.js";
import { enforceable, misread } from "./schemas.js";
import { BEGIN, startRules } from "./thinking.js";

// With one way to space and spell JSON, no argument can contain CLOSE, and no key can pass for another.
const SPELLING = {
  whitespace_flexible: false,
  item_separator: ", ",
  key_separator: ": ",
  json_allowed_escapes: 'nrbtf\\"',
};
const OPEN_ENDED = ["additionalProperties", "patternProperties", "allOf", "anyOf", "oneOf", "$ref"];

function jsonRule(schema, strict, title = "") {
  const problem = strict && misread(schema);
  demand(!problem, `${title || "schema"}: ${problem}`);
  const options = { ...SPELLING, ...(!strict && { lenient: true }) };
  return `%json ${spaced({ ...enforceable(schema, strict), ...(title && { title }), "x-guidance": options })}`;
}

/** A function takes only the arguments that it names, unless its schema says otherwise, or is that of any object. */
function argumentsOf({ parameters }) {
  const schema = { type: "object", ...parameters };
  if (parameters && "type" in parameters && !("properties" in parameters)) return schema;
  const { properties = {}, required = [] } = schema;
  const closable =
    isObject(properties) && Array.isArray(required) && required.every((name) => Object.hasOwn(properties, name));
  return closable && !OPEN_ENDED.some((key) => key in schema) ? { ...schema, additionalProperties: false } : schema;
}

// Text ends at a stray marker, so one at its start would leave nothing. A model that begins one meant to call.
const STRAY = String.raw`\/tool_|tool_[^c]`;
// After a call, the model must be free to write what it likes, or a newline before prose would force another call.
// Whatever is not a call is dropped, so it has room for little more than one token.
const PARALLEL_RULES = [
  "calls: call (NEXT call)* AFTER?",
  String.raw`NEXT: /[ \n]{0,8}${OPEN}/`,
  String.raw`AFTER: /(?s:.){1,24}/ & ~/\s*${OPEN}(?s:.*)/`,
];

/** Free text, which begins with no tag that is `banned`, and cannot pass for thinking. */
function textRule(banned, thinking) {
  if (thinking === "possible") banned += `|${BEGIN.slice(1)}`;
  return String.raw`TEXT: /(?s:.*)/ & ~/\s*<(${banned})(?s:.*)/`;
}

export function jsonGrammar(schema, thinking) {
  const value = jsonRule(schema, true);
  if (thinking === "none") return `start: ${value}\n`;
  return [...startRules("answer", thinking, false), `answer: ${value}`, ""].join("\n");
}

/** Any text that does not begin with a marker, and so would not be empty once it is read. */
export const noCallGrammar = (thinking) =>
  [...startRules("TEXT", thinking, true), textRule(String.raw`\/?tool_`, thinking), ""].join("\n");

/** Unless a call is `required`, the reply may be text, or JSON that matches the `schema`. */
export function toolGrammar(tools, { required, parallel, schema, thinking }) {
  const rules = [];
  if (required) {
    rules.push(...startRules(`"${OPEN}" calls`, thinking, false));
  } else if (schema) {
    rules.push(...startRules(`answer | "${OPEN}" calls`, thinking, false), `answer: ${jsonRule(schema, true)}`);
  } else {
    rules.push(...startRules("TEXT | lead calls", thinking, true));
    rules.push(textRule(STRAY, thinking), `lead[lazy]: TEXT "${OPEN}"`);
  }
  const choices = tools.map(({ name }, number) => `${spaced(headOf(name))} tool${number}`);
  rules.push(
    ...(parallel ? PARALLEL_RULES : ["calls: call"]),
    `call: (${choices.join(" | ")}) ${spaced(CLOSE)}`,
    ...tools.map((tool, number) => `tool${number}: ${jsonRule(argumentsOf(tool), tool.strict ?? required, tool.name)}`),
  );
  return `${rules.join("\n")}\n`;
}
