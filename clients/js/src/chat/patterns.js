// A schema's patterns are JavaScript's, and llguidance reads Rust's. The reasons are in Python's models/patterns.py.
const { raw } = String;

const ESCAPE = raw`\\(?:[dDsSwWfnrtv]|[ -/:;=?@\[-\x60{-~]|x[0-9A-Fa-f]{2}|u(?![Dd][89A-Fa-f])[0-9A-Fa-f]{4}|p\{[LNPSZM][ul]?\})`;
const CLASS = raw`\[(?:\^|(?!\^))(?:${ESCAPE}|(?!&&|--|~~)[^\\\[\]])+\]`;
const REPEAT = raw`(?:(?:[*+?]|\{\d{1,3}(?:,\d{0,3})?\})\??)?`;
const BODY = raw`(?:(?:${ESCAPE}|${CLASS}|[^\\\[(|^$*+?{])${REPEAT}|\((?:\?:)?|\|)*`;
/** The patterns that both take: no look-around, boundary or back reference. */
export const PLAIN = new RegExp(raw`^\^?${BODY}(?:\$?(?<=\$)\|\^${BODY})*\$?$`);

// An escape, a class, a dot or NUL.
const ITEM =
  /\\(?:[pPuUx]\{[^{}]*\}|[pP][A-Z]|x[0-9A-Fa-f]{2}|u[0-9A-Fa-f]{4}|U[0-9A-Fa-f]{8}|.)|\[(?:\\.|[^\\\]])*\]?|[.\0]/gsu;
const ESCAPED = /\\./gsu;
const SET_OPERATION = /.\[|&&|--|~~|^\[\^?\]/s;
const SET = /^(?:[[\0]|\\[DSWpPuUx])/;
const FREE_OF_NUL = /^(?!\[\^)(?:\\[dswfnrtv]|\\[^\p{L}\p{N}_\0]|\\p\{[LNPSZM][a-z]?\}|[^\\\0])*$/u;
const SPACES = raw`\t-\r\x20\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff`;
const MEANINGS = { ".": raw`[^\n\r\u2028\u2029]`, "\\s": `[${SPACES}]`, "\\S": `[^${SPACES}]` };

/** No grammar can write these. */
export const UNSPELLED = /[\0-\x07\v\x0e-\x1f\x7f]/;
const CHARACTER = /\\[uUx]\{([0-9A-Fa-f]+)\}|\\(?:u([0-9A-Fa-f]{4})|U([0-9A-Fa-f]{8}))|\\.|[^\0-\xfe]/gsu;
const LATIN = String.fromCharCode(...Array(256).keys()).slice(1);

const YEAR = raw`(?:[1-9]\d{3}|0[1-9]\d\d|00[1-9]\d|000[1-9])`;
const FOURS = "(?:0[48]|[2468][048]|[13579][26])";
const DAY = raw`(?:(?:0[1-9]|1[0-2])-(?:0[1-9]|1\d|2[0-8])|(?:0[13-9]|1[0-2])-(?:29|30)|(?:0[13578]|1[02])-31)`;
const DATE = raw`(?:${YEAR}-${DAY}|(?:\d\d${FOURS}|${FOURS}00)-02-29)`;
const MINUTE = raw`(?:[01]\d|2[0-3]):[0-5]\d`;
const TIME = raw`${MINUTE}:[0-5]\d(?:\.\d+)?(?:[Zz]|[+-]${MINUTE})`;
export const FORMATS = new Map([
  ["date", `^${DATE}$`],
  ["time", `^${TIME}$`],
  ["date-time", `^${DATE}[Tt]${TIME}$`],
]);

const itemsOf = (pattern) => pattern.match(ITEM) ?? [];

/** Whether a class has what is an operation on sets to Rust, and plain characters to JavaScript. */
export const hasTwoMeanings = (pattern) =>
  itemsOf(pattern).some((item) => item[0] === "[" && SET_OPERATION.test(item.replace(ESCAPED, "e")));

/** Whether an item matches nothing but characters that no grammar can write. */
export function needsUnspelled(pattern) {
  if (hasTwoMeanings(pattern)) return false;
  return UNSPELLED.test(pattern.replace(ITEM, "")) || itemsOf(pattern).some(isUnspelled);
}

function isUnspelled(item) {
  try {
    return LATIN.match(new RegExp(item.replace(CHARACTER, inLatin), "g"))?.every((char) => UNSPELLED.test(char));
  } catch {
    return false; // the cell says what is wrong with it
  }
}

/** 0xff stands for the last character, and 0xfe for all others that are wide. */
function inLatin(character, braced, short, long) {
  if (character === "\\a") return "\\x07"; // a bell, to llguidance
  const digits = braced ?? short ?? long;
  const code = digits ? parseInt(digits, 16) : [...character].at(-1).codePointAt(0);
  if (!digits && code < 0xff) return character;
  return `\\x${(code >= 0x10ffff ? 0xff : Math.min(code, 0xfe)).toString(16).padStart(2, "0")}`;
}

export const translated = (pattern) =>
  pattern.replace(ITEM, (item) => {
    const spelled = item === "." ? MEANINGS[item] : item.replace(ESCAPED, (each) => MEANINGS[each] ?? each);
    const plain = item !== "." && (FREE_OF_NUL.test(item) || !SET.test(item));
    return plain ? spelled : raw`[${spelled}&&[^\x00]]`;
  });
