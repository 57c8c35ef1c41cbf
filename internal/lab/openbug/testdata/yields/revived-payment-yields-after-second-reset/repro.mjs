// --control leaves out the second deposit.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 6, standby: 5, members: 1, epoch: '3s' }), [old, mid, ...set] = c.nodes, [node] = set;
  const shop = wallet(2), payer = keyOf(crypto.randomBytes(32)), prober = wallet(4);
  await c.up(); await openEscrow(c); await send(old, sign(c.chain, wallet(0), payer, 10), 'final');
  const [large, small, paid] = [90, 40, 50].map(amount => sign(c.chain, payer, shop, amount)), marker = sign(c.chain, wallet(3), shop, 1); let money;
  const all = async n => (await Promise.all([large, small, paid].map(p => receipt(n, p)))).map(told).join(', ');
  await revoke(c, [old], [mid], async () => {
    await send(old, large, 'failed'); await send(old, small, 'failed'); await becomes(old, money = await deposit(c, 'top-up', payer, 100), 'committed');
    await send(old, paid, 'committed'); await send(old, marker, 'committed');
  });
  await becomes(mid, money, 'final');
  await revoke(c, [mid, old], set, async () => {
    c.start(old); for (const p of [marker, paid]) await becomes(mid, p, 'committed');
    say('on the middle fork the three payments are', await all(mid));
    if (!control) await becomes(mid, await deposit(c, 'more', payer, 40), 'committed');
  });
  c.start(old); c.start(mid);
  let worst = 0;
  for (const end = Date.now() + 15000; Date.now() < end;) {
    const began = Date.now(), before = (await c.status(node)).height;
    const r = await send(node, sign(c.chain, prober, shop, 1), 'committed|final', +(process.env.WAIT ?? 60)).catch(() => ({ status: 'still pending' })), took = (Date.now() - began) / 1000;
    worst = Math.max(worst, took);
    if (took > 4) say(`a stranger's payment is ${r.status} after ${took} s, and the height went from ${before} to ${(await c.status(node)).height}`);
  }
  say('the three payments are', await all(mid), '; the longest wait was', worst, 's');
  if (worst > 15) return `no payment committed for ${worst} s, with every validator up and honest`;
  if ((await receipt(mid, paid)).status === 'dropped') return 'a committed payment is dropped, since one that had always failed took its money';
});
