// Where a wallet keeps the anchor's newer keys, and where earlier releases kept their book of orders.

/** A Store keeps texts by name. */
export interface Store {
  /** Replaces a text in one step, with no other update in between, and resolves once the new one is saved. */
  update(name: string, change: (text: string | undefined) => string): Promise<void>;
  /** Lists the names that start with a prefix. Only exportBook needs it. */
  names?(prefix: string): Promise<string[]>;
}

const database = "kestrel-client-book";
/** Version 0.1 kept its records under a name that a site may also use for a database of its own. */
const formerDatabase = "kestrel";
const table = "records";

/** Keeps texts in IndexedDB, which all the tabs of a site share. localStorage has no step that another tab can't enter. */
export function browserStore(): Store {
  // A browser that is short of room clears the data of sites that have not asked. Workers and insecure pages can't ask.
  void globalThis.navigator?.storage?.persist?.().catch(() => {});
  return {
    async update(name, change) {
      const opening = indexedDB.open(database);
      opening.onupgradeneeded = () => opening.result.createObjectStore(table);
      const db = await resultOf(opening);
      try {
        const transaction = db.transaction(table, "readwrite", { durability: "strict" });
        const before: string | undefined = await resultOf(transaction.objectStore(table).get(name));
        const after = change(before);
        if (after !== (before ?? "")) transaction.objectStore(table).put(after, name);
        await new Promise((resolve, reject) => {
          transaction.oncomplete = resolve;
          transaction.onabort = () => reject(transaction.error);
        });
      } finally {
        db.close();
      }
    },
  };
}

/** Keeps texts only as long as the program runs. */
export function memoryStore(): Store {
  const texts = new Map<string, string>();
  return { update: async (name, change) => void texts.set(name, change(texts.get(name))) };
}

/** Returns the texts whose names have a prefix, in the databases of all releases. */
export async function browserTexts(prefix: string): Promise<Map<string, string>> {
  const texts = new Map<string, string>();
  const range = IDBKeyRange.bound(prefix, `${prefix}\uffff`);
  // Opening a database would create it.
  const present = (await indexedDB.databases()).map(({ name }) => name);
  for (const name of [formerDatabase, database].filter((name) => present.includes(name))) {
    const db = await resultOf(indexedDB.open(name));
    try {
      if (!db.objectStoreNames.contains(table)) continue;
      const kept = db.transaction(table).objectStore(table);
      const [names, all] = await Promise.all([resultOf(kept.getAllKeys(range)), resultOf(kept.getAll(range))]);
      for (const [i, name] of names.entries()) if (all[i]) texts.set(String(name), all[i]);
    } finally {
      db.close();
    }
  }
  return texts;
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
