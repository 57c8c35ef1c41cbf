import { repro, cluster, control, sign, wallet, say, sleep, until } from '../../lib/cluster.mjs';
import { send } from '../../lib/revoke.mjs';
import { enact, rules, show } from '../../lib/rules.mjs';
const sender = wallet(0);
repro(async () => {
  const c = cluster({ nodes: 5, members: 1, epoch: '3s' }), [node] = c.nodes, [anchor] = c.members;
  await c.up();
  const fee = async () => +(await send(node, sign(c.chain, sender, wallet(1), 1), 'final')).fee;
  // Without node 3, all five are a quorum, and the four largest are not.
  await c.register(c.nodes.map((n, i) => [n, [100, 100, 100, 160, 90][i]]));
  await sleep(4000);
  await enact(c, '16s', 'fee=90');
  await enact(c, '16s', 'fee=1', 'max_validators=4');
  await c.stop(c.nodes[3]); await sleep(10000);
  await c.stop(anchor); await sleep(10000); c.start(anchor);
  await fee(); await sleep(2000);
  if (await fee() !== 1 || (await rules(c)).changes.some(x => x.begun)) throw new Error('the changes were not held up: ' + await show(c));
  if (!control) await enact(c, '0s', 'fee=1');
  await sleep(8000);
  const paid = await fee();
  say(await show(c));
  if (paid !== 1) return `the rules in force have a fee of ${(await rules(c)).in_force.fee}, and a payment is final with a fee of ${paid}`;
});
