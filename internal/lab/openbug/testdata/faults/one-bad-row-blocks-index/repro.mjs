// The only archive has one bad byte in an old payment, which no node keeps any more, and one in its index. The control has only the first; --index-only only the second.
import { cluster, isolate, call, sleep, sign, wallet, until } from '../lib/cluster.mjs';
import fs from 'node:fs';
isolate();
const has = flag => process.argv.includes(flag);
try {
  const c = cluster({ nodes: 2, standby: 1, flags: ['--block-interval', '100ms', '--snapshot-every', 16],
    tune: (i, s) => s.replace('keep = false', `keep = ${i === 1}`).replace("'2GiB'", "'0B'") });
  await c.up();
  const [v, a] = c.nodes, [payer, shop, crowd, other] = [0, 1, 2, 3].map(wallet), paid = [], dir = a.home + '/archive/';
  for (let i = 0; i < 20; i++) {
    const some = Array.from({ length: 10 }, () => sign(c.chain, payer, shop, 1));
    paid.push(...some);
    await call(v.api + '/v1/payments', { body: some.map(p => p.body) });
    await sleep(150);
  }
  setInterval(() => call(v.api + '/v1/payments', { body: sign(c.chain, crowd, other, 1).body }), 300);
  const top = (await c.status(v)).height + 5;
  await until('the validator prunes', 90, async () => (await call(v.api + '/v1/status')).cov?.first > top);
  await sleep(4000);
  await c.stop(a, 'SIGTERM');
  const flip = (name, at) => { const b = fs.readFileSync(dir + name); b[at < 0 ? b.length + at : at] ^= 1; fs.writeFileSync(dir + name, b); };
  const [largest] = fs.readdirSync(dir).filter(f => f.startsWith('places-')).sort((x, y) => fs.statSync(dir + y).size - fs.statSync(dir + x).size);
  if (!has('--index-only')) flip('payments-000000', 40);
  if (!has('--control')) has('--delete') ? fs.rmSync(dir + largest) : flip(largest, -100);
  if (has('--delete')) fs.rmSync(a.home + '/data', { recursive: true }); // or a start still finds the row in a pruned batch's file
  await c.up([a]);
  await sleep(+(process.env.WAIT ?? 25) * 1000);
  if (process.env.LOG) console.log(fs.readFileSync(c.dir + '/1.log', 'utf8').split('\n').filter(l => /archive/.test(l)).join('\n'));
  let final = 0;
  for (const p of paid) final += (await call(`${a.api}/v1/payments/${p.id}`)).json.status === 'final';
  const fresh = sign(c.chain, wallet(4), other, 1), waited = call(`${a.api}/v1/payments/${fresh.id}?wait=committed&timeout=10s`, { ms: 15000 });
  await sleep(300);
  await call(v.api + '/v1/payments', { body: fresh.body });
  console.log(`${final} of ${paid.length} archived payments have their receipt; a wait for a new payment gets ${(await waited).code};`,
    `an untouched account's list gets ${(await call(`${a.api}/v1/accounts/${other.address}/payments?order=oldest`)).code};`, JSON.stringify((await call(a.api + '/v1/overview')).json.archive));
  const bug = final < paid.length / 2;
  console.log(bug ? 'BUG: one bad row keeps the index from being worked out again, so sound payments get 500 for good' : 'OK: only the damaged part fails');
  process.exit(bug ? 1 : 0);
} catch (error) { console.log('HARNESS FAILED: ' + error.message); process.exit(2); }
