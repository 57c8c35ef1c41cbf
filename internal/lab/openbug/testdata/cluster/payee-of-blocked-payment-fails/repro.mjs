import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, until, say } from '../../lib/cluster.mjs';
import { revoke, send, becomes, balance, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners, [boss, shop, other] = [0, 1, 2].map(wallet), bob = keyOf(crypto.randomBytes(32));
  await c.up();
  await send(old, sign(c.chain, boss, bob, 10), 'final');
  let brief, wage, rent, marker;
  await revoke(c, [old], joiners, async () => {
    await send(old, brief = sign(c.chain, boss, other, 1, { life: 8 }), 'committed');
    await send(old, wage = sign(c.chain, boss, bob, 1000), 'committed');
    await send(old, rent = sign(c.chain, bob, shop, 900), 'committed');
    await send(old, marker = sign(c.chain, other, shop, 1), 'committed');
  });
  await until('nonce 1 expires', 20, () => now() > brief.body.expires + 1);
  const closeGap = () => send(node, sign(c.chain, boss, other, 1, { nonce: 1 }), 'final');
  // The trigger: the boss signs nonce 1 again only once the holder says `dropped`, and not before the holder is back.
  if (control) await closeGap();
  c.start(old);
  await becomes(old, brief, 'dropped', 60); await becomes(node, marker, 'committed|final', 60);
  if (!control) await closeGap();
  const [first, second] = [await becomes(node, wage, 'final|dropped'), await becomes(node, rent, 'final|dropped')];
  say(`Bob's wage: ${told(first)}, at height ${first.height}. His rent, which had followed it: ${told(second)}, at height ${second.height}. He has ${await balance(node, bob)}`);
  if (second.status !== 'final') return 'an owed payment failed ahead of an earlier owed payment to its sender, with no hole, and no voter refused the batch';
});
