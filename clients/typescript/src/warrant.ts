// The signatures by which an account's controller speaks to the anchor: see docs/ledger-bytes.md.

import { Lasting, messageOf } from "./errors.js";
import { orGiveUp } from "./http.js";
import { type Keyholder, type Keyholders, oneKey, packKeyholders } from "./keyholders.js";
import { type Key, keyholderOf, signWith } from "./proposal.js";
import type { Hex } from "./shapes.js";
import { packSignatures, type Signature } from "./transaction.js";
import type { Records } from "./trie.js";
import { describeKeyholders } from "./words.js";

/** Returns the warrant of a hash, by the controller that the records show. */
export type Warranting = (hash: Hex, records: Records) => Promise<Hex>;

/** It asks for each warrant once, since a passkey's every signature is a prompt. */
export function warrantingBy(keys: Key[], signal: AbortSignal): Warranting {
  const made = new Map<Hex, Hex>();
  return async (hash, { address: account, controller: keyholders = oneKey(account) }) => {
    const prefix = packKeyholders(keyholders);
    const warrant =
      made.get(hash + prefix) ?? prefix + packSignatures({ account, keyholders }, await gather(keys, keyholders, hash, signal));
    made.set(hash + prefix, warrant);
    return warrant;
  };
}

/** A remote key signs only proposals, which a warrant is not. */
async function gather(keys: Key[], controller: Keyholders, hash: Hex, signal: AbortSignal) {
  const [signatures, failures] = [new Map<Keyholder, Signature>(), [] as string[]];
  for (const key of keys) {
    const by = keyholderOf(key);
    if (signatures.size === controller.need || signatures.has(by) || !controller.keys.includes(by)) continue;
    if (!("address" in key || "credential" in key)) continue;
    await orGiveUp(signWith(key, hash, signal), signal, "the signer").then(
      (signature) => signatures.set(by, signature),
      (error: unknown) => failures.push(messageOf(error)),
    );
  }
  if (signatures.size === controller.need) return signatures;
  const lack = `the account's controller is ${describeKeyholders(controller)}, and ${signatures.size} of them have signed here`;
  throw new Lasting([lack, ...failures].join("; "));
}
