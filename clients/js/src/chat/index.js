export { PhoneError } from "../error.js";
export { connect } from "./client.js";
