// Asks for the chain and the key. To ship a wallet, replace this file: bundle your genesis file and URLs, and keep the key in WebCrypto.

import { Client, parseGenesis, type Signer, signerOf } from "../src/index.js";
import { element, onSubmit } from "./forms.js";

/** They are kept only as long as the tab, so that a reload goes on at once. */
interface Settings {
  genesis: string;
  anchor: string;
  nodes: string[];
  seed: string;
}

const kept = "kestrel-settings";

export async function setUp(): Promise<{ client: Client; signer: Signer }> {
  const settings: Settings = JSON.parse(sessionStorage.getItem(kept) ?? "null") ?? (await ask());
  sessionStorage.setItem(kept, JSON.stringify(settings));
  return { client: new Client({ ...settings, genesis: parseGenesis(settings.genesis) }), signer: signerOf(settings.seed) };
}

export function lock(): void {
  sessionStorage.removeItem(kept);
  location.reload();
}

function ask(): Promise<Settings> {
  const form = element<HTMLFormElement>("setup");
  form.hidden = false;
  let warnedOf = "";
  return new Promise((resolve) => {
    onSubmit(form, async (field) => {
      const [text, genesis] = await field("genesis", (text) => [text, parseGenesis(text)] as const);
      const seed = await field("seed", (text) => {
        const seed = text.replace(/["']/g, "");
        signerOf(seed);
        return seed;
      });
      const anchor = await field("anchor", (text) => text);
      const nodes = await field("nodes", (text) => {
        const urls = text.split(/[\s,;]+/).filter(Boolean);
        if (urls.length === 0) throw new Error("give at least one");
        return urls;
      });
      const { usable, problems } = await new Client({ genesis, anchor, nodes }).check();
      // They may only be down for now, and the orders are in the browser, so the same settings are taken the second time.
      const settings = JSON.stringify([text, anchor, nodes]);
      if (problems.length > 0 && warnedOf !== settings) {
        warnedOf = settings;
        const advice = usable
          ? "Some nodes don't work. Open the wallet again to go on without them."
          : "The chain can't be reached. It may be down, or a setting may be wrong. Open the wallet again to see your orders meanwhile.";
        throw new Error([advice, ...problems].join("\n"));
      }
      form.hidden = true;
      resolve({ genesis: text, anchor, nodes, seed });
    });
  });
}
