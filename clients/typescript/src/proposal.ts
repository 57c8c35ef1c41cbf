// An order that awaits signatures. Its file is in docs/keyholders.md.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import * as v from "valibot";
import { controllersSpace, grantName } from "./access.js";
import { hexOf } from "./digest.js";
import { ensure, Lasting, messageOf } from "./errors.js";
import { type Signer, signed } from "./key.js";
import {
  formatKeyholder,
  isPasskey,
  type Keyholder,
  type Keyholders,
  oneKey,
  packKeyholder,
  unpackKeyholder,
} from "./keyholders.js";
import { nameOfOrder } from "./order.js";
import { assertWith, checkAssertion, type Passkey } from "./passkey.js";
import { Reader } from "./reader.js";
import { Bytes, Hash, type Hex, list, shaped } from "./shapes.js";
import { Draft, type Envelope, orderKeyOf, readDraft, readStep, type Signature, type Step } from "./transaction.js";
import { describeKeyholders, type Hints, nameOfGrant, quoted, wordsOf } from "./words.js";

/** A RemoteKey lies in a service, which can take its time, read what it signs, and refuse. */
export interface RemoteKey {
  readonly keyholder: Keyholder;
  /** Returns the text of a copy that the key has approved. */
  approve(proposal: Proposal, signal?: AbortSignal): Promise<string>;
}

export type Key = Signer | Passkey | RemoteKey;

/** The wallet's keys are too few. Have others approve the proposal, and give that to the client's sendProposal. */
export class Unsigned extends Lasting {
  override name = "Unsigned";
  constructor(
    readonly proposal: Proposal,
    /** The errors of the wallet's own keys. */
    readonly failures: unknown[] = [],
  ) {
    super([`the order lacks ${proposal.lacks().join("; and ")}`, ...failures.map(messageOf)].join("; "));
  }
}

const File = v.strictObject({
  proposal: v.literal(1, "this release knows only version 1"),
  id: v.string(),
  grants: v.optional(v.array(v.string())),
  withdraws_to: v.optional(Hash),
  envelope: Bytes,
  steps: v.array(Bytes),
  signatures: list(
    v.strictObject({
      scheme: v.picklist([1, 2, 3]),
      key: Hash,
      signature: v.pipe(Bytes, v.length(128)),
      authenticator_data: v.optional(Bytes),
      client_data_json: v.optional(Bytes),
    }),
  ),
});

type Role = Keyholders & { name: string };
const sponsorRole = "the sponsor";

export const mayRepeatWords =
  "the order is dated before the proposal begins to count, so it would pay again if it had paid in between; " +
  "cancel it, and then propose the debt under a key of your own with no date";

/** Reports that a wallet would put such a step there. In another space the same ID would be another order. */
function isInItsSpace({ space, grant }: Envelope, step: Step): boolean {
  if (grant) return space !== controllersSpace; // The ledger takes only the grant's.
  if (step.cancels) return true;
  return step.grant || step.control || step.ends?.length ? space === controllersSpace && !step.transfers?.length : !space;
}

export const keyholderOf = (key: Key): Keyholder => {
  if ("address" in key) return shaped(Hash, key.address, "the signer's address");
  return isPasskey(key.keyholder) ? key.keyholder.toLowerCase() : shaped(Hash, key.keyholder, "the keyholder");
};

export async function signWith(key: Signer | Passkey, hash: Hex, signal?: AbortSignal): Promise<Signature> {
  const by = keyholderOf(key);
  if ("address" in key) return Draft.signatureOf(by, await key.sign(hexToBytes(hash)));
  return assertWith({ ...key, keyholder: by }, hash, signal);
}

/** A Proposal travels as JSON.stringify writes it, and its approvers need no network. */
export class Proposal {
  readonly #signatures = new Map<Keyholder, Signature>();
  /** A new controller is among them, though the ledger does not ask for it. An account whose new keys can't sign is lost. */
  readonly #roles: Role[];

  /** @internal Says that this process has checked its since. */
  isProvenUnpaid = false;

  /** @internal */
  constructor(
    readonly id: string,
    readonly draft: Draft,
    readonly hints: Hints,
  ) {
    const [{ payer, keyholders = oneKey(payer), grant, sponsor }, { control }] = [draft.envelope, draft.steps];
    this.#roles = [{ ...keyholders, name: grant ? `the grant ${nameOfGrant(payer, grant, hints)}` : "the account's controller" }];
    if (sponsor) this.#roles.push({ ...(sponsor.keyholders ?? oneKey(sponsor.account)), name: sponsorRole });
    if (control) this.#roles.push({ ...control, name: "the new controller" });
  }

  /** Says whose order it is, who pays its fee, and when it counts. */
  get envelope(): Envelope {
    return this.draft.envelope;
  }

  /** Says all that it does. */
  get steps(): Step[] {
    return this.draft.steps.encoded.map((step) => readStep(new Reader(bytesToHex(step))));
  }

  /** Says all that signing it allows. The words come from the bytes that are signed, so its sender can't choose them. */
  words(): string {
    return wordsOf(this.id, this.draft, this.steps, this.hints);
  }

  /** Says in words which signatures are missing. It is empty once the proposal can be sent. */
  lacks(): string[] {
    return this.#openRoles().map(
      (role) => `${role.need > 1 ? `${role.need} signatures` : "a signature"} for ${role.name}, by ${describeKeyholders(role)}`,
    );
  }

  /** Says that the ledger would not look back as far as the order's date, and that the client's checkProposal has not done so. */
  mayRepeat(): boolean {
    const { date, since } = this.envelope;
    return date > 0n && since > date && !this.isProvenUnpaid && !this.steps[0]?.cancels;
  }

  /** Has a key sign. It refuses a sponsor's signature that would count for more, and a payer's if the proposal may repeat. */
  async approve(key: Key, { signal }: { signal?: AbortSignal } = {}): Promise<void> {
    const by = keyholderOf(key);
    const roles = this.#rolesOf(by);
    if (roles.length > 1 && roles.includes(sponsorRole))
      throw new Error(
        `one signature by ${formatKeyholder(by)} would count for ${roles.join(", and for ")}; a sponsor needs a key of its own`,
      );
    if (roles[0] !== sponsorRole && this.mayRepeat()) throw new Lasting(mayRepeatWords);
    await this.#add(await this.#ask(key, signal));
  }

  /** Adds the signatures of another copy. */
  merge(other: Proposal): void {
    ensure(other.draft.hash === this.draft.hash, "they are not copies of one proposal");
    for (const [by, signature] of other.#signatures) this.#signatures.set(by, signature);
  }

  toJSON(): v.InferInput<typeof File> {
    const { grants, withdrawsTo } = this.hints;
    const signatures = [...this.#signatures.values()].map(({ by, signature, authenticatorData, clientDataJSON }) => ({
      scheme: Number(packKeyholder(by).slice(0, 2)) as 1 | 2 | 3,
      key: by.slice(-64),
      signature,
      authenticator_data: authenticatorData,
      client_data_json: clientDataJSON,
    }));
    const [envelope, steps] = [this.draft.encoded, this.draft.steps.encoded.map(bytesToHex)];
    return { proposal: 1, id: this.id, grants, withdraws_to: withdrawsTo, envelope, steps, signatures };
  }

  /** Takes a proposal from anybody. It checks that the ID, the steps and each signature are the envelope's. */
  static async read(text: string): Promise<Proposal> {
    const file = shaped(File, JSON.parse(text), "the proposal");
    const draft = readDraft(file.envelope, file.steps);
    const { payer, id, date, made } = draft.envelope;
    const name = nameOfOrder(payer, { key: file.id, ...(date > 0n && { placed: new Date(1000 * Number(date)) }) });
    const proposal = new Proposal(file.id, draft, { grants: file.grants, withdrawsTo: file.withdraws_to });
    // A cancel may name an order by its key in the ledger.
    const isByKey = !date && proposal.steps[0]?.cancels && file.id === grantName(orderKeyOf(draft.envelope));
    ensure(
      isByKey || (name.key === file.id && name.id === id && name.date === date && name.made === made),
      `the proposal is not for the order ${quoted(file.id)} that it names`,
    );
    ensure(
      isInItsSpace(draft.envelope, proposal.steps[0] ?? {}),
      `the proposal keeps the ID ${quoted(file.id)} where no wallet would look for it, so it could take effect twice`,
    );
    for (const { scheme, key, signature, authenticator_data, client_data_json } of file.signatures) {
      const by = unpackKeyholder(hexOf(scheme, 1) + key);
      await proposal.#add({ by, signature, authenticatorData: authenticator_data, clientDataJSON: client_data_json });
    }
    return proposal;
  }

  /** @internal Reports whether some keys are enough, if none fails. */
  isWithin(keys: Key[]): boolean {
    const held = keys.map(keyholderOf);
    return this.#openRoles().every((role) => role.keys.filter((key) => held.includes(key)).length >= role.need);
  }

  /** @internal Reports whether the keys that are on this device are enough for the payer. */
  isHeldBy(keys: Key[]): boolean {
    const held = keys.filter((key) => "address" in key || "credential" in key).map(keyholderOf);
    return this.#roles.slice(0, 1).every((role) => role.keys.filter((key) => held.includes(key)).length >= role.need);
  }

  /** @internal Asks each key that is still needed, and passes over one that fails. It returns the signed steps. */
  async gather(keys: Key[], signal: AbortSignal) {
    const failures: unknown[] = [];
    for (const key of keys) {
      if (!this.#openRoles().some((role) => role.keys.includes(keyholderOf(key)))) continue;
      signal.throwIfAborted();
      try {
        const signature = await this.#ask(key, signal);
        // The nodes check a Signer's, and a second check would slow every payment.
        if ("address" in key) this.#signatures.set(signature.by, signature);
        else await this.#add(signature);
      } catch (error) {
        if (keys.length === 1) throw error;
        failures.push(error);
      }
    }
    if (this.#openRoles().length) throw new Unsigned(this, failures);
    return this.draft.signedBy(this.#signatures);
  }

  async #ask(key: Key, signal?: AbortSignal): Promise<Signature> {
    if ("address" in key || "credential" in key) return signWith(key, this.draft.hash, signal);
    const by = keyholderOf(key);
    const signature = (await Proposal.read(await key.approve(this, signal))).#signatures.get(by);
    ensure(signature, `${formatKeyholder(by)} has not signed the copy that it returned`);
    return signature;
  }

  async #add(signature: Signature): Promise<void> {
    const [{ by }, { hash }] = [signature, this.draft];
    this.#rolesOf(by);
    try {
      if (isPasskey(by)) checkAssertion(signature, hash);
      else ensure(await signed(by, hash, signature.signature), "it is not of this envelope");
    } catch (cause) {
      throw new Error(`the signature of ${formatKeyholder(by)} is not valid: ${messageOf(cause)}`, { cause });
    }
    this.#signatures.set(by, signature);
  }

  /** Throws if there are none. */
  #rolesOf(key: Keyholder): string[] {
    const names = this.#roles.filter(({ keys }) => keys.includes(key)).map(({ name }) => name);
    ensure(names.length, `${formatKeyholder(key)} is not one of the order's keyholders`);
    return names;
  }

  /** Leaves in each role only what it lacks. */
  #openRoles(): Role[] {
    return this.#roles.flatMap(({ name, need, keys }) => {
      const silent = keys.filter((key) => !this.#signatures.has(key));
      const more = need - (keys.length - silent.length);
      return more > 0 ? { name, need: more, keys: silent } : [];
    });
  }
}
