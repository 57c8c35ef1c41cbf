import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const firm = keyOf(crypto.randomBytes(32)), [friend, customer, worker] = [0, 1, 2].map(wallet);
  await c.up();
  await send(old, sign(c.chain, friend, firm, 0), 'final');
  let brief, income, wage, stop;
  await revoke(c, [old], joiners, async () => {
    await send(old, brief = sign(c.chain, customer, friend, 1, { life: 5 }), 'committed');
    // The trigger: the wage and its fee leave the firm nothing for the stop's fee.
    await send(old, income = sign(c.chain, customer, firm, control ? 102 : 101), 'committed');
    const row = order(firm, 'wages', 'row-1', now());
    say('a customer pays the firm. Its payroll row of 100 is', told(await send(old, wage = sign(c.chain, firm, worker, 100, terms(row, 0, row.placed)), 'committed')));
    say('it then stops the rest of the payroll:', told(await send(old, stop = sign(c.chain, firm, firm, 0, terms(row, 2, row.placed)), 'committed|failed')));
  });
  await sleep(Math.max(0, (brief.body.expires + 2) * 1000 - Date.now()));
  c.start(old); await sleep(10000);
  const show = async () => `income ${told(await receipt(old, income))}, row ${told(await receipt(old, wage))}, stop ${told(await receipt(old, stop))}`;
  say(`the holder is back, and the customer's earlier nonce has expired: ${await show()}`);
  await send(node, sign(c.chain, customer, friend, 1, { nonce: 0 }), 'final');
  await becomes(old, income, 'final');
  const last = await becomes(old, wage, 'final|dropped');
  say(`the customer signs that nonce again: ${await show()}`);
  if (last.status !== 'final') return `a committed row was ${told(last)}, by a stop that had come after it`;
});
