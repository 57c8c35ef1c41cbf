import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, balance, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const [alice, landlord] = [0, 1].map(() => keyOf(crypto.randomBytes(32))), [friend, employer, shop] = [0, 1, 2].map(wallet);
  // The trigger: Alice pays by orders. In the control she pays the same by nonce.
  const pay = (id, to, amount) => { const o = order(alice, '', id, now()); return sign(c.chain, alice, to, amount, control ? {} : terms(o, 0, o.placed)); };
  await c.up();
  await send(old, sign(c.chain, friend, alice, 500), 'final');
  let brief, rent, goods;
  await revoke(c, [old], joiners, async () => {
    await send(old, brief = sign(c.chain, employer, friend, 1, { life: 5 }), 'committed');
    for (const p of [sign(c.chain, employer, alice, 500), rent = pay('rent', landlord, 900), sign(c.chain, landlord, alice, 400), goods = pay('goods', shop, 300)]) await send(old, p, 'committed');
    say('Alice has 500. She gets 500, pays a rent of 900, gets 400 of that back, and pays 300 for goods. All are committed');
  });
  await sleep(Math.max(0, (brief.body.expires + 2) * 1000 - Date.now()));
  c.start(old); await sleep(10000);
  const show = async () => `rent ${told(await receipt(old, rent))}, goods ${told(await receipt(old, goods))}`;
  say(`the holder is back, and the employer's earlier nonce has expired: ${await show()}`);
  await send(node, sign(c.chain, employer, friend, 1, { nonce: 0 }), 'final');
  const last = await becomes(old, rent, 'final|dropped'); await becomes(old, goods, 'final|dropped');
  say(`the employer signs that nonce again: ${await show()}. Alice has ${await balance(old, alice)}`);
  if (last.status !== 'final') return 'a committed order was dropped for want of money, because a later order of its payer was put ahead of it';
});
