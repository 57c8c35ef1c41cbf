import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, until, call } from '../../lib/cluster.mjs';
import { revoke, send, becomes, balance, openEscrow, deposit, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const [alice, dealer] = [0, 1].map(() => keyOf(crypto.randomBytes(32))), friend = wallet(0), shop = wallet(1);
  const pay = (id, to, amount) => { const o = order(alice, '', id, now()); return sign(c.chain, alice, to, amount, terms(o, 0, o.placed)); };
  await c.up(); await openEscrow(c);
  // The trigger: the chain has an opening fee.
  if (!control) { await c.enact('opening_fee=50'); await until('the fee', 20, async () => JSON.stringify((await call(old.api + '/v1/rules')).json.in_force).match(/"opening_fee":"?50/)); }
  await send(old, sign(c.chain, friend, alice, 20), 'final');
  let overdraft, rent;
  await revoke(c, [old], joiners, async () => {
    await send(old, sign(c.chain, friend, dealer, 5), 'committed');
    say("a friend opens the dealer's account. Alice has 20, and her order of 500 to the dealer is", told(await send(old, overdraft = pay('a', dealer, 500), 'failed')));
    await becomes(old, await deposit(c, 'wire-1', alice, 500), 'committed');
    say('she deposits 500. Her order of 400 to the shop is', told(await send(old, rent = pay('b', shop, 400), 'committed')));
  });
  c.start(old);
  const [first, second] = [await becomes(node, overdraft, 'final|dropped', 60), await becomes(node, rent, 'final|dropped')];
  say(`the holder is back. The order that had failed: ${told(first)}. The one that was committed: ${told(second)}. The dealer has ${await balance(node, dealer)}`);
  if (second.status !== 'final') return 'an order that had failed took a later deposit, and the committed order that had spent it was dropped, with only honest proposers';
});
