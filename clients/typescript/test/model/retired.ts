// Stories of a client that rests while the anchor's key is replaced. Proofs and terms keep the old key, as a thief's would.

import { digest } from "../../src/digest.js";
import { sign } from "./ledger.js";
import { briefly, fails, minute, order, type Scene, type Stories } from "./scene.js";

async function rested(s: Scene): Promise<() => Promise<void>> {
  const [{ id = "" }, client, { chainID, anchor }] = [
    await s.wallet.pay(order(1), "final"),
    s.client(),
    s.cluster.ledger.genesis,
  ];
  await client.receipt(id);
  const key = digest("the new key");
  const hash = digest("kestrel/handover/v1", [chainID, key]);
  for (const node of s.cluster.nodes.slice(1)) node.handovers = [{ key, given: sign(anchor, hash), taken: sign(key, hash) }];
  await s.time.pass(minute);
  return () => fails(client.receipt(id, briefly(3000)), /^GaveUp/);
}

export const retired: Stories = {
  async "of calls at once, none believes the anchor's retired key"(s) {
    const refused = await rested(s);
    s.cluster.anchorDown = true;
    await Promise.all([refused(), refused(), refused()]);
  },

  async "nor does a call after a question that failed"(s) {
    const refused = await rested(s);
    s.cluster.anchorDown = true;
    for (const node of s.cluster.nodes.slice(1)) node.down = true;
    await refused();
    await refused();
  },

  async "nor one that a stolen member answers"(s) {
    await (await rested(s))();
  },
};
