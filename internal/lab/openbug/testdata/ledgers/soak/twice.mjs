// twice.mjs : poor accounts pass money round by nonces and orders. A reset revokes it all. While the fallback runs, and after more
// payments, a second reset revokes that fork too. The holders return in any order. Every committed payment must become final.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, call, until } from '../lib/cluster.mjs';
import { send, becomes, receipt, now, told, ready } from '../lib/revoke.mjs';
const R = Math.random, pick = a => a[Math.floor(R() * a.length)], env = process.env;
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 100, flags: ['--block-interval', '200ms'] }), [a, b, ...last] = c.nodes, friend = wallet(0), prober = wallet(1), all = [];
  await c.up(); if (env.BEFORE) say((await c.enact(...env.BEFORE.split(' '))).code);
  const keys = Array.from({ length: 60 }, (_, i) => ({ ...keyOf(crypto.randomBytes(32)), i, open: i < 30 })), date = now(); let ids = 0;
  await Promise.all(keys.slice(0, 30).map(k => send(a, sign(c.chain, friend, k, 300), 'final')));
  const play = async (n, rounds, era) => { for (let r = 0; r < rounds; r++) await Promise.all(keys.filter(k => k.open).map(async k => { const to = pick(keys), p = sign(c.chain, k, to, pick([20, 100, 200]), k.i % 2 ? terms(order(k, pick(['', 's']), 'o' + ids++, date), 0, date) : {}), { status } = await send(n, p, 'committed|failed'); if (status === 'committed') to.open = true; all.push({ p, was: status, era, r, k: k.i }); })); };
  const hand = async (from, to) => { await c.stop(from); const { fork } = await c.status(c.anchor); await c.register([...to.map(n => [n, 100]), [from, 0]]); await until('a reset', 40, async () => (await c.status(c.anchor)).fork > fork); await c.faults({}); to.forEach(c.start); await send(to[0], sign(c.chain, prober, friend, 1), 'final', 60); say('handed over'); };
  const hold = async others => { await c.faults({ hold_proofs: true }); await sleep(1500); await Promise.all(others.map(n => c.stop(n, 'SIGTERM'))); };
  await hold([b, ...last]); await play(a, 15, 0); await hand(a, [b]);
  last.forEach(c.start); await Promise.all(last.map(ready)); await hold(last); c.start(a);
  for (const s of all) if (s.was === 'committed') await becomes(b, s.p, 'committed');
  await play(b, 8, 1); await c.stop(a); await hand(b, last);
  const back = pick([[a, b], [b, a]]), pause = +(env.PAUSE ?? pick([0, 0, 500, 3000])); c.start(back[0]); await sleep(pause); c.start(back[1]); await ready(b); say('first back', back[0].i, 'pause', pause);
  for (const end = Date.now() + 30000; Date.now() < end; await sleep(1000)) { const open = all.filter(s => !/final|dropped/.test(s.is)); if (!open.length) break; for (const s of open) s.is = told(await receipt(b, s.p)); }
  const bad = all.filter(s => s.was === 'committed' ? s.is !== 'final' : !/final|dropped/.test(s.is));
  say(all.length, 'payments,', all.filter(s => s.was === 'failed').length, 'had failed'); for (const s of bad.slice(0, 15)) say('era', s.era, 'round', s.r, s.k % 2 ? 'order' : 'nonce', s.k, s.was, '->', s.is);
  if (bad.length) return `${bad.length} committed payments were lost, or are unsettled`;
});
