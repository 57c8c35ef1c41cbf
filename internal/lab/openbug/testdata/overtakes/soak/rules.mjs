// Random changes with random notices, under kills and resets. Each payment's fee must be one that the dates allow. Run: KESTREL=... node rules.mjs SECONDS
import { repro, cluster, sign, wallet, say, sleep, until, call } from '../../lib/cluster.mjs';
import { enact, rules, show } from '../../lib/rules.mjs';
import fs from 'node:fs';
const R = n => Math.floor(Math.random() * n);
const sender = wallet(0);
repro(async () => {
  const wrong = [], c = cluster({ nodes: 5, members: 1, epoch: '3s', flags: ['--block-interval', '300ms', '--snapshot-every', 16], onExit: (p, x) => wrong.push(`${p.i} exited ${x} ${fs.readFileSync(`${c.dir}/${p.i}.log`, 'utf8').slice(-400)}`) }), [node] = c.nodes;
  await c.up();
  let going = true, paying = true; const pays = [];
  const payer = (async () => { while (paying) { const p = sign(c.chain, sender, wallet(1), 1), t0 = Date.now();
    const r = await until('final', 50, async () => { await call(node.api + '/v1/payments', { body: p.body }); const r = (await call(`${node.api}/v1/payments/${p.id}`)).json; return r.status === 'final' && r; }); pays.push({ t0, t1: Date.now(), fee: +r.fee, id: p.id }); } })();
  const faults = (async () => { while (going) { await sleep(3000); const n = c.nodes[1 + R(4)], f = R(4);
    if (f < 2) { await c.stop(n); if (f) fs.rmSync(n.home + '/data', { recursive: true }); await sleep(R(3000)); c.start(n); }
    if (f == 2) { await c.stop(c.members[0]); await sleep(R(3000)); c.start(c.members[0]); }
    if (f == 3) { await c.faults({ hold_proofs: true }); await c.register([[n, n.stake + 1]]); await sleep(7000); await c.faults({}); } } })();
  for (const end = Date.now() + 1000 * process.argv[2]; Date.now() < end; await sleep(R(2500)))
    await enact(c, [0, 3, 8, 15, 22][R(5)] + 's', ...[`fee=${1 + R(4)}`, `new_accounts=${1000 + R(2)}`, `max_batch=${[500, 20000][R(2)]}`, `block_interval=${300 + R(2)}ms`].filter(() => R(2))).catch(() => {});
  going = false; await faults; await sleep(26000); paying = false; await payer;
  const all = await rules(c), ch = all.changes ?? all.enacted, at = t => +(ch.filter(x => x.set.fee && x.date <= t).at(-1)?.set.fee ?? 1);
  for (const p of pays) { const ok = new Set(); for (let t = p.t0 - 5000; t <= p.t1; t += 20) ok.add(at(t)); if (!ok.has(p.fee)) wrong.push(JSON.stringify([p, [...ok]]));
    for (const n of c.nodes) { const r = (await call(`${n.api}/v1/payments/${p.id}`)).json; if (r.status && +r.fee !== p.fee) wrong.push('differs ' + JSON.stringify(r)); } }
  for (const n of c.nodes) if (!(await c.status(n)).ready) wrong.push(n.i + ' not ready');
  say(ch.length, 'changes', pays.length, 'payments, fork', (await c.status(node)).fork, JSON.stringify(ch.at(-1)));
  return wrong.slice(0, 6).join('\n');
});
