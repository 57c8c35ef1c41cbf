import { repro, cluster, control, sign, wallet, say, sleep, until } from '../lib/cluster.mjs';
import { send } from '../lib/revoke.mjs';
import { enact, rules, show } from '../lib/rules.mjs';
const sender = wallet(0);
repro(async () => {
  const c = cluster({ nodes: 5, members: 1, epoch: '3s' }), [node] = c.nodes;
  await c.up();
  // Without node 3, all five are a quorum, and the four largest are not.
  await c.register(c.nodes.map((n, i) => [n, [100, 100, 100, 160, 90][i]]));
  await sleep(4000);
  await enact(c, '40s', 'fee=90');
  await enact(c, '20s', 'fee=1', 'max_validators=4');
  await c.stop(c.nodes[3]);
  await sleep(22000);
  if ((await rules(c)).changes[1].begun) throw new Error('the repair was not held up');
  if (!control) await enact(c, '0s', 'fee=1');
  await sleep(22000);
  const before = (await send(node, sign(c.chain, sender, wallet(1), 1), 'final')).fee;
  say(await show(c), before);
  if (+before !== 1) return `a payment paid the overruled fee of ${before}`;
});
