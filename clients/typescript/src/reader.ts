import { ensure } from "./errors.js";
import { numbers, type OrderKey } from "./kinds.js";
import type { Hex } from "./shapes.js";

/** A Reader takes the fields of a transaction or a record one after another. */
export class Reader {
  #at = 0;

  constructor(private readonly bytes: Hex) {}

  take(count: number): Hex {
    ensure(this.#at + 2 * count <= this.bytes.length, "the transaction is cut short");
    this.#at += 2 * count;
    return this.bytes.slice(this.#at - 2 * count, this.#at);
  }

  uint = (count: number): bigint => BigInt(`0x${this.take(count)}`);
  orderKey = (): OrderKey => this.uint(3) * numbers + this.uint(7);

  /** Returns what a function reads, and the bytes that it took. */
  part<T>(read: (reader: Reader) => T): [T, Hex] {
    const from = this.#at;
    return [read(this), this.bytes.slice(from, this.#at)];
  }
}
