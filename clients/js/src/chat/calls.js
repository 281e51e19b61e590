// Tool calls as text, in the Hermes format: how a prompt offers tools, and reading calls back from a reply.
import { spaced } from "./json.js";
import { firstOf, undecidedFrom } from "./stops.js";

export const OPEN = "<tool_call>";
export const CLOSE = "}\n</tool_call>";
const MARKERS = [OPEN, "</tool_call>", "<tool_response>", "</tool_response>"];
const CALL = /\n?<tool_call>\n\{"name": ("(?:[^"\\]|\\.)*"), "arguments": (.*?)\}\n<\/tool_call>/gsy;

const offer = (tools) => `You can call these functions:
<tools>
${tools.map((tool) => spaced(described(tool).function)).join("\n")}
</tools>

If you need a function, answer only with a call like this:
<tool_call>
{"name": <function name>, "arguments": <arguments as JSON>}
</tool_call>
Its result comes in <tool_response> tags. Then answer the user in plain words.`;

export const headOf = (name) => `\n{"name": ${spaced(name)}, "arguments": `;

/** As chat templates have it. */
export function described({ name, description, parameters = {} }) {
  const given = { ...(description && { description }), ...(Object.keys(parameters).length > 0 && { parameters }) };
  return { type: "function", function: { name, ...given } };
}

/** The same conversation as plain turns, for a chat template that has no place for tools. */
export function spelledOut(messages, tools) {
  const turns = [];
  for (const [place, { role, content, name, calls = [] }] of messages.entries()) {
    const result = `<tool_response>\n${content}\n</tool_response>`;
    const parts = [content, ...calls.map((call) => OPEN + headOf(call.name) + call.arguments + CLOSE)];
    if (role !== "tool") turns.push({ role, content: parts.filter(Boolean).join("\n"), name });
    else if (messages[place - 1]?.role === "tool") turns.at(-1).content += `\n${result}`;
    else turns.push({ role: "user", content: result });
  }
  if (tools.length === 0) return turns;
  const system = turns[0]?.role === "system" ? `${turns.shift().content}\n\n` : "";
  return [{ role: "system", content: system + offer(tools) }, ...turns];
}

/**
 * Splits a reply's text so far into its `content`, which only ever grows, and its `calls`, if all are complete.
 * `finish` is the reply's. It is `atRest` where it could end, and `stopped` once a stop string has ended free text.
 *
 * Content ends at any marker, since what follows a stray one is a call that is not allowed or a made-up result.
 */
export function readCalls(text, finish, { textMayLead, mayCall, stop }) {
  const read = { content: "", calls: [], atRest: textMayLead, stopped: false };
  if (!textMayLead && !OPEN.startsWith(text.slice(0, OPEN.length))) return { ...read, content: text };
  const [markerAt, stopAt] = [firstOf(text, MARKERS), firstOf(text, textMayLead ? stop : [])];
  const growing = finish ? (finish === "length" ? MARKERS : []) : [...MARKERS, ...stop];
  const end = Math.min(markerAt, stopAt, undecidedFrom(text, growing));
  if (textMayLead) read.content = text.slice(0, end);
  if (stopAt === end && end < markerAt && !OPEN.startsWith(text.slice(end))) return { ...read, stopped: true };
  const rest = text.slice(firstOf(text, [OPEN]));
  if (!mayCall || !rest) return read;
  const atRest = rest.replace(CALL, "") === "";
  const calls = [...rest.matchAll(CALL)].map(([, name, given]) => ({ name: JSON.parse(name), arguments: given }));
  return { ...read, atRest, calls: atRest ? calls : [] };
}
