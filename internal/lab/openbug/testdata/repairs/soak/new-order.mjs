import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, post, receipt, becomes, now, told, balance } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const funder = wallet(2), payer = keyOf(crypto.randomBytes(32));
  await c.up();
  const since = now(), pay = (id, to, amount) => sign(c.chain, payer, to, amount, terms(order(payer, '', id, since), 0, since));
  await send(old, sign(c.chain, funder, payer, 502), 'final');
  await send(old, pay('first', wallet(9), 1), 'final');
  const owed = [pay('large', wallet(10), 599), pay('small', wallet(11), 399)];
  let marker;
  await revoke(c, [old], joiners, async () => {
    await send(old, sign(c.chain, funder, wallet(0), 1, { life: control ? 1800 : 5 }), 'committed');
    await send(old, sign(c.chain, funder, payer, 500), 'committed');
    for (const p of owed) await send(old, p, 'committed');
    await send(old, marker = sign(c.chain, wallet(4), wallet(0), 1), 'committed');
  });
  c.start(old); await becomes(node, marker, 'final', 60);
  say(`all orphans are read. The payer has ${await balance(node, payer)}, and its orders are`, (await Promise.all(owed.map(p => receipt(old, p)))).map(told).join(', '));
  const fresh = pay('new', wallet(12), 399);
  await post(node, fresh); await sleep(8000);
  const passed = told(await receipt(node, fresh));
  say('a new order is', passed);
  if (!control) await send(node, sign(c.chain, funder, wallet(0), 1, { nonce: 1 }), 'final');
  const ends = await Promise.all(owed.map(async p => told(await becomes(old, p, 'final|dropped', 60))));
  say('the committed orders are', ends.join(', '));
  if (passed === 'final' && ends.some(end => end !== 'final')) return 'a new order took the money of a committed and funded one, which every node had read and was holding back';
});
