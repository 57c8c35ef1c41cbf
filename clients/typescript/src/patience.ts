const mostGrowth = 4;

/** How long a slow answer keeps the patience long. Others are quick meanwhile only because their connections are open. */
const slowLastsMs = 60_000;

/** Patience grows while none of some servers answers, since Node drops the look-up of a name with its request. */
export class Patience {
  #ms: number;
  /** How long each server's request lasted, of those that were made and have failed since the last answer. */
  readonly #failed = new Map<string, number>();
  #answeredAt = -Infinity;
  #slowAt = -Infinity;

  constructor(
    private readonly leastMs: number,
    private readonly servers: number,
  ) {
    this.#ms = leastMs;
  }

  get ms(): number {
    return this.#ms;
  }

  /** Learns from a request that has just begun. The time of one that the server may hold shows nothing. */
  async watch(url: string, request: Promise<Response>, mayBeHeld = false): Promise<Response> {
    const began = performance.now();
    try {
      const response = await request;
      this.#answered(mayBeHeld ? 0 : performance.now() - began);
      return response;
    } catch (error) {
      if (began > this.#answeredAt) this.#fail(url, performance.now() - began);
      throw error;
    }
  }

  #answered(tookMs: number): void {
    this.#failed.clear();
    this.#answeredAt = performance.now();
    if (tookMs > this.leastMs) this.#slowAt = this.#answeredAt;
    if (this.#answeredAt - this.#slowAt > slowLastsMs) this.#ms = this.leastMs;
  }

  #fail(url: string, tookMs: number): void {
    this.#failed.set(url, tookMs);
    if (this.#failed.size < this.servers || Math.max(...this.#failed.values()) < 0.75 * this.#ms) return;
    this.#failed.clear();
    this.#ms = Math.min(2 * this.#ms, mostGrowth * this.leastMs);
  }
}
