/** A node's error answer. Its code is one of those in docs/api.md. A call throws one only if enough nodes give it. */
export class Refusal extends Error {
  override name = "Refusal";
  constructor(
    readonly code: string,
    message: string,
    /** The first block that the node keeps. It can't speak for those before. */
    readonly firstHeight = 1n,
  ) {
    super(`${code.slice(0, 40)}: ${message.slice(0, 400)}`);
  }
}

/** No node can show what was asked for. A payment may still have paid, in history that they no longer keep. */
export class Unknown extends Error {
  override name = "Unknown";
}

/** The call's signal ended it, and the message says what each node last answered. A payment that was sent may yet pay. */
export class GaveUp extends Error {
  override name = "GaveUp";
}

export const hasCode = (error: unknown, ...codes: string[]): error is Refusal =>
  error instanceof Refusal && codes.includes(error.code);

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message : String(error));

export function ensure(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}
