// midread.mjs : MODE=voters, power or reset strikes while a holder with a link of MBIT is read. The holder stays up.
import crypto from 'node:crypto';
import { execFileSync } from 'node:child_process';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
const expiry = process.env.MODE === 'expiry', between = +(process.env.BETWEEN ?? 90000), rate = +(process.env.MBIT ?? 100), down = +(process.env.DOWN ?? 6);
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 1100, flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const shop = wallet(2), payer = keyOf(crypto.randomBytes(32)), crowd = Array.from({ length: 1000 }, (_, i) => wallet(100 + i));
  await c.up(); await openEscrow(c); await send(old, sign(c.chain, wallet(0), payer, 10), 'final');
  const others = Array.from({ length: between / 1000 }, () => crowd.map(w => sign(c.chain, w, shop, 1)));
  const failed = sign(c.chain, payer, shop, 90, { life: expiry && !control ? 65 : 1800 }), paid = sign(c.chain, payer, shop, 80), marker = sign(c.chain, wallet(3), shop, 1);
  await revoke(c, [old], set, async () => {
    await send(old, failed, 'failed'); await send(old, marker, 'committed');
    await becomes(old, await deposit(c, 'top-up', payer, 100), 'committed');
    for (const lot of others) await until('a post', 30, async () => (await call(old.api + '/v1/payments', { body: bytes(lot), headers: BULK })).code === 200);
    await becomes(old, others.at(-1).at(-1), 'committed'); await send(old, paid, 'committed');
  });
  if (expiry && !control) await sleep(1000 * (failed.body.expires - 25 - now()));
  if (rate) for (const line of ['qdisc add dev lo root handle 1: htb', `class add dev lo parent 1: classid 1:1 htb rate ${rate}mbit`, `filter add dev lo parent 1: protocol ip u32 match ip src ${old.ip} flowid 1:1`]) execFileSync('tc', line.split(' '), { stdio: 'pipe' });
  c.start(old); say('the holder returns', failed.body.expires - now(), 's before the failed payment expires');
  if (!expiry && !control) {
    await becomes(node, marker, 'reverted|pending|committed|final'); 
    if (process.env.MODE === 'voters') for (const n of set) { await sleep(700); await c.stop(n); c.start(n); await ready(n); }
    if (process.env.MODE === 'power') { await sleep(1000); await Promise.all(set.map(n => c.stop(n))); set.forEach(c.forget); set.forEach(c.start); }
    if (process.env.MODE === 'reset') { await c.faults({ hold_proofs: true }); await c.register([[node, 101]]); await until('r', 30, async () => (await c.status(c.anchor)).fork > 1); await c.faults({}); }
    say('it is killed while it is read. The failed payment is', told(await receipt(node, failed)));
    await sleep(1000 * down); say('it starts again. The failed payment is', told(await receipt(node, failed))); c.start(old);
  }
  const end = await becomes(old, paid, 'final|dropped', 60), first = await becomes(old, failed, 'final|dropped');
  say('the payment that had failed is', told(first), 'at', first.height, '; the committed one is', told(end), 'at', end.height);
  if (end.status !== 'final') return `a committed payment is ${told(end)}, since one that had failed took its deposit`;
});
