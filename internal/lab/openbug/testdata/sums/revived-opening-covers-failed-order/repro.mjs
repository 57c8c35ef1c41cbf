// MODE=fee has the revived payment's fee cover an order of the fee account.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, control } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, openEscrow, deposit, now, told } from '../../lib/revoke.mjs';
const env = process.env, fresh = () => keyOf(crypto.randomBytes(32));
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const friend = wallet(0), funder = wallet(1), shop = wallet(2), employer = fresh(), payer = fresh(), newcomer = fresh(), byFee = env.MODE === 'fee';
  const pay = (id, to, amount) => { const t = now(); return sign(c.chain, payer, to, amount, terms(order(payer, '', id, t), 0, t)); };
  await c.up(); await openEscrow(c);
  await send(old, sign(c.chain, friend, employer, 1), 'final'); await send(old, sign(c.chain, friend, payer, 1), 'final'); await send(old, pay('first', shop, 0), 'final');
  const r = await c.enact('opening_fee=50', ...byFee ? [`fee_account=${payer.address}`] : []); if (r.code) throw new Error(r.text); await sleep(2500);
  const steps = {}, make = async (name, p, status) => { steps[name] = p; await send(old, p, status, 10); };
  await revoke(c, [old], set, async () => {
    await send(old, sign(c.chain, funder, shop, 1, { life: 3 }), 'committed');
    await make('the overdraft', sign(c.chain, employer, control ? shop : newcomer, 100), 'failed');
    await becomes(old, await deposit(c, 'd', employer, 1000), 'committed');
    await make('the wage', sign(c.chain, employer, payer, 100), 'committed');
    await make('the first order', pay('food', shop, 60), 'committed');
    await make('the order that failed', byFee ? pay('gift', shop, 70) : pay('gift', newcomer, 20), 'failed');
    await make('the bonus', sign(c.chain, funder, payer, 100), 'committed');
    await make('the rent', pay('rent', shop, 135), 'committed');
  });
  c.start(old); await becomes(node, steps['the wage'], 'final', 90); say('the wage is final');
  { await sleep(3000); await send(node, sign(c.chain, funder, shop, 1, { nonce: 0 }), 'final'); }
  const end = await becomes(old, steps['the rent'], 'final|dropped', 90); await sleep(2000);
  for (const [name, p] of Object.entries(steps)) { const r = await receipt(old, p); say(name, 'is', told(r), 'at', r.height); }
  if (end.status !== 'final') return `a committed order is ${told(end)}, since one that had failed took its money`;
});
