// The only holder that returns is a follower with an uplink of 1 Mbit/s. With --control the old validator returns instead, on the same uplink.
import fs from 'node:fs';
import { execFileSync } from 'node:child_process';
import { repro, cluster, sign, wallet, say, sleep, call, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, told } from '../../lib/revoke.mjs';
const env = process.env, tc = line => `${execFileSync('tc', line.split(' '))}`;
repro(async () => {
  execFileSync('ip', ['link', 'set', 'lo', 'mtu', '1500', 'gso_max_size', '1500', 'gso_max_segs', '1']);
  const c = cluster({ nodes: 6, standby: 5, members: 1, epoch: '4s', wallets: 1100, flags: ['--block-interval', '2s'] }), [old, follower, ...set] = c.nodes, [node] = set, holder = control ? old : follower;
  await c.up();
  const payers = Array.from({ length: 800 }, (_, i) => wallet(100 + i)), shop = wallet(2);
  const posts = Array.from({ length: +(env.POSTS ?? 2) }, (_, k) => Array.from({ length: 4000 }, (_, i) => sign(c.chain, payers[200 * k + i % 200], shop, 1 + i % 7, { nonce: Math.floor(i / 200) })));
  const bodies = posts.map(bytes), last = posts.map(ps => ps.at(-1));
  await revoke(c, [old, follower], set, async () => {
    await send(old, sign(c.chain, wallet(0), wallet(2), 1), 'committed');
    await Promise.all(bodies.map(body => call(old.api + '/v1/payments', { body, headers: BULK })));
    const heights = await Promise.all(last.map(async p => (await becomes(follower, p, 'committed')).height));
    say('the payments are committed in block', heights[0]);
    if (new Set(heights).size > 1) throw new Error('the payments are not in one block');
  });
  tc('qdisc add dev lo root handle 1: htb'); tc(`class add dev lo parent 1: classid 1:1 htb rate ${env.RATE ?? '1mbit'}`); tc('qdisc add dev lo parent 1:1 bfifo limit 30000');
  for (const n of set) tc(`filter add dev lo parent 1: protocol ip u32 match ip src ${holder.ip} match ip dst ${n.ip} flowid 1:1`);
  c.start(holder); say('the holder is back');
  const back = await becomes(node, last[0], 'final', 80).catch(() => null);
  say('it has sent', /Sent (\d+)/.exec(tc('-s class show dev lo'))[1], 'bytes, and left', fs.readFileSync(`${c.dir}/${holder.i}.log`, 'utf8').split('it is silent').length - 1, 'upstreams as silent. It calls the payment', told(await receipt(holder, last[0])));
  if (back) return;
  await send(node, sign(c.chain, wallet(1), wallet(2), 1), 'final');
  tc('qdisc del dev lo root'); await becomes(node, last[0], 'final', 20); say('on a fast link the payment is final');
  return 'the revoked payments were not re-included in 80 s, though their holder was up and sending';
});
