// Cuts part of a tree off, one way or both. No follower may claim to be current without the blocks of 5 s ago, and all must return.
import { repro, cluster, say, sleep, call, until } from '../../lib/cluster.mjs';
repro(async () => {
  const c = cluster({ nodes: 12, standby: 8, members: 1, epoch: '128s' }), vs = c.nodes.slice(0, 4), fs = c.nodes.slice(4), seen = [], wrong = [], some = l => l.filter(() => Math.random() < 0.5);
  await c.up();
  let going = true, looks = 0;
  const watch = c.nodes.map(async n => { for (; going; await sleep(80)) { const r = await call(n.api + '/v1/status', { ms: 800 }); n.serves = r.json.ready && !r.cov.cut; if (!r.cov) continue; seen[r.cov.height] ??= r.t1; looks++;
    if (n.serves && seen[r.cov.height + 1] < r.t0 - 5000) wrong.push(`node ${n.i} is ${r.t0 - seen[r.cov.height + 1]} ms behind`); } });
  for (let i = 0; i < 14; i++) {
    const part = [vs[i % 4], ...some(fs)], rest = c.nodes.filter(n => !part.includes(n)), heal = i % 3 == 2 ? c.cut(rest, part, true) : c.cut(part, rest, i % 3), t0 = Date.now();
    await until('cut', 7, () => part.every(n => !n.serves)).catch(() => {}); const took = Date.now() - t0;
    await sleep(7000 - took); heal(); const t1 = Date.now();
    await until('all serve', 40, () => c.nodes.every(n => n.serves)); say('kind', i % 3, part.length, 'cut off in', took, 'back in', Date.now() - t1); await sleep(2000);
  }
  going = false; await Promise.all(watch); say(looks, 'looks');
  return wrong[0];
});
