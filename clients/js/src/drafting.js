// Runs the app's drafter one step at a time. A model has one cache, so a new run starts only once the last has
// ended, even if that was for another reply. A drafter only saves time, so nothing waits for it, and one that fails is
// left alone until the next reply.
import { Rest } from "./rest.js";
import { isCount } from "./wire.js";

const PACE_WEIGHT = 0.2;
const SLOWEST_PACE_US = 60e6;

function checkGuesses(guesses) {
  const fits = (guess) => isCount(guess?.[0]) && guess[1] >= 0 && guess[1] <= 1;
  if (!Array.isArray(guesses) || !guesses.every(fits)) {
    throw new TypeError("a step must give a list of pairs of a token id and a confidence from 0 to 1");
  }
}

export class Drafting {
  rest = new Rest();

  #drafter;
  #session = null;
  #abort = new AbortController();
  #run = null;
  #busy = false;
  #paceUs = null;

  constructor(drafter) {
    this.#drafter = drafter;
  }

  get ranked() {
    return Boolean(this.#drafter?.guess);
  }

  get paceUs() {
    return Math.ceil(this.#paceUs);
  }

  /** Abandons the present run. The next one continues `session`'s final tokens; null starts none. */
  restart(session) {
    this.#abort.abort();
    this.#abort = new AbortController();
    this.#session = session;
  }

  /** Drafts until the session's chain is as long as its order allows. */
  async wake() {
    if (this.#busy || !this.#drafter) return;
    this.#busy = true;
    while (this.#run?.signal.aborted || this.#wanted) {
      const session = this.#session;
      const signal = this.#run?.signal ?? this.#abort.signal;
      try {
        if (signal.aborted) await this.#endRun();
        else await this.#draftOne(session, signal);
      } catch (cause) {
        // A drafter may answer its signal by throwing, as fetch does.
        if (signal.aborted) continue;
        session.drafterError = new Error("the drafter has failed, so this reply goes on without it", { cause });
        console.warn(session.drafterError.message, cause);
      }
    }
    this.#busy = false;
  }

  /** Turns that pass while a drafter is still loading are not held against it, and a cheap one needs no rest. */
  turned(turnMs, won) {
    if (!this.#drafter?.loading && !this.#drafter?.cheap) this.rest.turned(turnMs, won);
  }

  get #wanted() {
    const session = this.#session;
    const able = !this.#run?.done && !this.rest.resting && !this.#drafter.loading;
    return able && session && !session.drafterError && session.chain.wantsMore;
  }

  async #endRun() {
    const { guesses } = this.#run;
    this.#run = null;
    await guesses.return?.();
  }

  #start({ request, chain }, signal) {
    if (!this.ranked) return this.#drafter.draft(request, [...chain.final], signal);
    return {
      next: async () => ({ value: await this.#drafter.guess(request, [...chain.final], chain.takeNext(), signal) }),
    };
  }

  async #draftOne(session, signal) {
    const startedAt = performance.now();
    this.#run ??= { signal, guesses: this.#start(session, signal) };
    const { value, done } = await this.#run.guesses.next();
    this.#run.done = done;
    if (done || signal.aborted) return;
    if (this.ranked) checkGuesses(value);
    else if (!isCount(value)) throw new TypeError(`${value} is not a token id`);

    const tookUs = Math.min(1000 * (performance.now() - startedAt), SLOWEST_PACE_US);
    this.#paceUs ??= tookUs;
    this.#paceUs += PACE_WEIGHT * (tookUs - this.#paceUs);
    session.extend(value);
  }
}
