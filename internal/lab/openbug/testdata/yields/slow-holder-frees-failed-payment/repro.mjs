// The holder's link has 5 Mbit/s, or MBIT. --control gives it 100.
import crypto from 'node:crypto';
import { execFileSync } from 'node:child_process';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
const between = +(process.env.BETWEEN ?? 90000), rate = control ? 100 : +(process.env.MBIT ?? 5);
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 1100, flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const shop = wallet(2), payer = keyOf(crypto.randomBytes(32)), crowd = Array.from({ length: 1000 }, (_, i) => wallet(100 + i));
  await c.up(); await openEscrow(c); await send(old, sign(c.chain, wallet(0), payer, 10), 'final');
  const others = Array.from({ length: between / 1000 }, () => crowd.map(w => sign(c.chain, w, shop, 1)));
  const failed = sign(c.chain, payer, shop, 90), paid = sign(c.chain, payer, shop, 80), marker = sign(c.chain, wallet(3), shop, 1);
  await revoke(c, [old], set, async () => {
    await send(old, failed, 'failed'); await send(old, marker, 'committed');
    await becomes(old, await deposit(c, 'top-up', payer, 100), 'committed');
    for (const lot of others) await until('a post', 30, async () => (await call(old.api + '/v1/payments', { body: bytes(lot), headers: BULK })).code === 200);
    await becomes(old, others.at(-1).at(-1), 'committed'); const { height } = await send(old, paid, 'committed');
    say('the last blocks hold', (await Promise.all([5, 4, 3, 2, 1, 0].map(i => call(`${old.api}/v1/blocks/${height - i}`)))).map(r => r.json.payments).join(', '), 'payments');
  });
  execFileSync('ip', 'link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1'.split(' ')); // the queue holds 100 ms
  for (const line of ['qdisc add dev lo root handle 1: htb', `class add dev lo parent 1: classid 1:1 htb rate ${rate}mbit`, `qdisc add dev lo parent 1:1 bfifo limit ${rate * 12500}`, `filter add dev lo parent 1: protocol ip u32 match ip src ${old.ip} flowid 1:1`]) execFileSync('tc', line.split(' '), { stdio: 'pipe' });
  c.start(old); say('the holder returns');
  const first = await becomes(node, failed, 'final|dropped', 120); say('the payment that had failed is', told(first));
  if (first.status === 'final') return 'a payment that had failed took the deposit, and left 19 for a committed one of 80';
  await becomes(node, paid, 'final', 120);
});
