import crypto from 'node:crypto';
import { repro, cluster, control, sign, wallet, keyOf, order, terms, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, becomes, now, told, balance } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const stranger = wallet(2), employer = wallet(3), newcomer = keyOf(crypto.randomBytes(32));
  await c.up();
  if (!control) { const r = await c.enact('opening_fee=3'); if (r.code) throw new Error(r.text); await sleep(2000); }
  await send(old, sign(c.chain, stranger, wallet(0), 1), 'final');
  const since = now() - 1130; // so that the script need not wait 20 minutes for the rows to expire
  const rows = [newcomer, ...[10, 11, 12, 13].map(wallet)].map((to, i) => sign(c.chain, employer, to, 10, terms(order(employer, 'wages', `row${i}`, since), 0, since)));
  let marker;
  await revoke(c, [old], joiners, async () => {
    await send(old, sign(c.chain, stranger, wallet(0), 1, { life: 4 }), 'committed');
    await send(old, sign(c.chain, stranger, newcomer, 1), 'committed');
    for (const row of rows) await send(old, row, 'committed');
    await send(old, marker = sign(c.chain, wallet(4), wallet(0), 1), 'committed');
  });
  c.start(old); await becomes(node, marker, 'final', 60);
  const left = since + 1200 - now();
  say(`the last orphan is included again. The rows have ${left} s left, and the employer has ${await balance(node, employer)}`);
  if (left < 10) throw new Error('the run was too slow');
  const ends = await Promise.all(rows.map(async row => told(await becomes(old, row, 'final|dropped', 100))));
  say(ends.join(', '));
  const lost = ends.filter(end => end !== 'final').length;
  if (lost) return `${lost} committed and funded rows expired, since a stranger's blocked payment names one of their payees`;
});
