import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, until, sleep, say } from '../../lib/cluster.mjs';
import { revoke, send, becomes, balance, receipt, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners, [boss, shop, other] = [0, 1, 2].map(wallet), bob = keyOf(crypto.randomBytes(32));
  const pay = (id, to, amount) => { const o = order(bob, '', id, now()); return sign(c.chain, bob, to, amount, terms(o, 0, o.placed)); };
  await c.up();
  await send(old, sign(c.chain, boss, bob, 600), 'final');
  let brief, wage, rent, overdraft, marker;
  await revoke(c, [old], joiners, async () => {
    await send(old, brief = sign(c.chain, boss, other, 1, { life: 8 }), 'committed');
    await send(old, wage = sign(c.chain, boss, bob, 400), 'committed');
    await send(old, rent = pay('rent', shop, 900), 'committed');
    // The trigger: the order that fails is for less than Bob had before his wage.
    await send(old, overdraft = pay('car', other, control ? 5000 : 500), 'failed');
    await send(old, marker = sign(c.chain, other, shop, 1), 'committed');
  });
  await until('nonce 1 expires', 20, () => now() > brief.body.expires + 1);
  c.start(old);
  await becomes(old, brief, 'dropped', 60); await becomes(node, marker, 'committed|final', 60);
  await sleep(8000);
  say(`while the wage waits for its nonce, the rent is ${told(await receipt(node, rent))}, and the order that had failed is ${told(await receipt(node, overdraft))}`);
  await send(node, sign(c.chain, boss, other, 1, { nonce: 1 }), 'final');
  const [first, second, third] = await Promise.all([wage, rent, overdraft].map(p => becomes(node, p, 'final|dropped')));
  say(`the wage: ${told(first)}. The rent, which had paid: ${told(second)}. The order that had failed after it: ${told(third)}. Bob has ${await balance(node, bob)}`);
  if (second.status !== 'final') return 'an order that had failed went ahead of an earlier one that had paid, and took its money';
});
