import { repro, cluster, control, sign, wallet, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, receipt, becomes, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 6, standby: 5, members: 1, epoch: '3s' }), [first, second, ...last] = c.nodes, [node] = last;
  const stranger = wallet(2), shop = wallet(3), other = wallet(4), pay = (...terms) => sign(c.chain, ...terms);
  await c.up();
  let marker, behind, closer;
  await revoke(c, [first], [second], async () => {
    await Promise.all([stranger, shop].map(w => send(first, pay(w, wallet(0), 1, { life: 5 }), 'committed')));
    behind = pay(shop, wallet(10), 100, { life: 110 }), marker = pay(other, wallet(0), 1);
    await Promise.all([pay(stranger, control ? wallet(12) : shop, 1), behind, marker].map(p => send(first, p, 'committed')));
    await sleep(3000);
  });
  c.start(first); await becomes(second, marker, 'final', 60);
  for (let i = 0; i < 3; i++) await send(second, pay(other, wallet(0), 1), 'final');
  await revoke(c, [second], last, async () => {
    await send(second, closer = pay(shop, wallet(11), 1, { nonce: 0 }), 'committed');
    await becomes(second, behind, 'committed');
    await send(second, marker = pay(other, wallet(0), 1), 'committed');
  });
  c.start(second); await becomes(node, marker, 'final', 60);
  const left = behind.body.expires - now();
  say(`the last orphan is included again, and the shop's nonce 1 has ${left} s left`);
  if (left < 15) throw new Error('the run was too slow');
  const end = told(await becomes(second, behind, 'final|dropped', left + 40));
  say(`nonce 0 is ${told(await receipt(second, closer))}, and nonce 1 is ${end}`);
  if (end !== 'final') return "a rich sender's next nonce was held back behind its own later one, which expired";
});
