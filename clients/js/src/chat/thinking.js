// What a reasoning model writes before its answer. No grammar holds it, no call in it is made, and no stop string ends it.
// A reply's `thinking` is "none", "possible" if the model may write the first tag, or "begun" if the template has.
import { firstOf, undecidedFrom } from "./stops.js";

export const BEGIN = "<think>";
const END = "</think>";
const BLANKS = " \t\r\n";

/** What to add to a prompt so that the model answers at once. Many templates have no switch for that. */
export const SKIPPING = { none: "", possible: `${BEGIN}\n\n${END}\n\n`, begun: `\n${END}\n\n` };

const withoutLeadingBlanks = (text) => text.replace(/^[ \t\r\n]+/, "");

function withoutTrailingBlanks(text) {
  let end = text.length;
  while (end > 0 && BLANKS.includes(text[end - 1])) end--;
  return text.slice(0, end);
}

/** Where a chat's prompt leaves the model. */
export function thinkingAfter(text, prompt) {
  const end = withoutTrailingBlanks(prompt);
  if (end.endsWith(BEGIN)) return "begun";
  return text.thinks && !end.endsWith(END) ? "possible" : "none";
}

/** The first rules of a grammar, which let the model think before its `reply`. `free` text has its own blanks. */
export function startRules(reply, thinking, free) {
  if (thinking === "none") return [`start: ${reply}`];
  let lead = thinking === "possible" ? `"${BEGIN}" ` : "";
  if (lead && free) lead = String.raw`/[ \t\r\n]*/ ${lead}`;
  const thought = free ? "thought" : String.raw`thought /[ \n]{1,8}/?`;
  const start = thinking === "possible" ? `(${thought})?` : thought;
  return [`start: ${start} (${reply})`, `thought[lazy]: ${lead}/(?s:.*)/ "${END}"`];
}

/**
 * Splits a reply's text so far into its `reasoning` and the `rest`, which both only ever grow. `finish` is the reply's.
 * It is `open` while the model has begun to think, and has yet to answer. The blanks around each tag are dropped.
 */
export function readThought(text, finish, thinking) {
  const ended = Boolean(finish) && finish !== "length";
  if (thinking === "none") return { reasoning: "", rest: text, open: false };
  let thought = withoutLeadingBlanks(text);
  if (thinking === "possible") {
    if (!thought.startsWith(BEGIN))
      return { reasoning: "", rest: BEGIN.startsWith(thought) && !ended ? "" : text, open: false };
    thought = withoutLeadingBlanks(thought.slice(BEGIN.length));
  }
  const endAt = firstOf(thought, [END]);
  const settled = ended ? endAt : Math.min(endAt, undecidedFrom(thought, [END]));
  return {
    reasoning: withoutTrailingBlanks(thought.slice(0, settled)),
    rest: withoutLeadingBlanks(thought.slice(endAt + END.length)),
    open: endAt === thought.length,
  };
}
