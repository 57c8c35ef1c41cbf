// An archive stays down while its hold outgrows small disks. No node may refuse payments, fill its disk or exit.
import { execFileSync } from 'node:child_process'; import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep, call, bytes, BULK } from '../../lib/cluster.mjs';
import { logOf } from '../../lib/damage.mjs';
repro(async () => {
  const wrong = [], c = cluster({ nodes: 3, standby: 1, members: 1, epoch: '128s', wallets: +process.argv[3], flags: ['--block-interval', '250ms', '--snapshot-every', process.argv[2]], tune: (i, s) => s.replace("'2GiB'", "'1MiB'").replace('keep = false', `keep = ${i == 2}`), onExit: p => wrong.push('exit ' + p.i) }), [n, m, a] = c.nodes;
  for (const n of c.nodes) { fs.mkdirSync(n.home + '/data', { recursive: true }); execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=48m,mode=700', 'x', n.home + '/data']); }
  process.prependListener('exit', () => c.nodes.forEach(n => execFileSync('umount', ['-l', n.home + '/data'])));
  await c.up(); await sleep(7000); await c.stop(a);
  const ws = Array.from({ length: 500 }, (_, i) => wallet(i)), codes = {};
  for (let i = 0; i < 560; i++) {
    const body = bytes(ws.map(w => sign(c.chain, w, ws[0], 1)));
    for (let t = 0; t < 100; t++) { const r = await call(n.api + '/v1/payments', { body, headers: BULK }); codes[r.code] = (codes[r.code] ?? 0) + 1; if (r.code == 200) break; await sleep(200); }
    await sleep(200);
    if (i % 50 == 0) { const s = fs.statfsSync(n.home + '/data'); say(JSON.stringify((await call(n.api + '/v1/status')).cov), 'free MB', s.bavail * s.bsize >> 20, JSON.stringify((await call(n.api + '/v1/overview')).json.warnings?.map(w => w.code))); }
  }
  say(JSON.stringify(codes), logOf(c, n).filter(l => /room/.test(l)).length, 'lines on room');
  return wrong[0] ?? (codes[429] && 'payments were refused');
});
