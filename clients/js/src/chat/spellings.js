// JSON for a chat template, which must come out as Python writes it. JavaScript would round a long id, write 1.0 as 1,
// and put keys that are numbers first. So each of those goes through the template as a run of digits that nothing else has.

const LITERALS = /"((?:[^"\\]|\\.)*)"(\s*:)?|-?\d[\d.eE+-]*/g;

function asInPython(literal) {
  if (/^-?\d+$/.test(literal)) return `${BigInt(literal)}`;
  const [sign, size] = [literal.startsWith("-") ? "-" : "", Math.abs(Number(literal))];
  if (size >= 1e16 || (size > 0 && size < 1e-4)) return sign + size.toExponential().replace(/-(\d)$/, "-0$1");
  return sign + (Number.isInteger(size) ? `${size}.0` : size);
}

export class Spellings {
  /** Only its first digit is a 9, so no two runs can overlap. With a serial it has 15, which a number holds exactly. */
  #lead = `9${Array.from({ length: 9 }, () => Math.floor(Math.random() * 9)).join("")}`;
  #spellings = [];

  parse(json) {
    return JSON.parse(
      json.replace(LITERALS, (literal, string, colon) => {
        if (string === undefined) {
          const spelling = asInPython(literal);
          return spelling === JSON.stringify(Number(literal)) ? literal : this.#standIn(spelling);
        }
        return colon && /^\d+$/.test(string) ? `"${string}${this.#standIn("")}":` : literal;
      }),
    );
  }

  restore(text) {
    if (this.#spellings.length === 0) return text;
    return text.replace(
      new RegExp(`${this.#lead}(\\d{5})`, "g"),
      (run, serial) => this.#spellings[Number(serial)] ?? run,
    );
  }

  #standIn(spelling) {
    if (!this.#spellings.includes(spelling)) this.#spellings.push(spelling);
    return this.#lead + `${this.#spellings.indexOf(spelling)}`.padStart(5, "0");
  }
}
