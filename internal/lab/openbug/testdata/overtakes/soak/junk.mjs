// Stuck payments (gap, overdraft or none) wait at a follower, while others pay through it and validators restart.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { becomes, ready } from '../../lib/revoke.mjs';
const mode = process.argv[2];
repro(async () => {
  const c = cluster({ nodes: 5, standby: 1, members: 1, epoch: '3s', wallets: 9000, flags: ['--max-batch', 1000] }), f = c.nodes[4];
  await c.up();
  const to = wallet(0), ws = Array.from({ length: 8300 }, (_, i) => wallet(i)), post = ps => call(f.api + '/v1/payments', { body: bytes(ps), headers: BULK });
  if (mode == 'new') await c.enact('new_accounts=10');
  if (mode != 'none') for (let i = 300; i < 8300; i += 2000) say(JSON.stringify((await post(ws.slice(i, i + 2000).map(w => mode == 'gap' ? sign(c.chain, w, to, 1, { nonce: 1 }) : sign(c.chain, w, to, 1e15)))).json).slice(0, 100));
  let going = true; const took = [];
  (async () => { await sleep(30000); for (const n of c.nodes.slice(0, 4)) { await c.stop(n); took.push('kill'); await sleep(3000); c.start(n); await ready(n); await sleep(2000); } })();
  for (const end = Date.now() + 60000; Date.now() < end;) { const ps = ws.slice(0, 200).map(w => sign(c.chain, w, to, 1)), t = Date.now(); await post(ps); for (const p of ps) await becomes(f, p, 'committed|final', 60); took.push(((Date.now() - t) / 1000).toFixed(1)); }
  say(took.join(' '));
});
