// The only validator restarts with a damaged batch. Arguments: which of five payments, final or committed, and whether a follower has it (up, late or none).
import { repro, cluster, sign, wallet, say, sleep, call } from '../../lib/cluster.mjs';
import { send, receipt, told } from '../../lib/revoke.mjs';
import { spoil, logOf } from '../../lib/damage.mjs';
const [which, firm, follower] = process.argv.slice(2);
repro(async () => {
  const c = cluster({ nodes: 2, standby: 1, members: 1, epoch: '128s', onExit: p => say('EXIT', p.i, logOf(c, p).at(-1)) }), [n, f] = c.nodes, ps = [];
  await c.up();
  if (firm != 'final') await c.faults({ hold_proofs: true });
  for (let i = 0; i < 5; i++) { ps.push(sign(c.chain, wallet(i), wallet(20), 1)); await send(n, ps[i], firm); }
  await sleep(500); say(JSON.stringify((await call(n.api + '/v1/status')).cov));
  if (follower != 'up') await c.stop(f);
  await c.stop(n, 'SIGTERM'); spoil(n, ps[which]); c.start(n); await c.faults({});
  let last;
  for (let t = 0; t < 800; t++, await sleep(50)) { if (t == 200 && follower == 'late') c.start(f); const r = await call(n.api + '/readyz'), s = await call(n.api + '/v1/status'), is = [r.code, ...(await Promise.all(ps.map(p => receipt(n, p)))).map(told)].join(); if (is != last || t % 200 == 0) say(is, JSON.stringify(s.cov)); last = is; }
  say(logOf(c, n).slice(-5).map(l => l.slice(16, 260)).join('\n'), JSON.stringify((await call(n.api + '/v1/overview')).json.warnings));
});
