// JSON schemas, as far as a grammar can hold a reply to them. The reasons are in Python's models/schemas.py.
import { isObject, mapEntries } from "./json.js";
import { FORMATS, hasTwoMeanings, needsUnspelled, PLAIN, translated, UNSPELLED } from "./patterns.js";

const LARGEST = 1e18;
const EXACT = 2 ** 53;
const LARGEST_STEP = 1e8;
const BY_NAME = ["properties", "patternProperties", "$defs", "definitions"];
const VALUES = ["const", "enum", "default", "example", "examples"];
const SIDES = new Map(Object.entries({ minimum: -1, exclusiveMinimum: -1, maximum: 1, exclusiveMaximum: 1 }));

const isNumber = (value) => typeof value === "number";
const listed = (value) => (Array.isArray(value) ? value : []);
/** Without the sign, the point and any zeros at either end. */
const digits = (number) =>
  BigInt(
    Math.abs(number)
      .toExponential()
      .replace(/\.|e.*/g, ""),
  );
const isExact = (value) => !isNumber(value) || (Math.abs(value) <= LARGEST && digits(value) <= EXACT);

function leaves(value) {
  if (isObject(value)) return leaves(Object.entries(value));
  return Array.isArray(value) ? value.flatMap(leaves) : [value];
}

const constantsOf = (keyword, value) => (["const", "enum"].includes(keyword) ? leaves(value) : []);

function patternsOf(keyword, value) {
  if (keyword === "pattern" && typeof value === "string") return [value];
  return keyword === "patternProperties" && isObject(value) ? Object.keys(value) : [];
}

const isUnspelled = (keyword, value) =>
  patternsOf(keyword, value).some(needsUnspelled) || constantsOf(keyword, value).some((each) => UNSPELLED.test(each));

/** A copy, in which each schema directly within it is changed. */
function withInner(schema, change) {
  const changed = (place, value) => {
    if (Array.isArray(value)) return value.map((each, at) => changed(`${place}[${at}]`, each));
    return isObject(value) ? change(value, place) : value;
  };
  return mapEntries(schema, ([keyword, value]) => {
    if (BY_NAME.includes(keyword) && isObject(value)) {
      return [keyword, mapEntries(value, ([name, each]) => [name, changed(`${keyword}.${name}`, each)])];
    }
    return [keyword, VALUES.includes(keyword) ? value : changed(keyword, value)];
  });
}

/** The first field that llguidance would take and not hold a reply to, and why; or nothing. */
export function misread(schema, path = "") {
  for (const keyword of Object.keys(schema)) {
    const why = whyMisread(keyword, schema);
    if (why) return `${path}${keyword}: ${why}`;
  }
  let found = "";
  withInner(schema, (each, place) => (found ||= misread(each, `${path}${place}.`)));
  return found;
}

function whyMisread(keyword, part) {
  const value = part[keyword];
  const patterns = patternsOf(keyword, value);
  if (!constantsOf(keyword, value).every(isExact)) {
    return "a number has more digits than a grammar keeps; make it a string";
  }
  if (isUnspelled(keyword, value)) return "it needs a control character that a grammar cannot write";
  if (keyword === "$ref" && !isReadAsSchema(`${value}`)) {
    return "it leads to a place for values or names; move its target to $defs";
  }
  if (new Set(patterns.map(translated)).size < patterns.length) return "two of its patterns mean the same";
  if (patterns.some(hasTwoMeanings)) return "a class is empty, or has [, &&, -- or ~~ with no backslash";
  if (!isNumber(value)) return "";
  if (keyword === "minProperties" && value > 1 + new Set(listed(part.required)).size) {
    return "a key could be written twice to meet it";
  }
  if (keyword === "multipleOf" && (Math.abs(value) > LARGEST_STEP || digits(value) > LARGEST_STEP)) {
    return "it has too many digits";
  }
  return value * (SIDES.get(keyword) ?? 0) < -LARGEST ? "it leaves only numbers beyond 10^18" : "";
}

function isReadAsSchema(reference) {
  const pointer = reference.replace(/^[^#]*#?/, "").replace(/%[0-7][0-9a-f]/gi, decodeURIComponent);
  let isName = false;
  for (const step of pointer.split("/").slice(1)) {
    if (!isName && VALUES.includes(step)) return false;
    isName = !isName && BY_NAME.includes(step);
  }
  return !isName;
}

/** In terms that llguidance keeps to and, unless it is `strict`, without what no grammar may enforce. */
export function enforceable(schema, strict) {
  const kept = withInner(schema, (each) => enforceable(each, strict));
  for (const keyword of SIDES.keys()) if (keyword in kept) kept[keyword] = narrowed(keyword, kept[keyword]);
  if (!strict) for (const keyword of unenforced(kept)) delete kept[keyword];
  if (typeof kept.pattern === "string") kept.pattern = translated(kept.pattern);
  if (isObject(kept.patternProperties)) {
    kept.patternProperties = mapEntries(kept.patternProperties, ([key, each]) => [translated(key), each]);
  }
  if (!FORMATS.has(kept.format)) return kept;
  const { format, ...rest } = kept;
  const rule = { pattern: FORMATS.get(format) };
  return { ...rest, ...("pattern" in rest ? { allOf: [...listed(rest.allOf), rule] } : rule) };
}

function unenforced(part) {
  const skipped = Object.keys(part).filter((keyword) => !isPlain(keyword, part[keyword]));
  if (skipped.includes("patternProperties")) skipped.push("additionalProperties");
  if (skipped.some((keyword) => SIDES.has(keyword))) skipped.push(...SIDES.keys());
  return skipped;
}

/** A bound that would be rounded is moved inwards, by more than rounding can undo. */
function narrowed(keyword, bound) {
  const side = SIDES.get(keyword);
  if (!isNumber(bound) || bound * side < -LARGEST) return bound;
  if (bound * side > LARGEST) return side * LARGEST;
  if (isExact(bound) && (Math.abs(bound) < EXACT || !keyword.startsWith("exclusive"))) return bound;
  const next = Float64Array.of(Math.abs(bound));
  new BigUint64Array(next.buffer)[0]++;
  return bound - side * 4 * (next[0] - Math.abs(bound));
}

/** Whether llguidance is known to take it. */
function isPlain(keyword, value) {
  if (isUnspelled(keyword, value)) return false;
  if (["pattern", "patternProperties"].includes(keyword)) {
    const patterns = patternsOf(keyword, value);
    return patterns.length === 1 && PLAIN.test(patterns[0]);
  }
  if (keyword === "multipleOf") return /^\d{1,4}(\.\d{1,3})?$/.test(value);
  if (keyword === "$ref") return `${value}`.startsWith("#");
  if (!SIDES.has(keyword)) return constantsOf(keyword, value).every(isExact);
  return isNumber(value) && (!value || (Math.abs(value) >= 1e-4 && Math.abs(value) <= LARGEST));
}
