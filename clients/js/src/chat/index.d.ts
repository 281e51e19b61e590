import type {
  Credential,
  Drafter,
  Finish,
  Phone,
  PlaceStorage,
  Progress,
  Sampling,
  Tool,
  WebSocketClass,
} from "../index.js";

export { PhoneError } from "../index.js";
export type { Notice, Tool } from "../index.js";

export interface ToolCall {
  name: string;
  /** As JSON. */
  arguments: string;
}

export interface Message {
  /** "system", "user", "assistant", or "tool" for a call's result. Results follow their calls in the same order. */
  role: string;
  content: string;
  calls?: readonly ToolCall[];
  name?: string;
  /** What the assistant thought before its text. The model's template may show it, or drop it. */
  reasoning?: string;
}

export interface AssistantMessage extends Message {
  role: "assistant";
  calls: ToolCall[];
}

export interface Chat extends Sampling {
  messages: readonly Message[];
  tools?: readonly Tool[];
  toolChoice?: "auto" | "none" | "required" | { name: string };
  parallelCalls?: boolean;
  /** A JSON schema that the reply's text must match. */
  schema?: object;
  /** Turns a reasoning model's thinking on or off. By default the model decides. */
  thinking?: boolean;
  /** Cancels the reply, whose loop then throws the signal's reason. */
  signal?: AbortSignal;
}

/** Plain JSON. It holds the rider's text, and not the token. */
export type Saved = Readonly<Record<string, unknown>>;

/** A loop over it gives its final text from the start, piece by piece. Leaving the loop cancels it. */
export interface ChatReply extends Progress, AsyncIterable<string> {
  /** The final text so far, without any thinking or calls. It only ever grows. */
  readonly text: string;
  /** What a reasoning model has thought so far, before its text. It only ever grows. */
  readonly reasoning: string;
  /** The drafter's guess at the text that follows. */
  readonly draft: string;
  /** For the conversation. It has calls only once `finish` is "calls". */
  readonly message: AssistantMessage;
  readonly finish: Finish | "calls" | null;
  /** For `client.resume`. */
  readonly saved: Saved;
  whole(): Promise<AssistantMessage>;
}

export interface Client extends Pick<Phone, "primary" | "trouble" | "prefixes" | "rules" | "notice" | "close"> {
  readonly station: string;
  readonly model: string;
  /** For a later `connect`. */
  readonly knownServers: string[];
  chat(chat: Chat): ChatReply;
  /** That many replies to the chat, in turn. Taking the next cancels one that is unfinished. */
  choices(chat: Chat, n: number): Iterable<ChatReply>;
  resume(saved: Saved, options?: { signal?: AbortSignal }): ChatReply;
  /** Waits for the drafter to load, and lets it read the start of the chats to come. Says whether there is one. */
  prepare(start?: Chat): Promise<boolean>;
  move(station: string): Promise<void>;
}

export interface SmallModel {
  kind: "model";
  /** How much of a prompt's end it reads, beyond any start that it holds already. */
  promptTokens?: number;
  /** The address of onnxruntime-web's `ort.wasm.min.mjs`. It is needed only with a bundler. */
  runtime?: string | URL;
}

export interface ConnectOptions {
  url: string | URL;
  /** By default, that of the server that answers. */
  station?: string;
  token: Credential;
  /** An earlier client's, which are asked if `url` does not answer. They are sent the token. */
  knownServers?: readonly string[];
  /** By default "ngrams", if the station publishes a table. */
  drafter?: "ngrams" | "model" | SmallModel | (Drafter & { prepare?(text: string): unknown; close?(): void }) | null;
  /** How long to try to reach the station. 30,000 by default. */
  patienceMs?: number;
  /** Where a later run finds its replies' cells. By default `localStorage`, or a folder in Node.js. Null for nowhere. */
  storage?: PlaceStorage | null;
  WebSocket?: WebSocketClass;
}

export function connect(options: ConnectOptions): Promise<Client>;
