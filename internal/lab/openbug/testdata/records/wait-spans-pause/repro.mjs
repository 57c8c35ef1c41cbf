import { repro, cluster, control, sign, wallet, order, terms, say, call, sleep, until } from '../../lib/cluster.mjs';
import { send, now, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 1, members: 1, epoch: '60s' }), [good] = c.nodes, wrong = [];
  await c.up();
  for (const [role, n] of [['follower', c.nodes[4]], ['validator', c.nodes[3]]]) {
    await Promise.all(c.nodes.map(ready));
    const payer = wallet(n.i), shop = wallet(20 + n.i), o = order(payer, '', 'invoice', now()), p = sign(c.chain, payer, shop, 5, terms(o, 0, o.placed));
    const list = (await call(n.api + '/v1/watchlists', { body: { addresses: [shop.address] } })).json.id;
    const routes = { receipt: `/v1/payments/${p.id}?wait=final&timeout=10s`, order: `/v1/accounts/${payer.address}/orders/${o.series}-${o.number}?since=${o.placed}&wait=final&timeout=10s`, watchlist: `/v1/watchlists/${list}/payments?timeout=10s` };
    const ask = () => Object.entries(routes).flatMap(([kind, route]) => [0, 1, 2].map(async () => ({ kind, ...await call(n.api + route, { ms: 60000 }) })));
    // The trigger: the waits begin before the pause. In the control they are sent during it.
    let waits = control ? [] : ask();
    await sleep(500); c.pause(n); await sleep(200);
    if (control) waits = ask();
    const { height } = await send(good, p, 'final'), finalAt = Date.now();
    await sleep(14000); c.resume(n);
    for (const r of await Promise.all(waits)) {
      const shows = r.json.status ?? r.json.outcome ?? r.json.error?.code ?? `${r.json.payments?.length} payments`, stale = [200, 404].includes(r.code) && !r.cov.cut && r.cov.height < height;
      say(role, r.kind, r.code, shows, JSON.stringify(r.cov), `${((r.t1 - finalAt) / 1000).toFixed(1)} s after block ${height} was final`, stale ? 'STALE' : '');
      if (!r.code || r.code === 400) throw new Error('a wait failed');
      if (stale) wrong.push(`${role}'s ${r.kind}`);
    }
  }
  if (wrong.length) return `${wrong.length} of 18 waits were answered from before the pause, with cut_off=false: ${[...new Set(wrong)].join(', ')}`;
});
