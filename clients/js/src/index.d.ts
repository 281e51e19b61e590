/** A token, or a function that gives the current one before each dial. */
export type Credential = string | (() => string | Promise<string>);
export type Seed = number | bigint;
export type Finish = "end" | "length" | "stop" | "cancelled";
export type WebSocketClass = new (url: string) => unknown;

export interface Decoding {
  topP?: number;
  topK?: number;
  minTokens?: number;
  ignoreEos?: boolean;
  /** In llguidance's Lark syntax. */
  grammar?: string;
  presencePenalty?: number;
  frequencyPenalty?: number;
  repetitionPenalty?: number;
  minP?: number;
  /** From token ids to what is added to their logits. */
  logitBias?: Readonly<Record<number, number>>;
}

export interface Sampling {
  /** Random by default. */
  seed?: Seed;
  /** 256 by default. */
  maxTokens?: number;
  temperature?: number;
  stop?: readonly string[];
  decoding?: Decoding;
}

export interface Ask extends Sampling {
  prompt: string;
  prefix?: readonly string[];
}

/** An ask with its defaults. `text` is its prefix and its prompt together. */
export type Request = Readonly<Required<Omit<Ask, "decoding">> & Pick<Ask, "decoding"> & { text: string }>;

export interface ChainDrafter {
  tokenizer?: number;
  /** The tokens that it expects after the reply's final `tokens`, until `signal` aborts. */
  draft(request: Request, tokens: number[], signal: AbortSignal): AsyncIterator<number> | Iterator<number>;
}

export type Guess = readonly [id: number, confidence: number];

export interface RankedDrafter {
  tokenizer?: number;
  /** What may follow the final `tokens` and the earlier guesses in `path`, the likeliest first. It may be empty. */
  guess(request: Request, tokens: number[], path: number[], signal: AbortSignal): Guess[] | Promise<Guess[]>;
}

/** While it says that it is `loading`, it is not asked. Unless it is `cheap`, it rests when it wins nothing. */
export type Drafter = (ChainDrafter | RankedDrafter) & { readonly loading?: boolean; readonly cheap?: boolean };

export interface Tool {
  name: string;
  description?: string;
  /** A JSON schema for its arguments. */
  parameters?: object;
  /** Refuse a schema that cannot be enforced in full. By default, if a call is required. */
  strict?: boolean;
}

/** One version of a station's notice. With none published, it is empty. */
export interface Notice {
  readonly version: string;
  /** Null on a phone that has no need of it. */
  readonly text: string | null;
  readonly tools: Tool[];
  /** What to put in a request: the text, or else a mark that the cell replaces with it. */
  readonly spelled: string;
  /** A system message of that prompt, and then this notice. */
  after(system: string): string;
}

export interface Cell {
  servers: readonly string[];
  cell: number;
}

export interface PlaceStorage {
  getItem(name: string): string | null;
  setItem(name: string, value: string): void;
}

export interface PhoneOptions {
  servers: readonly string[];
  cell?: number;
  credential: Credential;
  drafter?: Drafter | null;
  tokenizer?: number;
  decode?: ((tokens: number[]) => string) | null;
  /** Where a later run finds its replies' cells. By default `localStorage`, or a folder in Node.js. Null for nowhere. */
  storage?: PlaceStorage | null;
  WebSocket?: WebSocketClass;
}

/** It fires `change` when its final part or its draft change, and when it ends. */
export interface Progress extends EventTarget {
  /** For an operator's `draftcell why`. Null until a cell has admitted or refused the request. */
  readonly id: string | null;
  /** The final tokens so far. */
  readonly tokens: number[];
  /** How many of those this phone had sent as drafts. */
  readonly accepted: number;
  /** Why the cell has told the phone to wait. */
  readonly refusal: string | null;
  /** Set if the drafter has failed. The reply goes on without it. */
  readonly drafterError: Error | null;
  cancel(): void;
}

/** A loop over it gives each final token. Leaving the loop cancels it. */
export interface Reply extends Progress, AsyncIterable<number> {
  readonly request: Request;
  readonly draft: number[];
  readonly finish: Finish | null;
}

/** Takes prompts and gives token ids, one reply at a time. */
export class Phone {
  constructor(options: PhoneOptions);
  readonly primary: string | null;
  /** While there is no primary, why not, if any server has said. */
  readonly trouble: string | null;
  /** Say `isNew` of a request whose seed the app has just drawn, so that a cell in doubt can serve it. */
  ask(request: Ask, options?: { isNew?: boolean }): Reply;
  /** The operator's system prompts, by name. */
  prefixes(): Promise<Record<string, string>>;
  /** The system prompt with which the operator has each chat begin, or "", and any cap on `maxTokens`. */
  rules(): Promise<{ systemPrompt: string; maxReplyTokens: number | null }>;
  /** The station's notice and tools. By default, only a phone that drafts is sent the text. */
  notice(options?: { text?: boolean }): Promise<Notice>;
  move(to: Cell): void;
  close(): void;
}

export class PhoneError extends Error {
  constructor(code: string, message: string, options?: { cause?: unknown });
  readonly code: string;
}

export class HashDrafter implements ChainDrafter {
  constructor(options?: { agreement?: number; tokensPerSecond?: number; modelSeed?: number });
  tokenizer: number;
  draft(request: Request, tokens: number[], signal: AbortSignal): AsyncGenerator<number>;
}

export function hashTarget(request: Ask & { seed: Seed; maxTokens: number }, modelSeed?: number): Promise<number[]>;
export function markersOf(tokenizerJson: object, template?: string): string[];
export function escapeText(text: string, markers: readonly string[]): string;
export function fingerprintOf(tokenizerJson: object): Promise<number>;
export function samplingNoise(seed: Seed, position: number, count: number): Float64Array;
export function noiseAt(seed: Seed, position: number): (id: number) => number;
