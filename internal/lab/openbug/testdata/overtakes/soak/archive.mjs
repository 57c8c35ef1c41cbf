// An archive is down under load, while validators that retain little restart in turn. It must end with no gap.
import { execFileSync } from 'node:child_process'; import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { receipt, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 1, members: 1, epoch: '3s', flags: ['--block-interval', '100ms', '--snapshot-every', 16], tune: (i, s) => s.replace("'2GiB'", "'1MiB'").replace('keep = false', `keep = ${i == 4}`) }), a = c.nodes[4];
  for (const n of c.nodes) { fs.mkdirSync(n.home + '/data', { recursive: true }); execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=200m,mode=700', 'x', n.home + '/data']); }
  process.prependListener('exit', () => c.nodes.forEach(n => execFileSync('umount', ['-l', n.home + '/data'])));
  await c.up();
  const ws = Array.from({ length: 50 }, (_, i) => wallet(i)), sample = []; let going = true;
  const load = (async () => { while (going) { const ps = [...ws, ...ws].map(w => sign(c.chain, w, ws[0], 1)); await until('post', 30, async () => (await call(c.nodes[0].api + '/v1/payments', { body: bytes(ps), headers: BULK })).code == 200); sample.push(ps[1]); await sleep(150); } })();
  const tell = async () => say(JSON.stringify(await Promise.all(c.nodes.map(async n => { const v = (await call(n.api + '/v1/status')).cov; return v && [v.first, v.final]; }))));
  await sleep(25000); await tell(); await c.stop(a);
  for (const n of c.nodes.slice(1, 4)) { await sleep(20000); await c.stop(n); await sleep(n.i == 3 ? 15000 : 0); c.start(n); await ready(n); await tell(); }
  if (process.argv[2]) for (const f of fs.readdirSync(a.home + '/data')) fs.rmSync(a.home + '/data/' + f, { recursive: true });
  c.start(a); await sleep(25000); going = false; await load; await sleep(8000); await tell();
  let bad = 0; for (const p of sample) if ((await receipt(a, p)).status != 'final') bad++;
  say(sample.length, 'sampled'); return bad && `${bad} are missing`;
});
