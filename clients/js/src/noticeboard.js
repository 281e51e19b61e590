// A phone's copy of its cell's notice. The primary's status names the version, and the phone fetches it if it is asked for.

const MARK = "\ufdd2";
const LOOK_AGAIN_MS = 1500;

const MARKED = new RegExp(`${MARK}[0-9a-f]{24}(?:[0-9a-f]{8})?`, "g");

export const marksIn = (text) => [...new Set(text.match(MARKED))].join("");

function noticeOf({ version, text, tools }) {
  const spelled = text ?? MARK + version;
  return Object.freeze({
    version,
    text,
    tools: JSON.parse(tools).map(({ strict, ...tool }) => (strict === null ? tool : { ...tool, strict })),
    spelled,
    after: (system) => [system, spelled].filter(Boolean).join("\n\n"),
  });
}

const NONE = noticeOf({ version: "", text: "", tools: "[]" });

export class Noticeboard {
  #held = NONE;
  #asked = null;

  /** The text under the name by which its cell knows it. */
  get names() {
    return this.#held.text ? { [MARK + this.#held.version]: this.#held.text } : {};
  }

  /** Null until this phone has the version that the primary names. Call again soon. */
  current(links, withText) {
    const link = links.primary;
    if (!link) return null;
    const { notice: version, epoch } = link.status;
    if (!version) return NONE;
    if (version === this.#held.version && (this.#held.text !== null || !withText)) return this.#held;
    const [asked, now] = [this.#asked, performance.now()];
    const what = `${epoch} ${version}`;
    if (asked?.link !== link || asked.what !== what || withText > asked.withText || now > asked.at + LOOK_AGAIN_MS) {
      this.#asked = { link, what, withText, at: now };
      links.send({ type: "Look", text: withText });
    }
    return null;
  }

  posted(message) {
    [this.#held, this.#asked] = [noticeOf(message), null];
  }
}
