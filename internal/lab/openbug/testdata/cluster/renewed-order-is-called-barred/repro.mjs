import { repro, cluster, control, call, sign, wallet, order, terms, sleep, until, say } from '../../lib/cluster.mjs';
import { send, becomes, now } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 1, members: 1 }), [node] = c.nodes, [payer, shop] = [0, 1].map(wallet);
  await c.up();
  await send(node, sign(c.chain, payer, shop, 1), 'final');
  const o = order(payer, '', 'invoice-7', now() - 60), route = `${node.api}/v1/accounts/${payer.address}/orders/${o.series}-${o.number}?since=${o.placed}`;
  const converted = Math.floor((await call(`${node.api}/v1/accounts/${payer.address}/proof`)).json.batch.time / 1000);
  await send(node, sign(c.chain, payer, payer, 0, terms({ series: 0, stops: 1 }, 2, converted)), 'final'); await sleep(1500);
  const barred = await until('the order is barred', 20, async () => { const { json } = await call(route); return json.outcome === 'barred' && json.table && json; });
  const renewed = sign(c.chain, payer, shop, 900, terms(o, 0, Math.floor(barred.table.batch.time / 1000)));
  // The trigger: the post names the order's date, as docs/api.md asks of a renewed order.
  const r = await call(`${node.api}/v1/orders?wait=final&timeout=30s${control ? '' : '&since=' + o.placed}`, { body: renewed.body, ms: 40000 }), x = r.json;
  if (r.code !== 200) throw new Error(JSON.stringify(x));
  say(`the renewed order was posted with wait=final. After ${r.t1 - r.t0} ms: outcome ${x.outcome}, final ${x.final}, posted ${x.posted?.status}`);
  await becomes(node, renewed, 'final');
  const later = (await call(route)).json;
  say(`with nothing more sent: outcome ${later.outcome}, final ${later.final}`);
  if (x.final && x.outcome !== later.outcome) return `the node took a payment, answered that its order was ${x.outcome} and final, and then paid it`;
});
