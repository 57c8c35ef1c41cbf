// Five payments of five senders are revoked, and a bit flips at their holders while those are down. Argument: each holder's damaged payments, as "2" or "1/3".
import { repro, cluster, sign, wallet, say, sleep, call } from '../../lib/cluster.mjs';
import { send, receipt, revoke, told, ready } from '../../lib/revoke.mjs';
import { spoil, logOf } from '../../lib/damage.mjs';
const plan = process.argv[2].split('/').map(s => [...s].filter(x => x != '-').map(Number)), H = plan.length;
repro(async () => {
  const c = cluster({ nodes: H + 2, standby: H + 1, members: 1, epoch: '3s', onExit: p => say('EXIT', p.i, logOf(c, p).at(-1)) }), holders = c.nodes.slice(0, H), joiners = c.nodes.slice(H), ps = [];
  await c.up();
  await revoke(c, holders, joiners, async () => { for (let i = 0; i < 5; i++) { ps.push(sign(c.chain, wallet(i), wallet(20), 1)); await send(holders[0], ps[i], 'committed'); } await sleep(2500); });
  plan.forEach((l, h) => l.forEach(i => spoil(holders[h], ps[i])));
  holders.forEach(c.start);
  for (let t = 0; t < 4; t++) { await sleep(12000); for (const n of [...holders, joiners[0]]) say(n.i, (await Promise.all(ps.map(p => receipt(n, p)))).map(told).join(', ')); }
  say(logOf(c, holders[0]).slice(-8).map(l => l.slice(16, 260)).join('\n'));
});
