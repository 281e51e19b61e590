// The grammars that hold a reply to a JSON schema, or to calls of some tools.
import { demand } from "../limits.js";
import { CLOSE, headOf, OPEN } from "./calls.js";
import { isObject, spaced } from "./json.js";
import { enforceable, misread } from "./schemas.js";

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
const TEXT_RULE = String.raw`TEXT: /(?s:.*)/ & ~/\s*<(\/tool_|tool_[^c])(?s:.*)/`;

export const jsonGrammar = (schema) => `start: ${jsonRule(schema, true)}\n`;

/** Unless a call is `required`, the reply may be text, or JSON that matches the `schema`. */
export function toolGrammar(tools, { required, parallel, schema }) {
  const rules = [];
  if (required) rules.push(`start: "${OPEN}" calls`);
  else if (schema) rules.push(`start: answer | "${OPEN}" calls`, `answer: ${jsonRule(schema, true)}`);
  else rules.push("start: TEXT | lead calls", TEXT_RULE, `lead[lazy]: TEXT "${OPEN}"`);
  const choices = tools.map(({ name }, number) => `${spaced(headOf(name))} tool${number}`);
  rules.push(
    parallel ? `calls: call ("\\n${OPEN}" call)*` : "calls: call",
    `call: (${choices.join(" | ")}) ${spaced(CLOSE)}`,
    ...tools.map((tool, number) => `tool${number}: ${jsonRule(argumentsOf(tool), tool.strict ?? required, tool.name)}`),
  );
  return `${rules.join("\n")}\n`;
}
