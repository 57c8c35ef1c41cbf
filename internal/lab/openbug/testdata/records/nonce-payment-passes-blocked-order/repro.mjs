import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const alice = keyOf(crypto.randomBytes(32)), [friend, employer, shop] = [0, 1, 2].map(wallet);
  await c.up();
  await send(old, sign(c.chain, friend, alice, 5), 'final');
  let brief, wage, rent; const o = order(alice, '', 'rent', now());
  await revoke(c, [old], joiners, async () => {
    await send(old, brief = sign(c.chain, employer, friend, 1, { life: 5 }), 'committed');
    await send(old, wage = sign(c.chain, employer, alice, 1000), 'committed');
    say('Alice is paid 1000. Her first order, of 900 to a shop, is', told(await send(old, rent = sign(c.chain, alice, shop, 900, terms(o, 0, o.placed)), 'committed')));
  });
  await sleep(Math.max(0, (brief.body.expires + 2) * 1000 - Date.now()));
  c.start(old); await sleep(10000);
  say(`the holder is back, and the employer's earlier nonce has expired: wage ${told(await receipt(old, wage))}, order ${told(await receipt(old, rent))}`);
  // The trigger: her rival is a nonce payment. In the control it is the order's void, which is rightly kept out.
  const rival = control ? sign(c.chain, alice, alice, 0, terms(o, 1, o.placed)) : sign(c.chain, alice, friend, 1);
  await post(node, rival); await sleep(5000);
  say('Alice posts a rival:', told(await receipt(node, rival)));
  await send(node, sign(c.chain, employer, friend, 1, { nonce: 0 }), 'final'); await becomes(old, wage, 'final');
  const last = await becomes(old, rent, 'final|dropped', 15).catch(() => receipt(old, rent));
  say(`the employer closes the gap, and the wage is final. The order is ${told(last)}`);
  if (last.status === 'final') return;
  say('Alice spends the same 900 elsewhere:', told(await send(node, sign(c.chain, alice, friend, 900), 'final|dropped')));
  return 'a nonce payment got past the guard of a blocked order, which can no longer enter';
});
