// The holder's uplink is slow, and it reaches only one of the four validators. With --control it reaches all.
// With FOLLOWER=1 nothing is cut, and the holder that returns is a follower. SET is the number of validators.
import crypto from 'node:crypto';
import { execFileSync } from 'node:child_process';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, told } from '../../lib/revoke.mjs';
const env = process.env, tc = line => execFileSync('tc', line.split(' '));
repro(async () => {
  execFileSync('ip', ['link', 'set', 'lo', 'mtu', '1500', 'gso_max_size', '1500', 'gso_max_segs', '1']);
  const size = +(env.SET ?? 4) + !!env.FOLLOWER;
  const c = cluster({ nodes: size + 1, standby: size, members: 1, epoch: '3s', flags: ['--block-interval', '1s'] }), [old, ...set] = c.nodes, [node] = set, follower = env.FOLLOWER && set.pop(), holder = follower && !control ? follower : old;
  const friend = wallet(0), shop = wallet(2), payer = keyOf(crypto.randomBytes(32));
  await c.up(); await send(old, sign(c.chain, friend, payer, 1), 'final');
  const wage = sign(c.chain, friend, payer, 100), rent = sign(c.chain, payer, shop, 90);
  const others = Array.from({ length: 4000 }, (_, i) => sign(c.chain, wallet(10 + i % 40), shop, 1 + i % 7, { nonce: Math.floor(i / 40) }));
  await revoke(c, follower ? [old, follower] : [old], set, async () => {
    await call(old.api + '/v1/payments', { body: bytes([...others, wage]), headers: BULK });
    const heights = await Promise.all([others[0], wage, others.at(-1)].map(async p => (await becomes(old, p, 'committed')).height));
    if (new Set(heights).size > 1) throw new Error('the wage is not in one block with the others');
    await send(old, rent, 'committed'); if (follower) await becomes(follower, rent, 'committed');
  });
  // Each of the holder's links to a validator carries so much. Both runs give each link the same rate.
  tc('qdisc add dev lo root handle 1: htb');
  set.forEach((n, i) => {
    tc(`class add dev lo parent 1: classid 1:${i + 1} htb rate ${env.RATE ?? '180kbit'}`); tc(`qdisc add dev lo parent 1:${i + 1} bfifo limit 30000`);
    tc(`filter add dev lo parent 1: protocol ip u32 match ip src ${holder.ip} match ip dst ${n.ip} flowid 1:${i + 1}`);
  });
  if (!control && !follower) c.cut([old], set.slice(1));
  c.start(holder); say('the holder is back');
  const seen = new Map();
  for (const end = Date.now() + 100000; Date.now() < end; await sleep(300)) {
    for (const [name, p] of Object.entries({ wage, rent })) { const is = told(await receipt(node, p)); if (is !== seen.get(name)) say(name, 'is', is); seen.set(name, is); }
    if (/final|dropped/.test(seen.get('rent')) && seen.get('wage') === 'final') break;
  }
  if (/dropped/.test(seen.get('rent'))) return 'a committed payment is dropped, though its holder never stopped sending';
  if (seen.get('rent') !== 'final') throw new Error('the rent is not settled');
});
