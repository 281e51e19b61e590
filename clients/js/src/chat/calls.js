// Tool calls as text, in the Hermes format: how a prompt offers tools, and reading calls back from a reply.
import { spaced } from "./json.js";
import { firstOf, undecidedFrom } from "./stops.js";
import { readThought } from "./thinking.js";

export const OPEN = "<tool_call>";
export const CLOSE = "}\n</tool_call>";
const MARKERS = [OPEN, "</tool_call>", "<tool_response>", "</tool_response>"];
const CALL = /[ \n]*<tool_call>\n\{"name": ("(?:[^"\\]|\\.)*"), "arguments": (.*?)\}\n<\/tool_call>/gsy;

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

const IN_MARKERS = {
  call: (call) => OPEN + headOf(call.name) + call.arguments + CLOSE,
  result: (content) => `<tool_response>\n${content}\n</tool_response>`,
  afterResults: "",
};
const IN_WORDS = {
  call: (call) => `I called ${call.name} with ${call.arguments}.`,
  result: (content) => `The result is: ${content}`,
  afterResults: "\nAnswer from this result.",
};

/**
 * The same conversation as plain turns, for a chat template that has no place for tools.
 * With no tools to offer, earlier calls are told in words. A model that is shown markers writes them again.
 */
export function spelledOut(messages, tools) {
  const [turns, write] = [[], tools.length > 0 ? IN_MARKERS : IN_WORDS];
  for (const [place, { role, content, name, reasoning, calls = [] }] of messages.entries()) {
    const result = write.result(content) + (messages[place + 1]?.role === "tool" ? "" : write.afterResults);
    const parts = [content, ...calls.map(write.call)];
    if (role !== "tool") turns.push({ role, content: parts.filter(Boolean).join("\n"), name, reasoning });
    else if (messages[place - 1]?.role === "tool") turns.at(-1).content += `\n${result}`;
    else turns.push({ role: "user", content: result });
  }
  if (tools.length === 0) return turns;
  const system = turns[0]?.role === "system" ? `${turns.shift().content}\n\n` : "";
  return [{ role: "system", content: system + offer(tools) }, ...turns];
}

/**
 * Splits a reply's text so far into its `reasoning` and `content`, which only ever grow, and its `calls`, if all are
 * complete. `finish` is the reply's. It is `atRest` where it could end, and `stopped` once a stop string has ended free text.
 */
export function readCalls(text, finish, { thinking = "none", ...how }) {
  const { reasoning, rest, open } = readThought(text, finish, thinking);
  const read = readAnswer(rest, finish, how);
  return { ...read, reasoning, atRest: read.atRest && !open };
}

/** In a chat that `hasTools`, content ends at any marker, since a stray one begins a forbidden call or a made-up result. */
function readAnswer(text, finish, { textMayLead, mayCall, stop, hasTools = true }) {
  const read = { content: "", calls: [], atRest: textMayLead, stopped: false };
  const markers = hasTools ? MARKERS : [];
  const mayOpen = (start) => hasTools && OPEN.startsWith(start);
  if (!textMayLead && !mayOpen(text.slice(0, OPEN.length))) return { ...read, content: text };
  const [markerAt, stopAt] = [firstOf(text, markers), firstOf(text, textMayLead ? stop : [])];
  const growing = finish ? (finish === "length" ? markers : []) : [...markers, ...stop];
  const end = Math.min(markerAt, stopAt, undecidedFrom(text, growing));
  if (textMayLead) read.content = text.slice(0, end);
  if (stopAt === end && end < markerAt && !mayOpen(text.slice(end))) return { ...read, stopped: true };
  const rest = text.slice(firstOf(text, [OPEN]));
  if (!mayCall || !rest) return read;
  // After a call, anything but another is only the model's way to end its reply.
  const atRest = !/^[ \n]*<tool_call>/.test(rest.replace(CALL, ""));
  const calls = [...rest.matchAll(CALL)].map(([, name, given]) => ({ name: JSON.parse(name), arguments: given }));
  return { ...read, atRest, calls: atRest ? calls : [] };
}
