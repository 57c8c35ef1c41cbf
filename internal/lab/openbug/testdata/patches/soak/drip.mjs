// The only holder of large orphans returns on a link of so many kbit/s. New payments may be held for 35 s in all.
import { execFileSync } from 'node:child_process';
import { repro, cluster, sign, wallet, say, sleep, call, until, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, told } from '../../lib/revoke.mjs';
const [kbit, lots, seconds = 200] = process.argv.slice(2).map(Number);
repro(async () => {
  const c = cluster({ nodes: 4, standby: 3, members: 1, epoch: '3s', wallets: 1100 }), [old, ...set] = c.nodes, shop = wallet(2), crowd = Array.from({ length: 1000 }, (_, i) => wallet(100 + i)), payer = wallet(5);
  const others = [];
  await c.up();
  for (let i = 0; i < lots; i++) others.push(crowd.map(w => sign(c.chain, w, shop, 1)));
  const failed = sign(c.chain, payer, shop, 10n ** 18n), after = sign(c.chain, payer, shop, 1);
  await revoke(c, [old], set, async () => {
    await send(old, failed, 'failed');
    for (const lot of others) await until('a post', 30, async () => (await call(old.api + '/v1/payments', { body: bytes(lot), headers: BULK })).code === 200);
    await becomes(old, others.at(-1).at(-1), 'committed'); await send(old, after, 'committed');
  });
  execFileSync('ip', 'link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1'.split(' '));
  for (const line of ['qdisc add dev lo root handle 1: htb', `class add dev lo parent 1: classid 1:1 htb rate ${kbit}kbit`, 'qdisc add dev lo parent 1:1 bfifo limit 15000', `filter add dev lo parent 1: protocol ip u32 match ip src ${old.ip} flowid 1:1`]) execFileSync('tc', line.split(' '), { stdio: 'pipe' });
  c.start(old);
  let held = 0, longest = 0; const w = wallet(7);
  for (let end = Date.now() + seconds * 1000, at = 0; Date.now() < end;) {
    const t0 = Date.now(); await send(set[0], sign(c.chain, w, shop, 1), 'committed|final', 120); const took = Date.now() - t0; held += Math.max(took - 1300, 0); longest = Math.max(longest, took);
    if (t0 > at) { at = t0 + 40e3; say(kbit, 'held', held, 'longest', longest, (await Promise.all([failed, others[0][0], others.at(-1).at(-1), after].map(p => receipt(set[0], p)))).map(told).join()); }
  }
  say(kbit, 'held', held, 'longest', longest, (await Promise.all([failed, others[0][0], others.at(-1).at(-1), after].map(p => receipt(set[0], p)))).map(told).join());
  return held > 45000 && `held for ${held} ms`;
});
