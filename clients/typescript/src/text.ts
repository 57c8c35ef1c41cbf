import { Lasting, messageOf } from "./errors.js";
import { orGiveUp } from "./http.js";
import { type Shape, shaped, toJSON } from "./shapes.js";
import type { Store } from "./store.js";

/** A Text is one value in a store. Each must be true by itself, since a browser may lose all of them between any two steps. */
export class Text<T> {
  constructor(
    private readonly store: Store,
    private readonly name: string,
    private readonly shape: Shape<T>,
  ) {}

  read = (signal: AbortSignal): Promise<T | undefined> => this.#update(signal, (value) => value, false);

  /** Replaces the value in one step, and returns the new one. */
  change<Next extends T>(signal: AbortSignal, change: (value: T | undefined) => Next): Promise<Next> {
    return this.#update(signal, change, true);
  }

  async #update<Next>(signal: AbortSignal, change: (value: T | undefined) => Next, saves: boolean): Promise<Next> {
    let next!: Next;
    const updating = this.store.update(this.name, (text = "") => {
      signal.throwIfAborted(); // The caller has been told that nothing happened.
      next = change(text ? this.#parse(text) : undefined);
      return saves ? toJSON(next) : text;
    });
    const failed = (cause: unknown) => Promise.reject(new Lasting(`the wallet's store: ${messageOf(cause)}`, { cause }));
    await orGiveUp(updating.catch(failed), signal, "the wallet's store");
    return next;
  }

  #parse(text: string): T {
    try {
      return shaped(this.shape, JSON.parse(text));
    } catch (cause) {
      throw new Error(`the text ${this.name} is damaged, or of a later version: ${messageOf(cause)}`, { cause });
    }
  }
}
