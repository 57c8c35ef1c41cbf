import { repro, cluster, control, call, sign, wallet, sleep, until, say } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, ready, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 10, standby: 9, members: 1, epoch: '3s' }), [old, follower, ...joiners] = c.nodes, [shop, other, ...payers] = [0, 1, 2, 3, 4, 5, 6, 7].map(wallet);
  await c.up();
  let briefs, victims, marker;
  await revoke(c, [old, follower], joiners, async () => {
    briefs = payers.map(w => sign(c.chain, w, other, 1, { life: 15 })); victims = payers.map(w => sign(c.chain, w, shop, 900));
    await Promise.all([...briefs, ...victims].map(p => send(old, p, 'committed')));
    await send(old, marker = sign(c.chain, other, shop, 1), 'committed');
    await becomes(follower, marker, 'committed');
  });
  await until('nonce 0 expires', 20, () => now() > briefs.at(-1).body.expires + 1);
  c.start(follower);
  for (const n of [follower, ...joiners]) await becomes(n, marker, 'final', 60);
  say("the follower is back, and every validator has read its orphans. The shop's payments are", told(await receipt(follower, victims[0])));
  await sleep(5000);
  // The trigger: a rolling restart, paced by /readyz, which has yet to reach the follower's two upstreams.
  const tree = JSON.stringify((await call(follower.api + '/v1/overview')).json.tree), rest = joiners.filter(n => !tree.includes(n.key));
  if (rest.length !== 6) throw new Error('the follower has no two upstreams');
  if (!control) for (const n of rest) { await c.stop(n, 'SIGTERM'); c.start(n); await ready(n); }
  await ready(follower); await sleep(8000);
  const ends = [];
  for (const [i, w] of payers.entries()) {
    const body = [1, 0].map(nonce => sign(c.chain, w, other, 2, { nonce }).body);
    await until('a post', 20, async () => (await call(rest[i].api + '/v1/payments', { body })).code === 200);
    ends.push(told(await becomes(follower, victims[i], 'final|dropped', 60)));
  }
  say("each payer has closed its gap and posted a rival. The shop's payments:", ends.join(', '));
  const lost = ends.filter(s => s !== 'final').length;
  if (lost) return `rivals beat ${lost} of ${ends.length} revoked payments that every validator had read, while their holder was up`;
});
