import { messageOf, Refusal } from "./errors.js";
import { request, type Server, serverAt, textOf } from "./http.js";
import { Patience } from "./patience.js";
import { Failure, fromJSON } from "./shapes.js";

/** Returns the text of one member's answer, to a post if there is a body. If that is the anchor's refusal, the error has it as its cause. */
export type Get = (path: string, body?: string) => Promise<string>;

/** Members are the URLs of one anchor. Any of them takes any call. */
export class Members {
  readonly patience: Patience;
  readonly #servers: Server[];
  /** Later calls start at the member that last answered. */
  #first = 0;
  /** How long a member is waited for before the next is asked beside it. All get their turn within one patience. */
  readonly #headStartMs: number;

  constructor(list: string | string[], patienceMs: number) {
    this.#servers = (typeof list === "string" ? split(list) : list).map(serverAt);
    if (!this.#servers.length) throw new TypeError("want the anchor's URL, such as http://127.0.0.1:7100");
    this.patience = new Patience(patienceMs, this.#servers.length);
    this.#headStartMs = patienceMs / Math.max(this.#servers.length, 4);
  }

  /** Makes an attempt at every member, and describes those that fail. */
  async failures(signal: AbortSignal, attempt: (get: Get) => Promise<unknown>): Promise<string[]> {
    const trying = this.#servers.map((server) =>
      attempt((path) => get(server, path, signal, this.patience)).then(
        () => [],
        (error: unknown) => [`${server.url}: ${messageOf(error)}`],
      ),
    );
    return (await Promise.all(trying)).flat();
  }

  /** Returns the first attempt to succeed. One that is slow goes on beside the next, until the caller ends the signal. */
  first<T>(signal: AbortSignal, attempt: (get: Get, signal: AbortSignal) => Promise<T>): Promise<T> {
    const waiting = [...this.#servers.slice(this.#first), ...this.#servers.slice(0, this.#first)];
    const failures: string[] = [];
    let timer: ReturnType<typeof setTimeout> | undefined;
    return new Promise<T>((resolve, reject) => {
      const askNext = () => {
        clearTimeout(timer);
        const server = waiting.shift();
        if (!server) return;
        if (waiting.length) timer = setTimeout(askNext, this.#headStartMs);
        attempt((path, body) => get(server, path, signal, this.patience, body), signal).then(
          (answer) => {
            [this.#first, waiting.length] = [this.#servers.indexOf(server), 0];
            clearTimeout(timer);
            resolve(answer);
          },
          (error: unknown) => {
            if (this.#servers.length === 1) return reject(error);
            if (failures.push(`${server.url}: ${messageOf(error)}`) === this.#servers.length)
              reject(new Error(failures.join("; ")));
            askNext();
          },
        );
      };
      askNext();
    });
  }
}

/** A path may hold a comma too, so once any URL names its scheme, only a comma before a scheme parts two. */
const split = (list: string) => list.replace(/[,\s]+$/, "").split(list.includes("://") ? /,(?=\s*\w+:\/\/)/ : ",");

async function get(server: Server, path: string, signal: AbortSignal, patience: Patience, body?: string): Promise<string> {
  const response = await patience.watch(server.url, request(server, path, signal, body), !!body);
  const text = await textOf(response);
  if (response.status === 200) return text;
  throw new Error(`HTTP status ${response.status}`, { cause: refusalIn(text) });
}

/** A gateway's own page holds none. */
function refusalIn(text: string): Refusal | undefined {
  try {
    const { code, message } = fromJSON(Failure, text).error;
    return new Refusal(code, message);
  } catch {
    return undefined;
  }
}
