import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep, call } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, openEscrow, deposit, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners, patience = +(process.env.WAIT ?? 60);
  const [alice, bob] = [0, 1].map(() => keyOf(crypto.randomBytes(32))), [friend, shop] = [0, 1].map(wallet), owed = {};
  const pay = (from, id, to, amount) => { const o = order(from, '', id, now()); return sign(c.chain, from, to, amount, terms(o, 0, o.placed)); };
  const conversion = () => sign(c.chain, alice, alice, 0, { nonce: 2 ** 51 + 2 ** 50, expires: now() - 1 + 1200, reference: 1 });
  await c.up(); await openEscrow(c);
  await Promise.all([alice, bob].map(w => send(old, sign(c.chain, friend, w, 100), 'final')));
  // The trigger: her nonce payment leaves nothing for the conversion's fee of 1.
  await send(old, sign(c.chain, alice, friend, control ? 98 : 99), 'final');
  let bystander;
  await revoke(c, [old], joiners, async () => {
    say('Alice converts her key:', told(await send(old, owed.conversion = conversion(), 'committed|failed')));
    await becomes(old, await deposit(c, 'wire-1', alice, 1000), 'committed');
    await send(old, owed.loan = pay(alice, 'loan', bob, 990), 'committed');
    await send(old, owed.repayment = pay(bob, 'repayment', alice, 1050), 'committed');
    await send(old, owed.rent = pay(alice, 'rent', shop, 1020), 'committed');
    await send(old, bystander = sign(c.chain, friend, shop, 1), 'committed');
    say('she deposits 1000 and lends Bob 990. He repays 1050, and she pays a rent of 1020. All three orders are committed');
  });
  c.start(old); await becomes(node, bystander, 'final', 60);
  say("the holder is back, and a bystander's later payment is final again");
  const rent = await becomes(old, owed.rent, 'final|dropped', patience).catch(() => ({}));
  for (const [name, p] of Object.entries(owed)) say(name, told(await receipt(old, p)));
  if (rent.status === 'final') return;
  for (const [name, p] of [['the same conversion', owed.conversion], ['a new conversion', conversion()], ['a new order', pay(alice, 'new', shop, 1)]]) { const { json } = await call(node.api + '/v1/payments?wait=committed&timeout=5s', { body: p.body, ms: 9000 }); say(`posting ${name}:`, json.error?.code ?? told(json)); }
  return rent.status ? `valid committed orders were ${told(rent)}, though their holder was up` : `${patience} s after the orphans were read, three valid committed orders are still reverted, and their payer can pay nothing`;
});
