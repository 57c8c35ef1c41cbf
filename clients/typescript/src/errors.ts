/** An error that asking again at once would not mend, so it ends a call. */
export class Lasting extends Error {}

/** A node's error answer. Its code is one of those in docs/api.md. A call throws one only if enough nodes give it. */
export class Refusal extends Lasting {
  override name = "Refusal";
  constructor(
    readonly code: string,
    message: string,
    /** The first block that the node keeps. It can't speak for those before. */
    readonly firstHeight = 1n,
    /** The ledger's code, if it is the ledger that does not take a transaction. */
    readonly refusal = "",
    /** The node's last final block. It can't deny what came later. */
    readonly finalHeight = 0n,
  ) {
    super(`${code.slice(0, 40)}: ${message.slice(0, 400)}`);
  }
}

/** No node can show what was asked for. A payment may still have paid, in history that they no longer keep. */
export class Unknown extends Lasting {
  override name = "Unknown";
}

/** The order may have paid, in history that no listed node keeps. Ask for the same order again with an archive. */
export class NeedsArchive extends Unknown {
  override name = "NeedsArchive";
  constructor(key: string, cause: Unknown) {
    super(`only an archive can tell how ${JSON.stringify(key)} ended: ${cause.message}`, { cause });
  }
}

/** A payee's order is looked up by its key alone. The payer can use that key to pay anyone anything, so give the order's terms. */
export class NeedsTerms extends Lasting {
  override name = "NeedsTerms";
  constructor(key: string) {
    super(`the key ${JSON.stringify(key)} has been used, and only the order's terms can show that this paid the payee`);
  }
}

/** The call's signal ended it, and the message says what each node last answered. A payment that was sent may yet pay. */
export class GaveUp extends Error {
  override name = "GaveUp";
}

/** The order may have paid, or may yet. Ask for the same key again, or cancel it: a new order could pay twice. */
export class Unsettled extends Error {
  override name = "Unsettled";
  constructor(
    readonly key: string,
    cause: unknown,
    gist = "may have paid, or may yet",
  ) {
    super(`the order ${JSON.stringify(key)} ${gist}: ${messageOf(cause)}`, { cause });
  }
}

/** The balance does not cover the order, which stays open. Add money and ask for the same key again, or cancel it. */
export class NoFunds extends Unsettled {
  override name = "NoFunds";
  constructor(key: string, cause: unknown) {
    super(key, cause, "needs more money, and stays open until it is paid or cancelled");
  }
}

/** The order and its fee cost more than is left of a grant's limit or hold. Repeat it later or as the controller, or cancel it. */
export class OverLimit extends Unsettled {
  override name = "OverLimit";
  constructor(key: string, cause: unknown) {
    super(key, cause, "costs more than is left of its grant, and stays open until it is paid or cancelled");
  }
}

/** The grant has been ended or is past its end, or its making is not final. */
export class NoGrant extends Lasting {
  override name = "NoGrant";
}

/** A proposal or a payment request is past its time, and its order is unpaid. */
export class Expired extends Lasting {
  override name = "Expired";
}

/** A proof shows that the order won't be paid under its key. */
export class Ended extends Lasting {
  constructor(
    readonly key: string,
    how: string,
  ) {
    super(`the key ${JSON.stringify(key)} ${how}`);
  }
}

export class Cancelled extends Ended {
  override name = "Cancelled";
  constructor(key: string) {
    super(key, "has been cancelled; a new order needs a new key");
  }
}

/** The key belongs to an order with other terms or another date. Never try it again: that pays once the ledger forgets the date. */
export class KeyReused extends Ended {
  override name = "KeyReused";
  constructor(key: string, other: string) {
    super(key, `is already an order ${other}`);
  }
}

/** An earlier release's plain payments may have paid the order, and the ledger does not know. */
export class OldOrder extends Ended {
  override name = "OldOrder";
}

export class MustMigrate extends Lasting {
  override name = "MustMigrate";
  constructor() {
    super("this key has made plain payments, which may have paid the order, so run `kestrel wallet migrate` for it once");
  }
}

/** The ledger has no record of the payroll that is to be corrected. */
export class NoOrder extends Lasting {
  override name = "NoOrder";
}

/** Another sheet has corrected the payroll. To correct it again, give the name in latest. */
export class Corrected extends Lasting {
  override name = "Corrected";
  constructor(readonly latest: string) {
    super(
      `another sheet has corrected the payroll, and paid rows as ${JSON.stringify(latest)}; to correct it again, give that name`,
    );
  }
}

/** A corrected sheet lacks a row that has paid, so that row may be in it in another form. */
export class PayrollChanged extends Lasting {
  override name = "PayrollChanged";
  constructor(name: string, { to, amount, reference }: { to: string; amount: bigint; reference: bigint }) {
    super(
      `${JSON.stringify(name)} has paid ${amount} to ${to} with reference ${reference}; keep that row in the sheet as it was`,
    );
  }
}

export const hasCode = (error: unknown, ...codes: string[]): error is Refusal =>
  error instanceof Refusal && codes.includes(error.code);

export const messageOf = (error: unknown): string => (error instanceof Error ? error.message : String(error));

export function ensure(holds: unknown, otherwise: string): asserts holds {
  if (!holds) throw new Error(otherwise);
}
