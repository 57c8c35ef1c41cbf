// --control restarts the validator with no reboot, so no reset comes. MODE=reset brings resets with no restart.
// RESEND=1 posts the revoked orders themselves again, in place of voids.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, call, until, control } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, now, told, ready } from '../../lib/revoke.mjs';
const mode = process.env.MODE;
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node, , , victim] = set;
  const funder = wallet(1), prober = wallet(4), shop = wallet(2), payer = keyOf(crypto.randomBytes(32));
  await c.up(); await send(old, sign(c.chain, wallet(0), payer, 10), 'final');
  const date = now(), orders = Array.from({ length: 400 }, (_, i) => order(payer, '', 'invoice-' + i, date));
  const paid = orders.map(o => sign(c.chain, payer, shop, 50, terms(o, 0, date))), voids = process.env.RESEND ? paid : orders.map(o => sign(c.chain, payer, payer, 0, terms(o, 1, date))), marker = sign(c.chain, wallet(3), shop, 1);
  await revoke(c, [old], set, async () => { for (const p of [sign(c.chain, funder, shop, 1, { life: 3 }), sign(c.chain, funder, payer, 30000)]) await send(old, p, 'committed'); await call(old.api + '/v1/payments', { body: paid.map(p => p.body) }); for (const p of paid) await becomes(old, p, 'committed'); await send(old, marker, 'committed'); });
  await c.register([[victim, 450]]); // the other three keep 40%
  c.start(old); await becomes(node, marker, 'final'); await ready(old); await sleep(3000);
  say('the validators have read the orphans, and the order waits for its money:', told(await receipt(old, paid[0])));
  let sending = true, rival = voids[0]; const sent = [];
  (async () => { for (const v of voids) if (sending) { sent.push(v); for (const n of set) call(n.api + '/v1/payments', { body: v.body }); await sleep(300); } })();
  const won = async () => { for (const v of sent) if (/committed|final|failed|dropped/.test((await receipt(node, v)).status)) return rival = v; }, fork = async () => (await c.status(c.anchor)).fork;
  await sleep(5000); if (await won()) throw new Error('the void won before any fault');
  for (let i = 0; i < 15 && process.uptime() < 140 && !await won(); i++) {
    const before = await fork();
    if (mode) { await c.faults({ hold_proofs: true }); await c.register([[node, 101 + i]]); }
    if (mode) { await until('a reset', 30, async () => await fork() > before); await c.faults({}); }
    else { await c.stop(victim); if (!control) c.forget(victim); }
    set.forEach(c.start); await Promise.all(set.map(ready)); await send(node, sign(c.chain, prober, shop, 1), 'final'); await sleep(2000);
    say('fork', await fork(), await won() ? 'one has passed the guard' : 'none has entered');
  }
  sending = false;
  if (await won()) { const { height } = await receipt(node, rival); for (const h of [height - 3, height - 2, height - 1, height]) { const b = (await call(`${node.api}/v1/blocks/${h}`)).json; say('block', h, 'fork', b.fork, 'batches', b.batches.length, 'payments', b.payments); } }
  await send(node, sign(c.chain, funder, shop, 1, { nonce: 0 }), 'final');
  const end = told(await becomes(old, paid[voids.indexOf(rival)], 'final|dropped')); say('with the gap closed, the order is', end);
  if (end !== 'final') return `a committed order is ${end}, though 40% of the stake guarded it throughout`;
});
