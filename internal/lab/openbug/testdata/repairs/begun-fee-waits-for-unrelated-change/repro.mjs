import { repro, cluster, control, sign, wallet, say, sleep, until } from '../../lib/cluster.mjs';
import { send } from '../../lib/revoke.mjs';
import { enact, show } from '../../lib/rules.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, members: 1, epoch: '3s' }), [large, node] = c.nodes, payer = wallet(2);
  const fee = async () => +(await send(node, sign(c.chain, payer, wallet(3), 1), 'final')).fee;
  await c.up();
  await c.register([[large, Math.round(1.6 * node.stake)]]); // under a third of five validators, and over a third of four
  await enact(c, '0s', 'fee=20'); await until('the fee is 20', 30, async () => await fee() === 20);
  await enact(c, '20s', 'fee=2');
  await enact(c, '0s', 'new_accounts=2000', 'max_validators=4');
  if (!control) await c.stop(large);
  await until('the lower fee begins', 60, async () => /^fee +2$/m.test(await show(c)));
  await sleep(15000);
  const paid = await fee();
  say(await show(c), `15 s after the fee of 2 began, a new payment pays ${paid}`);
  if (paid !== 2) return 'a change that has begun, and that nothing overrules, is not made while a later one is held up';
});
