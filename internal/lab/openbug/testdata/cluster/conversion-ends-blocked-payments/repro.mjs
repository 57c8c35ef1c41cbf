import { repro, cluster, control, sign, wallet, terms, sleep, until, say } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners, [alice, shop, other] = [0, 1, 2].map(wallet);
  await c.up();
  await send(old, sign(c.chain, alice, other, 1), 'final');
  let brief, victim, marker;
  await revoke(c, [old], joiners, async () => {
    await send(old, brief = sign(c.chain, alice, other, 1, { life: 8 }), 'committed');
    await send(old, victim = sign(c.chain, alice, shop, 900), 'committed');
    await send(old, marker = sign(c.chain, other, shop, 1), 'committed');
  });
  await until('nonce 1 expires', 20, () => now() > brief.body.expires + 1);
  c.start(old);
  for (const n of c.nodes) await becomes(n, marker, 'final', 60);
  say(`every validator has read all orphans. Nonce 1: ${told(await receipt(old, brief))}. Nonce 2, to the shop: ${told(await receipt(old, victim))}`);
  // The trigger: Alice converts her key at nonce 1. In the control she tries a void of nonce 2 instead.
  const attempt = sign(c.chain, alice, alice, 0, control ? { nonce: 2 } : terms({ series: 0, stops: 1 }, 2, now() - 1));
  await post(node, attempt); await sleep(4000);
  say(`after 4 s her ${control ? 'void' : 'conversion'} is`, told(await receipt(node, attempt)));
  await post(node, sign(c.chain, alice, other, 1, { nonce: 1 }));
  const end = await becomes(old, victim, 'final|dropped');
  say("a new nonce 1 is posted, and the shop's payment is", told(end));
  if (end.status !== 'final') return 'a conversion passed a revoked payment that every validator had read, with no batch refused, and so ended it';
});
