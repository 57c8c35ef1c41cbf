import { repro, cluster, control, sign, wallet, say, call } from '../../lib/cluster.mjs';
import { send, ready, becomes } from '../../lib/revoke.mjs';
import { spoil } from '../../lib/damage.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 1 }), [n, sound] = c.nodes, payer = wallet(0), shop = wallet(1), paid = [];
  await c.up();
  const pay = async () => { const p = sign(c.chain, payer, shop, paid.length + 1); paid.push(p); await send(sound, p, 'final'); await becomes(n, p, 'final'); };
  // read follows final pages to their end, as the guide to deposits does.
  const read = async (node, cursor, limit) => {
    for (const amounts = []; ;) {
      const r = await call(`${node.api}/v1/accounts/${shop.address}/payments?version=2&status=final&limit=${limit}&cursor=${cursor}`);
      if (r.code !== 200) throw new Error(`a page got ${r.code} ${JSON.stringify(r.json)}`);
      amounts.push(...r.json.payments.map(p => p.payment.amount)); cursor = r.json.next;
      if (!r.json.more || amounts.length > 20) return { amounts: amounts.join(), cursor };
    }
  };
  await pay();
  const { cursor } = await read(n, 'start', 100);
  for (let i = 0; i < 4; i++) await pay();
  await c.stop(n, 'SIGTERM');
  if (!control) spoil(n, paid[1]);
  c.start(n); await ready(n); await becomes(n, paid[4], 'final');
  const wrong = [], compare = async (what, get) => { const [got, want] = [await get(n), await get(sound)]; say(`${what}: ${got}; a sound node: ${want}`); if (got !== want) wrong.push(what); };
  await compare('one page', async x => (await read(x, 'start', 100)).amounts);
  await compare('pages of 2', async x => (await read(x, 'start', 2)).amounts);
  await compare('pages of 4', async x => (await read(x, 'start', 4)).amounts);
  await compare('from a kept cursor', async x => (await read(x, cursor, 100)).amounts);
  await compare('by nonce', async x => (await Promise.all(paid.map((_, i) => call(`${x.api}/v1/accounts/${payer.address}/nonces/${i}`)))).map(r => r.code).join());
  await c.stop(n, 'SIGTERM'); c.start(n); await ready(n); await becomes(n, paid[4], 'final');
  await compare('from a kept cursor, after another restart', async x => (await read(x, cursor, 100)).amounts);
  return wrong.length && `the node gives wrong lists of final payments, with status 200 (${wrong.join('; ')})`;
});
