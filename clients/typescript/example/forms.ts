// Forms that keep what was typed, and say which field is wrong.

export const element = <T extends HTMLElement>(id: string) => document.getElementById(id) as T;
export const part = (parent: ParentNode, name: string) => parent.querySelector(`.${name}`) as HTMLElement;
/** Leaves out the nodes' codes, such as not_ready, which the words after them explain. */
export const messageOf = (error: unknown) =>
  (error instanceof Error ? error.message : String(error)).replace(
    /(?<=^|: )(?:[a-z]+(?:_[a-z]+)+|gone|overloaded|internal): /gm,
    "",
  );
export const amountText = (amount: bigint) => amount.toLocaleString("en");

const gists = new WeakMap<Element, string>();

/** Makes a row anew only when its gist changes, or it would lose the focus and the selection. */
export function showRows(list: HTMLElement, rows: { gist: string; make: () => Element }[]): void {
  const shown = new Map([...list.children].map((row) => [gists.get(row), row]));
  const wanted = new Set(rows.map(({ gist }) => gist));
  for (const [gist = "", row] of shown) if (!wanted.has(gist)) row.remove();
  for (const [i, { gist, make }] of rows.entries()) {
    const row = shown.get(gist) ?? make();
    gists.set(row, gist);
    if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
  }
}

/** Reads a whole number as people type it. Groups must be of three, so that 2,50 is never taken for 250. */
export function parseWhole(text: string): bigint {
  if (!/^(\d+|[1-9]\d{0,2}([, _]\d{3})+)$/.test(text.trim())) throw new Error("want a whole number, such as 2500 or 2,500");
  const whole = BigInt(text.replace(/\D/g, ""));
  if (whole >= 2n ** 64n) throw new Error("the number is too large");
  return whole;
}

class FieldError extends Error {
  constructor(
    readonly input: HTMLInputElement,
    cause: unknown,
  ) {
    super(`${input.labels?.[0]?.textContent?.trim()}: ${messageOf(cause)}`);
  }
}

/** Reads a field, and blames it for any error. */
export type Field = <T>(name: string, read: (text: string) => T | Promise<T>) => Promise<T>;

/** The form is off while it acts, so a double click acts once. It is cleared only if that succeeds. */
export function onSubmit(form: HTMLFormElement, act: (field: Field) => Promise<void>): void {
  const fields = form.querySelector("fieldset") as HTMLFieldSetElement;
  const field: Field = async (name, read) => {
    const input = form.elements.namedItem(name) as HTMLInputElement;
    try {
      return await read((await input.files?.[0]?.text()) ?? input.value);
    } catch (error) {
      throw new FieldError(input, error);
    }
  };
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (fields.disabled) return;
    fields.disabled = true;
    part(form, "problem").textContent = "";
    for (const input of form.querySelectorAll("input")) input.ariaInvalid = null;
    const failure = await act(field).then(
      () => form.reset(),
      (error: unknown) => error,
    );
    fields.disabled = false;
    if (failure) part(form, "problem").textContent = messageOf(failure);
    if (failure instanceof FieldError) {
      failure.input.ariaInvalid = "true";
      failure.input.focus();
    }
  });
}
