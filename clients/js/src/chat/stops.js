// From a reply's tokens to text that is safe to show: whole characters, and no part of a stop string.
// It works on symbols. Each is a character that stands for one byte, or for a control token that a stop string spells.

const symbolsOf = (text) => String.fromCharCode(...new TextEncoder().encode(text));

export const bytesOf = (symbols) => Uint8Array.from(symbols.replace(/[^\0-\xff]/g, ""), (char) => char.charCodeAt(0));

export const newDecoder = () => new TextDecoder("utf-8", { ignoreBOM: true });

/** Where the first of the patterns begins, or else the text's end. */
export const firstOf = (text, patterns) =>
  Math.min(text.length, ...patterns.map((pattern) => text.indexOf(pattern)).filter((at) => at >= 0));

/** Where the end of the text could still grow into one of the patterns. */
export function undecidedFrom(text, patterns) {
  let at = Math.max(text.length - Math.max(0, ...patterns.map(({ length }) => length)), 0);
  while (at < text.length && !patterns.some((pattern) => pattern.startsWith(text.slice(at)))) at++;
  return at;
}

export class ReplyText {
  settled = "";

  #text;
  #named = new Map();
  #patterns = [];
  #decoder = newDecoder();
  #held = "";
  #over = false;

  constructor(text, stop) {
    this.#text = text;
    for (const string of [...stop, ...text.stopStrings]) {
      const spelled = Object.entries(text.controls).filter(([spelling]) => string.includes(spelling));
      let pattern = symbolsOf(string);
      for (const [spelling, token] of spelled.sort(([one], [other]) => other.length - one.length)) {
        if (!this.#named.has(token)) this.#named.set(token, String.fromCharCode(256 + this.#named.size));
        pattern = pattern.replaceAll(symbolsOf(spelling), this.#named.get(token));
      }
      this.#patterns.push(symbolsOf(string), pattern);
    }
  }

  /** Token by token, as the verifier does, so that the cut does not depend on how the acks were split. */
  add(token) {
    if (this.#over) return;
    const held = this.#held + (this.#named.get(token) ?? this.#text.piece(token));
    const stopAt = firstOf(held, this.#patterns);
    if (stopAt < held.length) return this.end(held.slice(0, stopAt));
    const undecided = undecidedFrom(held, this.#patterns);
    this.settled += this.#decoder.decode(bytesOf(held.slice(0, undecided)), { stream: true });
    this.#held = held.slice(undecided);
  }

  /** Settles what was held back. An unfinished character becomes U+FFFD. */
  end(rest = this.#held) {
    if (!this.#over) this.settled += this.#decoder.decode(bytesOf(rest));
    this.#over = true;
  }

  /** About the text that would follow if the draft were right. */
  preview(draft) {
    const symbols = this.#over ? "" : this.#held + draft.map((token) => this.#text.piece(token)).join("");
    const bytes = bytesOf(symbols.slice(0, firstOf(symbols, this.#patterns)));
    return newDecoder().decode(bytes).replaceAll("\ufffd", "");
  }
}
