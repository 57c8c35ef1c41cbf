// What a wallet has signed, kept so that no tab or reload takes the same nonce twice.

import * as v from "valibot";
import { fromJSON, Payment, toJSON, Uint } from "./shapes.js";

/** A Store keeps texts by name. */
export interface Store {
  /** Replaces a text in one step, with no other update in between, and resolves once the new one is saved. */
  update(name: string, change: (text: string | undefined) => string): Promise<void>;
}

/** Keeps texts in IndexedDB, which all the tabs of a site share. localStorage has no step that another tab can't enter. */
export function browserStore(): Store {
  return {
    update: (name, change) =>
      new Promise((resolve, reject) => {
        const opening = indexedDB.open("kestrel");
        opening.onupgradeneeded = () => opening.result.createObjectStore("records");
        opening.onerror = () => reject(opening.error);
        opening.onsuccess = () => {
          const transaction = opening.result.transaction("records", "readwrite", { durability: "strict" });
          const records = transaction.objectStore("records");
          const reading = records.get(name);
          reading.onsuccess = () => {
            try {
              records.put(change(reading.result), name);
            } catch (error) {
              reject(error);
            }
          };
          transaction.oncomplete = () => resolve();
          transaction.onabort = () => reject(transaction.error);
          opening.result.close();
        };
      }),
  };
}

/** Keeps texts only as long as the program runs, so its wallet must be its key's only one. */
export function memoryStore(): Store {
  const texts = new Map<string, string>();
  return { update: async (name, change) => void texts.set(name, change(texts.get(name))) };
}

const Claim = v.object({ payment: Payment, sent: v.boolean() });
export type Claim = v.InferOutput<typeof Claim>;

/** Every nonce under the floor is used for good. The claims hold those above it, until they are settled. */
const Record = v.object({ floor: Uint, claims: v.array(Claim) });
export type Record = v.InferOutput<typeof Record>;

/** Changes a record in one step, and returns what the change returned. */
export async function edit<T>(store: Store, name: string, change: (record: Record) => T): Promise<T> {
  let result!: T;
  await store.update(name, (text) => {
    const record = text ? fromJSON(Record, text) : { floor: 0n, claims: [] };
    result = change(record);
    return toJSON({ ...record, claims: record.claims.filter(({ payment }) => payment.nonce >= record.floor) });
  });
  return result;
}
