// --control leaves out the payer's last payment, which is the only one that needs the blocked money.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes;
  const shop = wallet(2), funder = wallet(1), payer = keyOf(crypto.randomBytes(32));
  await c.up(); await openEscrow(c); await send(old, sign(c.chain, wallet(0), payer, 10), 'final');
  const [first, second, paid, last] = [60, 60, 50, 170].map(amount => sign(c.chain, payer, shop, amount));
  await revoke(c, [old], set, async () => {
    await send(old, first, 'failed'); await send(old, second, 'failed');
    await becomes(old, await deposit(c, 'top-up', payer, 120), 'committed'); await send(old, paid, 'committed');
    await send(old, sign(c.chain, funder, shop, 1, { life: 3 }), 'committed'); await send(old, sign(c.chain, funder, payer, 100), 'committed');
    if (!control) await send(old, last, 'committed');
  });
  c.start(old);
  const end = await becomes(old, paid, 'final|dropped', 100);
  for (const [name, p] of Object.entries({ first, second, paid, last })) { const r = await receipt(old, p); say(name, told(r), 'at', r.height); }
  if (end.status !== 'final') return `a committed payment is ${told(end)}, in the batch in which two that had failed took its deposit`;
});
