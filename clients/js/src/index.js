export { PhoneError } from "./error.js";
export { HashDrafter, hashTarget } from "./hash.js";
export { Phone } from "./phone.js";
export { escapeText, fingerprintOf, markersOf, noiseAt, samplingNoise } from "./model.js";
