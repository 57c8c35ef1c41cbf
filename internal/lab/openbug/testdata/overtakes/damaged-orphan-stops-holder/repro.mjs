import { repro, cluster, control, sign, wallet, say, sleep, until } from '../../lib/cluster.mjs';
import { send, becomes } from '../../lib/revoke.mjs';
import { spoil, logOf } from '../../lib/damage.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 3, members: 1, epoch: '3s' }), [holder, peer, joiner] = c.nodes;
  await c.up();
  await c.faults({ hold_proofs: true }); await sleep(1500);
  const heal = c.cut([holder, peer], c.nodes.slice(2)), p = sign(c.chain, wallet(0), wallet(1), 1);
  await send(peer, p, 'committed'); await sleep(3000);
  spoil(holder, p);
  if (control) await becomes(holder, p, 'committed'); // a client's read meets the damage first, and it is mended
  const { fork } = await c.status(c.anchor);
  await c.register(c.nodes.map((n, i) => [n, i < 2 ? 0 : 100]));
  await until('a reset', 40, async () => (await c.status(c.anchor)).fork > fork);
  await c.faults({});
  await send(joiner, sign(c.chain, wallet(5), wallet(1), 1), 'final', 60);
  heal();
  await becomes(joiner, p, 'final', 60);
  if (holder.child) return;
  const cause = logOf(c, holder).at(-1);
  c.start(holder); await sleep(5000);
  say(holder.child ? 'it starts again' : 'it does not start again: ' + logOf(c, holder).at(-1));
  return `the holder exits, though a linked peer has the batch: ${cause}`;
});
