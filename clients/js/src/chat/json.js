// JSON values, as the Python client writes them, since a request's every byte is part of its identity.

export const isObject = (value) => typeof value === "object" && value !== null && !Array.isArray(value);

export function isJson(text) {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}

export const mapEntries = (object, change) => Object.fromEntries(Object.entries(object).map(change));

export function spaced(value) {
  const member = ([key, each]) => `${spaced(key)}: ${spaced(each)}`;
  if (Array.isArray(value)) return `[${value.map(spaced).join(", ")}]`;
  if (isObject(value)) return `{${Object.entries(value).map(member).join(", ")}}`;
  if (Number.isInteger(value) && Math.abs(value) < 1e21) return `${BigInt(value)}`;
  if (typeof value === "number" && Math.abs(value) < 1e-4) return value.toExponential().replace(/-(\d)$/, "-0$1");
  return JSON.stringify(value);
}

/** A copy with each string changed, keys too. */
export function withStrings(value, change) {
  const changed = (each) => withStrings(each, change);
  if (Array.isArray(value)) return value.map(changed);
  if (isObject(value)) return mapEntries(value, changed);
  return typeof value === "string" ? change(value) : value;
}
