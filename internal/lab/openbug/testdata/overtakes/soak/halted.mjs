// The quorum needs a validator whose snapshots and copies are all damaged, and newer than those that its peers offer.
import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep } from '../../lib/cluster.mjs';
import { send } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 1, epoch: '3s', flags: ['--block-interval', '200ms', '--snapshot-every', 64], tune: (i, s) => i == 2 ? s.replace('snapshot_every = 64', 'snapshot_every = 4') : s }), n = c.nodes[2], w = wallet(0);
  await c.up();
  for (let round = 0; round < 2; round++) {
    while ((await send(c.nodes[0], sign(c.chain, w, wallet(1), 1), 'final')).height < 90 + 20 * round);
    await c.stop(c.nodes[3]); await c.stop(n); fs.rmSync(n.home + '/accounts.csv', { force: true });
    for (const f of fs.readdirSync(n.home + '/data/books').filter(f => /snapshot|head/.test(f))) { const p = n.home + '/data/books/' + f, d = fs.readFileSync(p); d[d.length >> 2] ^= 1; fs.writeFileSync(p, d); }
    say('start'); c.start(n); await send(n, sign(c.chain, w, wallet(1), 1), 'final', 80).catch(async e => { say(e.message); w.nonce--; await sleep(30000); await send(n, sign(c.chain, w, wallet(1), 1), 'final'); }); say('final');
  }
});
