// shelf.mjs : so many revoked payments wait behind expired nonces that nodes shelve orphans. Rivals come, and then the gaps close.
// No rival may win, and the payments that spend shelved money must pay. It exits 10 for a bug.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, becomes, told, now, receipt } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 3, standby: 2, members: 1, epoch: '3s', wallets: 2000, onExit: (p, code) => say(p.i, 'EXITS with', code) }), [old, ...joiners] = c.nodes, [node] = joiners;
  await c.up();
  const shop = wallet(0), crowd = Array.from({ length: 500 }, (_, i) => wallet(1000 + i)), watched = [], rivals = [];
  const bulk = (n, ps) => until('a post', 30, async () => (await call(n.api + '/v1/payments', { body: bytes(ps), headers: BULK })).code === 200);
  let marker;
  await revoke(c, [old], joiners, async () => {
    await bulk(old, crowd.map(w => sign(c.chain, w, shop, 1, { life: 6 })));
    for (let i = 0; i < 155; i++) {
      await bulk(old, crowd.flatMap(w => Array.from({ length: 8 }, () => sign(c.chain, w, shop, 1))));
      if (i % 7) continue;
      const poor = keyOf(crypto.randomBytes(32)), wage = sign(c.chain, crowd[i], poor, 100), date = now();
      const rent = sign(c.chain, poor, shop, 90, i % 2 ? {} : terms(order(poor, '', 'rent', date), 0, date));
      await send(old, wage, 'committed'); await send(old, rent, 'committed');
      watched.push(wage, rent); rivals.push(sign(c.chain, crowd[i], shop, 2, { nonce: wage.body.nonce }), rent);
    }
    await send(old, marker = sign(c.chain, wallet(4), shop, 1), 'committed');
  });
  c.start(old); await becomes(node, marker, 'final', 120);
  let next = 10;
  async function watch(when, seconds) {
    const seen = [];
    for (const end = Date.now() + seconds * 1000; Date.now() < end;) {
      const t = Date.now(), p = sign(c.chain, wallet(next++), shop, 1), ok = await send(node, p, 'final', 8).catch(() => false), s = await c.status(node);
      seen.push(`${ok ? Date.now() - t : told(await receipt(node, p))}@${s.fork}/${s.height}/${s.final_height}`);
    }
    say(when, 'fresh payments took (ms@fork/height/final):', seen.join(' '));
  }
  await watch('all is read;', 22);
  await bulk(node, rivals.filter((_, i) => i % 2 === 0)); await watch('after rivals,', 10);
  await bulk(node, rivals.filter((_, i) => i % 2)); await watch('after copies,', 25);
  for (const part of [0, 1]) { await bulk(node, crowd.filter((_, i) => i % 2 === part).map(w => sign(c.chain, w, shop, 3, { nonce: 0 }))); await sleep(8000); }
  const ends = [];
  for (const p of watched) ends.push(told(await becomes(old, p, 'final|dropped', 90)));
  say(ends.join());
  if (ends.some(end => end !== 'final')) return 'a committed payment was lost';
});
