// Browsers offer SHA-256 only asynchronously, and only on https pages. This needs no strength against an attacker,
// since it only tells one rider's own requests apart.

const MULTIPLIERS = [0x9e3779b1, 0x85ebca77, 0xc2b2ae3d, 0x27d4eb2f];

function lane(text, multiplier) {
  let state = multiplier ^ text.length;
  for (let index = 0; index < text.length; index++) {
    state = Math.imul(state ^ text.charCodeAt(index), multiplier);
    state = Math.imul(state ^ (state >>> 15), multiplier);
    state ^= state >>> 13;
  }
  return (state >>> 0).toString(16).padStart(8, "0");
}

/** 128 bits of a text, in hex. */
export const digest = (text) => MULTIPLIERS.map((multiplier) => lane(text, multiplier)).join("");
