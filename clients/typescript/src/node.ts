import { ensure, Refusal } from "./errors.js";
import { type Body, request, type Server, staysInPatiences, Turns, textOf, within } from "./http.js";
import type { Patience } from "./patience.js";
import { Failure, fromJSON, type Hex, type Shape } from "./shapes.js";

/** How much of the chain a node had when it answered. */
export interface Covers {
  fork: bigint;
  first: bigint;
  final: bigint;
  height: bigint;
  cutOff: boolean;
}

interface Asking {
  /** With one, the call is a post. */
  body?: Body;
  /** How long the node may hold its answer. */
  heldMs?: number;
  mostBytes?: number;
}

export const cutOff = "it is cut off from the validators, so what it knows may be stale";

const unauthorized = 401;
const tooManyRequests = 429;
const longestRestMs = 30_000;
const mostSlack = 32;
const mostTries = 64;

const coversForm = /^chain=(\w{64}) fork=(\d{1,20}) first=(\d{1,20}) final=(\d{1,20}) height=(\d{1,20}) cut_off=(true|false)/;

/** A Node is one node's API. It checks that an answer is of this chain and in its shape, and no more. */
export class Node {
  /** Whether the last request was answered. */
  reachable = false;
  /** Whether its last answer took longer than a patience to arrive, once it had begun. */
  drips = false;
  /** For the calls that it holds. A browser has six connections to a node for all its tabs, and other calls need some. */
  readonly turns = new Turns("process" in globalThis ? Number.POSITIVE_INFINITY : 3);
  /** What it last called itself. */
  #name: string | undefined;
  /** How often it may yet be asked again for what is pruned. That has no end once its URL has led to several nodes. */
  #probes = 24;
  /** How many times the usual stay a long answer gets. It grows each time that one was still arriving. */
  #slack = 1;
  /** When it last gave its time, by performance.now(). */
  datedAt = Number.NEGATIVE_INFINITY;
  /** What must be added to performance.now() to get the node's time. Unlike the device's clock, that never jumps. */
  #clock: { least: number; most: number } | undefined;
  /** Until when a busy node wants no posts, and no reads. */
  readonly #busy = new Map<boolean, { until: number; refusal: Error }>();

  constructor(
    private readonly server: Server,
    private readonly chainID: Hex,
    private readonly patience: Patience,
  ) {}

  get patienceMs(): number {
    return this.patience.ms;
  }

  get url(): string {
    return this.server.url;
  }

  /** Tells apart the nodes behind URLs. */
  get name(): string {
    return this.#name ?? this.url;
  }

  /** The least by which the node's clock is ahead of this device's, or if negative, behind it. */
  get aheadMs(): number | undefined {
    const own = Date.now() - performance.now();
    return this.#clock && Math.max(this.#clock.least - own, Math.min(0, this.#clock.most - own));
  }

  /** Asks once, until the node falls silent, so that a slow link costs only time. */
  ask<T>(path: string, shape: Shape<T>, signal: AbortSignal, { body, heldMs = 0, mostBytes }: Asking = {}) {
    const [{ patienceMs }, asked] = [this, performance.now()];
    const stayMs = heldMs + staysInPatiences * patienceMs * (mostBytes ? this.#slack : 1);
    return within(signal, stayMs, (stay) =>
      within(stay, heldMs + patienceMs, async (signal, silence) => {
        const { response, covers } = await this.open(path, signal, body, heldMs > 0);
        silence.allow(patienceMs);
        const began = performance.now();
        const isLate = () => performance.now() - began > patienceMs;
        const onChunk = () => {
          silence.allow(patienceMs);
          this.drips ||= isLate();
        };
        const text = await textOf(response, onChunk, mostBytes).catch((error: unknown) => {
          if (mostBytes && stay.aborted && performance.now() - asked >= 0.9 * stayMs)
            this.#slack = Math.min(2 * this.#slack, mostSlack);
          throw error;
        });
        this.drips = isLate();
        if (mostBytes && !this.drips) this.#slack = 1;
        return { said: fromJSON(shape, text), covers };
      }),
    );
  }

  /** Is ask for an answer that is so many bytes, and no JSON. */
  download(path: string, size: number, signal: AbortSignal): Promise<Uint8Array> {
    return within(signal, this.patienceMs, async (signal, silence) => {
      const [body, reader] = [new Uint8Array(size), (await this.open(path, signal)).response.body?.getReader()];
      for (let filled = 0; filled < size; silence.allow(this.patienceMs)) {
        const chunk = (await reader?.read())?.value;
        ensure(chunk && filled + chunk.length <= size, `its answer is not ${size} bytes long`);
        body.set(chunk, filled);
        filled += chunk.length;
      }
      return body;
    });
  }

  /** Is download for an answer of any length, which the node may hold for a patience, and then send for so long. */
  downloadAll(path: string, mostBytes: number, stayMs: number, signal: AbortSignal): Promise<Uint8Array<ArrayBuffer>> {
    const { patienceMs } = this;
    return within(signal, patienceMs + stayMs, (stay) =>
      within(stay, 2 * patienceMs, async (signal, silence) => {
        const reader = (await this.open(path, signal, undefined, true)).response.body?.getReader();
        const chunks: Uint8Array<ArrayBuffer>[] = [];
        for (let size = 0, read = await reader?.read(); read?.value; read = await reader?.read()) {
          silence.allow(patienceMs);
          chunks.push(read.value);
          size += read.value.length;
          ensure(size <= mostBytes, `its answer is over ${mostBytes >> 20} MiB`);
        }
        return new Uint8Array(await new Blob(chunks).arrayBuffer());
      }),
    );
  }

  /** Returns an answer whose body is unread, if it is a success. What is pruned is asked for again, since a balancer may also lead to an archive. */
  async open(path: string, signal: AbortSignal, body?: Body, mayBeHeld = false): Promise<{ response: Response; covers: Covers }> {
    for (let tries = 1, end = performance.now() + this.patienceMs / 2; ; tries++) {
      const named = this.#name;
      try {
        return await this.#openOnce(path, signal, body, mayBeHeld);
      } catch (error) {
        if (!(error instanceof Refusal && error.code === "gone" && error.firstHeight > 1n)) throw error;
        if (named && named !== this.#name) this.#probes = Number.POSITIVE_INFINITY;
        if (this.#probes-- <= 0 || tries >= mostTries || performance.now() > end) throw error;
      }
    }
  }

  async #openOnce(path: string, signal: AbortSignal, body: Body | undefined, mayBeHeld: boolean) {
    const busy = this.#busy.get(!!body);
    if (busy && performance.now() < busy.until) throw busy.refusal;
    const response = await this.patience.watch(this.url, this.#request(path, signal, body), mayBeHeld || !!body);
    const [, chainID, fork = 0, first = 0, final = 0, height = 0, isCutOff] =
      coversForm.exec(response.headers.get("Kestrel-Covers") ?? "") ?? [];
    if (response.status === unauthorized)
      throw new Refusal("unauthorized", "it needs an API key that it knows, as in https://NAME:KEY@HOST");
    if (!chainID) throw this.#fromGateway(response);
    if (chainID !== this.chainID) throw new Refusal("wrong_chain", `it is a node of chain ${chainID}, not ${this.chainID}`);
    const covers = {
      fork: BigInt(fork),
      first: BigInt(first),
      final: BigInt(final),
      height: BigInt(height),
      cutOff: isCutOff === "true",
    };
    if (response.status === 200) return { response, covers };
    const { code, message, refusal: why, retry_after_ms = 0n } = fromJSON(Failure, await textOf(response)).error;
    ensure(!covers.cutOff || (code !== "not_found" && code !== "gone"), cutOff);
    const refusal = new Refusal(code, message, covers.first, why, covers.final);
    const until = performance.now() + Math.min(Number(retry_after_ms), longestRestMs);
    if (response.status === tooManyRequests) this.#busy.set(!!body, { until, refusal });
    throw refusal;
  }

  /** Returns the error for an answer that is not the node's own. After a 429, nothing is sent for as long as it asks. */
  #fromGateway({ status, headers }: Response): Error {
    const refusal = new Error(`HTTP status ${status}, with no Kestrel-Covers header`);
    if (status !== tooManyRequests) return refusal;
    const until = performance.now() + Math.min(1000 * (Number(headers.get("Retry-After")) || 1), longestRestMs);
    for (const posts of [true, false]) this.#busy.set(posts, { until, refusal });
    return refusal;
  }

  async #request(path: string, signal: AbortSignal, body?: Body): Promise<Response> {
    const asked = performance.now();
    try {
      const response = await request(this.server, path, signal, body);
      // The header is cut to a whole second, and was written at some time between the request and the answer.
      const dated = Date.parse(response.headers.get("Date") ?? "");
      if (dated) this.#clock = { least: dated - performance.now(), most: dated + 1000 - asked };
      if (dated) this.datedAt = performance.now();
      this.#name = response.headers.get("Kestrel-Node") ?? this.#name;
      this.reachable = true;
      return response;
    } catch (error) {
      this.reachable = false;
      throw error;
    }
  }
}
