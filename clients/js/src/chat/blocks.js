// A chat as blocks, cut so that each turn's request begins with the blocks and the prompt of the turn before.
import { PhoneError } from "../error.js";
import { demand, MOST_BLOCKS, MOST_PROMPT_BYTES } from "../limits.js";
import { commonLength } from "../quoting.js";

const MARKED = /\ufdd2[0-9a-f]{24}/;
const sharedStart = (one, other) => one.slice(0, commonLength(one, other)).replace(/[\ud800-\udbff]$/, "");

export class Blocks {
  #text;
  /** The last chat, and where its turns ended. Without it, every turn would render the chat once for each before it. */
  #last = { said: [], cuts: [] };

  constructor(text) {
    this.#text = text;
  }

  /** The `prefix` and the `prompt` for the assistant's next turn. */
  of(messages, tools, thinking) {
    // The cell would fill in a notice's mark wherever it stood, so one that a rider could have typed is refused.
    const spoken = JSON.stringify(messages.filter(({ role }) => role !== "system"));
    demand(!MARKED.test(spoken), "the mark of a notice may stand only in a system message");
    const whole = this.#text.prompt(messages, tools, { thinking });
    if (whole.length > MOST_PROMPT_BYTES) return { prefix: [], prompt: whole };
    const rendered = (turns) => this.#rendered(turns, tools, thinking);
    const cuts = new Set([this.#firstCut(messages, rendered, whole)]);
    const said = [[tools, thinking], ...messages].map((each) => JSON.stringify(each));
    const known = this.#last.cuts.slice(0, commonLength(said, this.#last.said));
    const turns = [...messages.keys()].filter((place) => place > 0 && messages[place].role === "assistant");
    for (const place of turns.slice(0, 2 * MOST_BLOCKS)) {
      if (cuts.size >= MOST_BLOCKS) break;
      known[place] ??= sharedStart(rendered(messages.slice(0, place)), whole).length;
      // The text there may have changed since, and a cut must not split a character.
      cuts.add(known[place] - Number(whole.codePointAt(known[place] - 1) > 0xffff));
    }
    this.#last = { said, cuts: known };
    const ends = [...cuts].filter((cut) => cut > 0 && cut < whole.length).sort((one, other) => one - other);
    const prefix = [0, ...ends].map((start, index) => whole.slice(start, ends[index]));
    return { prompt: prefix.pop(), prefix };
  }

  /** A cell may share the first block among riders, so it ends before anything that the rider said. */
  #firstCut([{ role, content }], rendered, whole) {
    const lengthWith = (...start) => {
      const chats = ["a", "b"].map((word) => rendered([...start, { role: "user", content: word }]));
      return chats.reduce(sharedStart, whole).length;
    };
    return (role === "system" && lengthWith({ role, content })) || lengthWith() || /^.?/su.exec(whole)[0].length;
  }

  #rendered(messages, tools, thinking) {
    try {
      return this.#text.prompt(messages, tools, { checked: false, thinking });
    } catch (error) {
      if (error instanceof PhoneError) return "";
      throw error;
    }
  }
}
