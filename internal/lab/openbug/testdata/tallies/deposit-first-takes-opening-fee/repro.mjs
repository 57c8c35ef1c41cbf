import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control } from '../../lib/cluster.mjs';
import { revoke, send, becomes, openEscrow, deposit, balance, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes;
  const friend = wallet(0), treasury = wallet(2), fees = wallet(3), fresh = () => keyOf(crypto.randomBytes(32)), customer = fresh();
  await c.up(); await openEscrow(c);
  // A test wallet becomes the fee account, and is emptied first.
  await send(old, sign(c.chain, fees, treasury, BigInt(await balance(old, fees)) - 1n), 'final');
  const r = await c.enact(`fee_account=${fees.address}`, 'opening_fee=50'); if (r.code) throw new Error(r.text);
  await until('the opening fee', 30, async () => (await send(old, sign(c.chain, friend, fresh(), 1), 'final')).fee === '51');
  const opens = sign(c.chain, friend, customer, 10); let sweep;
  await revoke(c, [old], set, async () => {
    say('a payment to a new customer pays the fee', (await send(old, opens, 'committed')).fee);
    await becomes(old, await deposit(c, 'top-up', control ? treasury : customer, 100), 'committed');
    const has = +(await call(`${old.api}/v1/accounts/${fees.address}`)).json.committed.balance;
    await send(old, sweep = sign(c.chain, fees, treasury, has - 1), 'committed');
  });
  c.start(old);
  say('in the new fork it pays', (await becomes(old, opens, 'final')).fee);
  await sleep(3000); await send(set[0], sign(c.chain, friend, fresh(), 1), 'final'); // the chain goes on earning
  const end = await becomes(old, sweep, 'final|dropped'); say("the fee account's committed payment is", told(end));
  if (end.status !== 'final') return `a committed payment is ${told(end)}, with no rival, expiry, hole or change of the rules`;
});
