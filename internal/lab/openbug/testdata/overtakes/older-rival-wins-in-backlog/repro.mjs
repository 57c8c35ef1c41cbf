import { repro, cluster, control, sign, wallet, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { becomes } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 1, epoch: '3s', wallets: 2000, flags: ['--max-batch', 400] }), [node] = c.nodes, url = node.api + '/v1/payments';
  await c.up();
  const ws = Array.from({ length: 1500 }, (_, i) => wallet(i)), rows = [0, 1, 2, 3].map(() => ws.map(w => sign(c.chain, w, ws[0], 1)));
  const post = async ps => { if ((await call(url, { body: bytes(ps), headers: BULK })).code !== 200) throw new Error('a post failed'); };
  for (const row of control ? rows.slice(1) : rows) await post(row); // in the control a gap keeps the older payments out of runs
  const pairs = [];
  for (let i = 0; i < 1500; i += 20, await sleep(80)) {
    const r = await call(url, { body: sign(c.chain, ws[i], ws[1], 2, { nonce: 3 }).body });
    if (r.json.status === 'pending') pairs.push({ older: rows[3][i], at: r.cov.height });
  }
  if (control) { await sleep(3000); await post(rows[0]); }
  const late = [];
  for (const { older, at } of pairs) { const r = await becomes(node, older, 'final|dropped', 60); if (r.status === 'final' && r.height - at > 3) late.push(r.height - at); }
  if (late.length) return `${late.length} of ${pairs.length} replaced payments paid, 4 to ${Math.max(...late)} blocks after the same node took the newer rival`;
});
