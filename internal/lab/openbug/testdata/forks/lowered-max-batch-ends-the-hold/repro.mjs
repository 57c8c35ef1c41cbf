import { repro, cluster, control, sign, wallet, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, becomes, told, receipt } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 3000 }), [old, ...joiners] = c.nodes, [node] = joiners;
  await c.up();
  joiners.forEach(n => n.slow = 30); // from their next start each sync takes 30 ms, so a round takes about as long as between sites
  const shop = wallet(0), other = wallet(1), crowd = Array.from({ length: 2000 }, (_, i) => wallet(1000 + i)), payers = Array.from({ length: 16 }, (_, i) => wallet(100 + i));
  const loads = payers.map(() => crowd.map(w => sign(c.chain, w, shop, 1)));
  const paid = payers.map(w => sign(c.chain, w, shop, 5)), rivals = payers.map(w => sign(c.chain, w, other, 5, { nonce: 0 }));
  await revoke(c, [old], joiners, async () => {
    for (const [i, load] of loads.entries()) {
      const r = await call(old.api + '/v1/payments', { body: bytes(load), headers: BULK });
      if (r.code !== 200) throw new Error(`a post got ${r.code}`);
      await send(old, paid[i], 'committed');
    }
  });
  if (!control) { const r = await c.enact('max_batch=100'); if (r.code) throw new Error(r.text); say(r.text.trim()); }
  await sleep(3000);
  c.start(old); await becomes(node, paid[1], 'committed|final', 60);
  say('the holder is back, and two orphans have been included again. The payers of the later ones send rivals');
  for (const p of rivals.slice(2)) await call(node.api + '/v1/payments', { body: p.body });
  const won = async () => (await Promise.all(rivals.map(p => receipt(node, p)))).flatMap((r, i) => r.status === 'final' ? [i] : []);
  await until('the fallback ends', 200, async () => (await won()).length || (await receipt(node, paid.at(-1))).status === 'final');
  await sleep(2000);
  const lost = await won();
  say(lost.length, 'rivals are final. The last committed payment is', told(await receipt(old, paid.at(-1))));
  if (lost.length) return `${lost.length} committed payments lost to rivals, while every validator was reading the orphans from an honest holder`;
});
