import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, control } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const friend = wallet(0), funder = wallet(1), shop = wallet(2), payer = keyOf(crypto.randomBytes(32));
  const pay = (id, to, amount) => { const t = now(); return sign(c.chain, payer, to, amount, terms(order(payer, '', id, t), 0, t)); };
  await c.up(); await send(old, sign(c.chain, friend, payer, 101), 'final'); await send(old, pay('first', shop, 0), 'final');
  const blocked = pay('blocked', control ? shop : payer, 150), marker = sign(c.chain, friend, shop, 1);
  await revoke(c, [old], set, async () => {
    await send(old, sign(c.chain, funder, shop, 1, { life: 3 }), 'committed'); // expires, and leaves a gap
    await send(old, sign(c.chain, funder, payer, 100), 'committed');
    await send(old, blocked, 'committed'); await send(old, marker, 'committed');
  });
  c.start(old); await becomes(node, marker, 'final'); await sleep(5000);
  say('the validators have read the orphans. The order is', told(await receipt(old, blocked)));
  const fresh = pay('new', shop, 90); await post(node, fresh); await sleep(4000);
  say('a new order of its payer is', told(await receipt(node, fresh)));
  await send(node, sign(c.chain, funder, shop, 2, { nonce: 0 }), 'final');
  const end = await becomes(old, blocked, 'final|dropped'); say('the gap is closed, and the order that was committed is', told(end));
  if (end.status !== 'final') return `a committed order is ${told(end)}, since a new order took its money`;
});
