// Requests that a browser sends without a preflight unless they have an API key or a payroll, and that no server can hold up or flood.

import { ensure, GaveUp } from "./errors.js";
import { checkMayHaveKey } from "./inclear.js";

/** Bounds what one node can cost by answering a little at a time. */
export const staysInPatiences = 10;

/** A Server is where an API is. Its URL holds no secret, so errors may show it. */
export interface Server {
  url: string;
  headers: Record<string, string>;
}

/** Reads the URL of an API as it may have been typed: with spaces, a last slash, no scheme, or an API key. */
export function serverAt(text: string): Server {
  const typed = text.includes("://") ? text.trim() : `http://${text.trim()}`;
  const url = URL.canParse(typed) ? new URL(typed) : undefined;
  if (!url || !/^https?:$/.test(url.protocol) || url.host.includes(",") || url.search) {
    throw new TypeError("want a URL such as http://127.0.0.1:7101, with no query");
  }
  const key = url.password || url.username;
  return { url: url.origin + url.pathname.replace(/\/+$/, ""), headers: key ? { Authorization: `Bearer ${key}` } : {} };
}

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

function tellListeners(this: AbortSignal): void {
  for (const listener of listeners.get(this) ?? []) listener();
}

/** Returns the call that undoes it. All share one of the signal's own listeners, since Node warns of a signal that has many. */
function onAbort(signal: AbortSignal, listener: () => void): () => void {
  const all = listeners.get(signal) ?? new Set();
  listeners.set(signal, all.add(listener));
  signal.addEventListener("abort", tellListeners);
  if (signal.aborted) listener();
  return () => {
    if (all.delete(listener) && !all.size) signal.removeEventListener("abort", tellListeners);
  };
}

/** It ends with its parent too, and must be ended. With AbortSignal.any, Node 20 would keep it for as long as the parent. */
export function childOf(parent: AbortSignal): AbortController {
  const child = new AbortController();
  const leave = onAbort(parent, () => child.abort(parent.reason));
  onAbort(child.signal, leave);
  return child;
}

/** A Watchdog ends its signal once its time is up, or as soon as its parent ends. */
export class Watchdog {
  readonly signal: AbortSignal;
  readonly #controller: AbortController;
  #timer?: ReturnType<typeof setTimeout>;

  constructor(parent: AbortSignal, ms: number) {
    this.#controller = childOf(parent);
    this.signal = this.#controller.signal;
    this.allow(ms);
  }

  allow(ms: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#controller.abort(new Error(`no answer in ${ms} ms`)), ms);
  }

  /** Also drops whatever is left of the answer. */
  end(): void {
    clearTimeout(this.#timer);
    this.#controller.abort();
  }
}

export async function within<T>(
  parent: AbortSignal,
  ms: number,
  work: (signal: AbortSignal, watchdog: Watchdog) => Promise<T>,
): Promise<T> {
  const watchdog = new Watchdog(parent, ms);
  try {
    return await work(watchdog.signal, watchdog);
  } finally {
    watchdog.end();
  }
}

/** Waits for work that takes no signal, but only until the signal ends. */
export function orGiveUp<T>(work: Promise<T>, signal: AbortSignal, what: string): Promise<T> {
  return new Promise((resolve, reject) => {
    const leave = onAbort(signal, () => reject(new GaveUp(`gave up waiting for ${what}`, { cause: signal.reason })));
    void work.then(resolve, reject).finally(leave);
  });
}

/** Turns let only so many calls run at once. */
export class Turns {
  readonly #waiting: (() => void)[] = [];

  constructor(private free: number) {}

  get areTaken(): boolean {
    return !this.free;
  }

  async take<T>(call: () => Promise<T>): Promise<T> {
    if (this.free) this.free--;
    else await new Promise<void>((resolve) => this.#waiting.push(resolve));
    try {
      return await call();
    } finally {
      const next = this.#waiting.shift();
      if (next) next();
      else this.free++;
    }
  }
}

/** Ends early, and quietly, with the signal. */
export const sleep = (ms: number, signal: AbortSignal): Promise<void> =>
  orGiveUp(new Promise<void>((resolve) => setTimeout(resolve, ms)), signal, "a pause").catch(() => {});

/** JSON, or transactions in binary. */
export type Body = string | Uint8Array<ArrayBuffer>;

/** Gets a path, or posts the body to it. A server must not be able to send its clients anywhere else. */
export async function request(server: Server, path: string, signal: AbortSignal, body: Body | null = null): Promise<Response> {
  if (server.headers.Authorization) await orGiveUp(checkMayHaveKey(server.url), signal, "its address");
  const response = await fetch(server.url + path, {
    headers: { ...server.headers, ...(body instanceof Uint8Array && { "Content-Type": "application/vnd.kestrel.transactions" }) },
    method: body ? "POST" : "GET",
    body,
    signal,
    // With "error", Node no longer passes an abort on to the body once it has collected garbage.
    redirect: "manual",
    credentials: "omit",
    referrerPolicy: "no-referrer",
  });
  ensure(response.type !== "opaqueredirect" && !response.headers.has("Location"), "it redirects to another URL");
  return response;
}

/** Yields an answer's text as it arrives. */
export async function* chunksOf(response: Response): AsyncGenerator<string> {
  const reader = response.body?.getReader();
  const decoder = new TextDecoder();
  for (let read = await reader?.read(); read?.value; read = await reader?.read()) {
    yield decoder.decode(read.value, { stream: true });
  }
}

/** No honest answer comes near the default limit. */
export async function textOf(response: Response, onChunk?: () => void, mostBytes = 8 << 20): Promise<string> {
  let text = "";
  for await (const chunk of chunksOf(response)) {
    text += chunk;
    onChunk?.();
    ensure(text.length <= mostBytes, `its answer is over ${mostBytes >> 20} MiB`);
  }
  return text;
}
