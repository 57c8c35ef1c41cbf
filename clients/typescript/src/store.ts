// Where a wallet keeps its book.

/** A Store keeps texts by name. */
export interface Store {
  /** Replaces a text in one step, with no other update in between, and resolves once the new one is saved. */
  update(name: string, change: (text: string | undefined) => string): Promise<void>;
  /** Lists the names that start with a prefix. Only a book of the last release that has shelved orders needs it, once. */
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
      const changed = await updateText(name, (text) => (text === undefined ? undefined : change(text)));
      if (changed) return;
      const former = await formerText(name);
      await updateText(name, (text) => change(text ?? former));
    },
    async names(prefix) {
      const db = await opened();
      const range = IDBKeyRange.bound(prefix, `${prefix}\uffff`);
      const names = await resultOf(db.transaction(table).objectStore(table).getAllKeys(range)).finally(() => db.close());
      return names.map(String);
    },
  };
}

/** Keeps texts only as long as the program runs, so its wallet forgets its orders. */
export function memoryStore(): Store {
  const texts = new Map<string, string>();
  return { update: async (name, change) => void texts.set(name, change(texts.get(name))) };
}

function opened(): Promise<IDBDatabase> {
  const opening = indexedDB.open(database);
  opening.onupgradeneeded = () => opening.result.createObjectStore(table);
  return resultOf(opening);
}

/** Reports whether the change gave a text to save. */
async function updateText(name: string, change: (text: string | undefined) => string | undefined): Promise<boolean> {
  const db = await opened();
  try {
    const transaction = db.transaction(table, "readwrite", { durability: "strict" });
    const texts = transaction.objectStore(table);
    const before: string | undefined = await resultOf(texts.get(name));
    const after = change(before);
    if (after !== undefined && after !== before) texts.put(after, name);
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    return after !== undefined;
  } finally {
    db.close();
  }
}

async function formerText(name: string): Promise<string | undefined> {
  // Opening a database would create it.
  if (!(await indexedDB.databases()).some((db) => db.name === formerDatabase)) return undefined;
  const db = await resultOf(indexedDB.open(formerDatabase));
  try {
    if (!db.objectStoreNames.contains(table)) return undefined;
    return await resultOf(db.transaction(table).objectStore(table).get(name));
  } finally {
    db.close();
  }
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
