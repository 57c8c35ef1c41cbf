// Replaces the clocks, timers and random numbers, so that a seed gives one run and an hour takes no time.

declare function setImmediate(wake: () => void): void;

interface Timer {
  at: number;
  wake: () => void;
}

export class Time {
  /** The true time, in Unix milliseconds. */
  now = 1_800_000_000_000;
  /** How wrong the wallets' clock is. */
  skewMs = 0;
  #limit = this.now + 7_200_000;
  #sleptMs = 0;
  #timers: Timer[] = [];
  #state: number;

  constructor(seed: number) {
    this.#state = seed;
    Date.now = () => this.now + this.skewMs;
    performance.now = () => this.now - this.#sleptMs;
    Math.random = () => this.random();
    AbortSignal.timeout = (ms) => {
      const controller = new AbortController();
      this.after(ms, () => controller.abort(new Error("timed out")));
      return controller.signal;
    };
    // WebCrypto answers from other threads, in no fixed order.
    const getRandomValues = (bytes: Uint8Array) => {
      bytes.set(bytes.map(() => this.upTo(256)));
      return bytes;
    };
    Object.defineProperty(globalThis, "crypto", { value: { getRandomValues }, configurable: true });
    Object.assign(globalThis, {
      setTimeout: (wake: () => void, ms: number) => this.after(ms, wake),
      clearTimeout: (timer?: Timer) => {
        this.#timers = this.#timers.filter((t) => t !== timer);
      },
    });
  }

  /** A counter, mixed as MurmurHash3 finishes its sums. */
  random(): number {
    this.#state = (this.#state + 0x9e3779b9) | 0;
    let x = Math.imul(this.#state ^ (this.#state >>> 16), 0x85ebca6b);
    x = Math.imul(x ^ (x >>> 13), 0xc2b2ae35);
    return ((x ^ (x >>> 16)) >>> 0) / 2 ** 32;
  }

  chance = (p: number): boolean => this.random() < p;
  upTo = (n: number): number => Math.floor(this.random() * n);
  pick = <T>(items: readonly T[]): T => items[this.upTo(items.length)] as T;
  pass = (ms: number): Promise<void> => new Promise((resolve) => this.after(ms, resolve));

  /** Lets a long time go by in which nothing runs. */
  jump(ms: number): void {
    this.now += ms;
    this.#limit += ms;
  }

  /** Is jump for a device that is suspended, whose monotonic clock stands still. */
  sleep(ms: number): void {
    this.jump(ms);
    this.#sleptMs += ms;
  }

  after(ms: number, wake: () => void): Timer {
    const timer = { at: this.now + Math.ceil(ms), wake };
    this.#timers.splice(this.#timers.findLastIndex((t) => t.at <= timer.at) + 1, 0, timer);
    return timer;
  }

  /** Moves time on whenever nothing else can happen, until the story ends. */
  async run(story: Promise<void>): Promise<void> {
    let ended = false;
    const end = () => {
      ended = true;
    };
    story.then(end, end);
    for (;;) {
      await new Promise<void>(setImmediate);
      if (ended) return story;
      const timer = this.#timers.shift();
      if (!timer || timer.at > this.#limit) throw new Error("the story is stuck");
      this.now = Math.max(this.now, timer.at);
      timer.wake();
    }
  }
}
