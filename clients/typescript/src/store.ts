// Where a wallet keeps its book.

/** A Store keeps texts by name. */
export interface Store {
  /** Replaces a text in one step, with no other update in between, and resolves once the new one is saved. */
  update(name: string, change: (text: string | undefined) => string): Promise<void>;
  /** Lists the names that start with a prefix. A wallet needs it only if a release that paid by nonces left over 100 orders in the store. */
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

/** Keeps texts only as long as the program runs, so its wallet must ask the chain again. */
export function memoryStore(): Store {
  const texts = new Map<string, string>();
  return { update: async (name, change) => void texts.set(name, change(texts.get(name))) };
}

function opened(): Promise<IDBDatabase> {
  const opening = indexedDB.open(database);
  opening.onupgradeneeded = () => opening.result.createObjectStore(table);
  return resultOf(opening);
}

interface Step {
  name: string;
  change: (text: string | undefined) => string | undefined;
  resolve: (changed: boolean) => void;
  reject: (error: unknown) => void;
}

/** The steps of the transaction that awaits its turn. Turns pass slowly among busy tabs, so steps that wait share one. */
let waiting: Step[] | undefined;

/** Reports whether the change gave a text to save. */
function updateText(name: string, change: Step["change"]): Promise<boolean> {
  return new Promise((resolve, reject) => {
    const step = { name, change, resolve, reject };
    if (waiting) waiting.push(step);
    else void takeTurn(step);
  });
}

async function takeTurn(first: Step): Promise<void> {
  const steps = [first];
  waiting = steps;
  let db: IDBDatabase | undefined;
  try {
    db = await opened();
    const transaction = db.transaction(table, "readwrite", { durability: "strict" });
    const texts = transaction.objectStore(table);
    const latest = new Map<string, string | undefined>([[first.name, await resultOf(texts.get(first.name))]]);
    waiting = undefined;
    const changed = new Set<Step>();
    for (const step of steps) {
      if (!latest.has(step.name)) latest.set(step.name, await resultOf(texts.get(step.name)));
      try {
        const after = step.change(latest.get(step.name));
        if (after === undefined) continue;
        if (after !== latest.get(step.name)) texts.put(after, step.name);
        latest.set(step.name, after);
        changed.add(step);
      } catch (error) {
        step.reject(error);
      }
    }
    await new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    for (const step of steps) step.resolve(changed.has(step));
  } catch (error) {
    if (waiting === steps) waiting = undefined;
    for (const step of steps) step.reject(error);
  } finally {
    db?.close();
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
