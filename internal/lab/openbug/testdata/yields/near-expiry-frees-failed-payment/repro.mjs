// The holder returns 25 s before the failed payment expires. --control gives that payment half an hour.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
const between = +(process.env.BETWEEN ?? 90000);
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 1100, flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const shop = wallet(2), payer = keyOf(crypto.randomBytes(32)), crowd = Array.from({ length: 1000 }, (_, i) => wallet(100 + i));
  await c.up(); await openEscrow(c); await send(old, sign(c.chain, wallet(0), payer, 10), 'final');
  const others = Array.from({ length: between / 1000 }, () => crowd.map(w => sign(c.chain, w, shop, 1)));
  const failed = sign(c.chain, payer, shop, 90, { life: control ? 1800 : 80 }), paid = sign(c.chain, payer, shop, 80), marker = sign(c.chain, wallet(3), shop, 1);
  await revoke(c, [old], set, async () => {
    await send(old, failed, 'failed'); await send(old, marker, 'committed');
    await becomes(old, await deposit(c, 'top-up', payer, 100), 'committed');
    for (const lot of others) await until('a post', 30, async () => (await call(old.api + '/v1/payments', { body: bytes(lot), headers: BULK })).code === 200);
    await becomes(old, others.at(-1).at(-1), 'committed'); await send(old, paid, 'committed');
  });
  if (!control) await sleep(1000 * (failed.body.expires - 25 - now()));
  c.start(old); say('the holder returns', failed.body.expires - now(), 's before the failed payment expires');
  const end = await becomes(old, paid, 'final|dropped', 60), first = await becomes(old, failed, 'final|dropped');
  say('the payment that had failed is', told(first), 'at', first.height, '; the committed one is', told(end), 'at', end.height);
  if (end.status !== 'final') return `a committed payment is ${told(end)}, since one that had failed took its deposit`;
});
