// A burst through a follower, with newer rivals. Each accepted nonce must be used, and no older rival may enter well after the newer was accepted.
import { repro, cluster, sign, wallet, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { receipt } from '../../lib/revoke.mjs';
const mode = process.argv[2];
repro(async () => {
  const c = cluster({ nodes: 6, standby: 2, members: 1, epoch: '3s', wallets: 2000, flags: ['--max-batch', 400] }), f = c.nodes[mode == 'relay' || mode == 'direct' ? 0 : 5];
  await c.up();
  if (mode == 'relay') { c.cut([c.nodes[0]], c.nodes.slice(2, 4)); await sleep(12000); }
  const ws = Array.from({ length: 1500 }, (_, i) => wallet(i)), ps = [0, 1, 2, 3].flatMap(() => ws.map(w => sign(c.chain, w, ws[0], 1)));
  for (let i = 0; i < ps.length; i += 2000) say(JSON.stringify((await call(f.api + '/v1/payments', { body: bytes(ps.slice(i, i + 2000)), headers: BULK })).json).slice(0, 150));
  if (mode == 'pause') (async () => { for (const n of c.nodes.slice(0, 4)) { c.pause(n); await sleep(4000); c.resume(n); await sleep(1000); } })();
  const lone = sign(c.chain, wallet(1900), ws[0], 1); await call(f.api + '/v1/payments', { body: lone.body }); const h0 = (await c.status(f)).height;
  const rivals = [];
  for (let i = 0; i < 1500; i += 10) { const p = sign(c.chain, ws[i], process.env.VOID ? ws[i] : ws[1], process.env.VOID ? 0 : 2, { nonce: 3 }), r = await call(f.api + '/v1/payments', { body: p.body }); if (r.json.status == 'pending') rivals.push({ p, old: ps[4500 + i], h: r.cov.height }); await sleep(80); }
  let left = ws;
  for (let i = 0; i < 16 && left.length; i++) { await sleep(4000); const l = []; for (const w of left) if (+(await call(`${c.nodes[1].api}/v1/accounts/${w.address}`)).json.final?.nonce !== 4) l.push(w); left = l; say(left.length, 'senders left at block', (await c.status(f)).height - h0); }
  const late = []; for (const r of rivals) { const o = await receipt(f, r.old); if (o.status == 'final') late.push(o.height - r.h); }
  say(rivals.length, 'rivals; older won after blocks:', late.join(), 'lone payment took', (await receipt(f, lone)).height - h0);
  return (left.length || late.some(x => x > 3)) && 'see above';
});
