/** Why a call was refused or a reply ended early. `code` is the cell's own, or one listed in docs/javascript.md. */
export class PhoneError extends Error {
  name = "PhoneError";

  constructor(code, message, options) {
    super(message, options);
    this.code = code;
  }
}
