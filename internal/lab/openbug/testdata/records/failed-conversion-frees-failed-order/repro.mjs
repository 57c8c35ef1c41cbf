import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, becomes, balance, openEscrow, deposit, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const [alice, dealer, shop] = [0, 1, 2].map(() => keyOf(crypto.randomBytes(32))), friend = wallet(0);
  const pay = (id, to, amount) => { const o = order(alice, '', id, now()); return sign(c.chain, alice, to, amount, terms(o, 0, o.placed)); };
  await c.up(); await openEscrow(c);
  await send(old, sign(c.chain, friend, alice, 100), 'final');
  // The trigger: her nonce payment leaves nothing for the conversion's fee of 1.
  await send(old, sign(c.chain, alice, friend, control ? 98 : 99), 'final');
  let overdraft, rent;
  await revoke(c, [old], joiners, async () => {
    const conversion = sign(c.chain, alice, alice, 0, { nonce: 2 ** 51 + 2 ** 50, expires: now() - 1 + 1200, reference: 1 });
    say('Alice converts her key:', told(await send(old, conversion, 'committed|failed')));
    say('her order of 500 is', told(await send(old, overdraft = pay('a', dealer, 500), 'failed')));
    await becomes(old, await deposit(c, 'wire-1', alice, 1000), 'committed');
    say('she deposits 1000. Her order of 900 to the shop is', told(await send(old, rent = pay('b', shop, 900), 'committed')));
  });
  c.start(old);
  const [first, second] = [await becomes(node, overdraft, 'final|dropped', 60), await becomes(node, rent, 'final|dropped')];
  say(`the holder is back. The order that had failed: ${told(first)}. The one that was committed: ${told(second)}. The shop has ${await balance(node, shop)}`);
  if (second.status !== 'final') return 'an order that had failed took a later deposit, and the committed order that had spent it was dropped, with only honest proposers';
});
