// fallback.mjs : many small groups of poor accounts make random payments of every kind. All are revoked, and the holder returns.
// With no rival, expiry or hole, every committed payment must become final, and every failed one must settle.
import crypto from 'node:crypto';
import { execFileSync } from 'node:child_process';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, call, exitOf } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
// GAP=1 also funds each group from behind a nonce that expires, and is signed again later. FAULTS=1 adds restarts and a second reset.
// KNOWN=0 leaves out conversions and stops that can't pay their fee. BEFORE and AFTER are rules to enact on either side of the reset.
const env = process.env, R = Math.random, pick = a => a[Math.floor(R() * a.length)];
repro(async () => {
  const fresh = env.KESTREL; env.KESTREL = env.OLD ?? fresh; // OLD begins on that release. It is upgraded after the reset, and with LATE only once the holder is back.
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 1000, flags: ['--block-interval', '300ms'] }), [old, ...joiners] = c.nodes, [node] = joiners, friend = wallet(0);
  await c.up(); await openEscrow(c);
  if (env.BEFORE) await c.enact(...env.BEFORE.split(' '));
  const groups = Array.from({ length: +(env.STORIES ?? 120) }, (_, i) => ({ funder: wallet(100 + i), steps: [], date: now(), keys: [...'ABC'].map(name => ({ ...keyOf(crypto.randomBytes(32)), name })) }));
  await Promise.all(groups.flatMap(g => g.keys.slice(0, 2).map(async k => { k.open = true; await send(old, sign(c.chain, friend, k, k.has = pick([0, 1, 30])), 'final', 60); if (R() < .75) { const r = await send(old, sign(c.chain, k, friend, 0), 'final|dropped', 60); k.has -= +(r.fee ?? 0); } k.first = k.has; })));
  let ids = 0;
  async function step(g) {
    const k = pick(g.keys.filter(k => k.open)), to = R() < .1 ? { address: exitOf(k.address), name: 'exit' } : pick(g.keys), x = R(); let amount = pick([5, 20, 60, 95, Math.max(0, k.has - 1)]), p, what;
    if (x < .22) { const d = pick(g.keys); await becomes(old, await deposit(c, `d${ids++}`, d, 100), 'committed'); d.open = true; d.has = (d.has ?? 0) + 100; return g.steps.push({ what: `deposit 100 to ${d.name}` }); }
    if (env.GAP && x < .37) { const d = pick(g.keys); await send(old, p = sign(c.chain, g.funder, d, 100), 'committed'); d.open = true; d.has = (d.has ?? 0) + 100; return g.steps.push({ what: `blocked 100 to ${d.name}`, p, was: 'committed' }); }
    if (k.nonce && !k.converted) {
      if (R() < .85) { p = sign(c.chain, k, to, amount); what = 'nonce'; }
      else { if (env.KNOWN === '0' && k.has < 5) return; p = sign(c.chain, k, k, amount = 0, { nonce: 2 ** 51 + 2 ** 50, expires: g.date - 1 + 1200, reference: k.nonce }); what = 'conversion'; k.converted = true; }
    } else {
      const kind = pick([0, 0, 0, 0, 0, 1, env.KNOWN === '0' && k.has < 5 ? 1 : 2]), o = order(k, kind === 2 || R() < .5 ? `s${k.round ??= 0}` : '', `o${ids++}`, g.date);
      p = sign(c.chain, k, kind ? k : to, amount = kind ? 0 : amount, terms(o, kind, g.date)); what = [o.series >= 2 ** 20 ? 'row' : 'order', 'void', 'stop'][kind]; if (kind === 2) k.round++;
    }
    const r = await send(old, p, 'committed|failed');
    if (r.status === 'committed') { k.has -= amount + +(r.fee ?? 0); if (p.body.to === to.address) { to.has = (to.has ?? 0) + amount; to.open = true; } }
    g.steps.push({ what: `${what} ${k.name}>${amount ? to.name : ''} ${amount}`, p, was: r.status });
  }
  await revoke(c, [old], joiners, () => Promise.all(groups.map(async g => { if (env.GAP) await send(old, sign(c.chain, g.funder, friend, 1, { life: 5 }), 'committed'); for (let i = 0; i < +(env.STEPS ?? 14); i++) await step(g); })));
  if (env.AFTER) { say(await c.enact(...env.AFTER.split(' '))); await sleep(2000); }
  if (env.OLD) {
    if (env.LATE) { c.start(old); await sleep(3000); }
    for (const p of [...c.members, ...joiners]) { await c.stop(p, 'SIGTERM'); p.binary = fresh; c.start(p); await ready(p); await sleep(1500); }
    execFileSync(fresh, ['rules', 'propose', 'protocol=7', '--notice', '0s', ...c.operator]);
    say(`${execFileSync(fresh, ['rules', 'approve', (await call(c.anchor.api + '/v1/rules')).json.proposal.id, '--devnet', c.dir + '/net'])}`);
    await sleep(2000); c.start(old); await sleep(5000); await c.stop(old, 'SIGTERM'); old.binary = fresh;
  }
  c.start(old);
  if (env.RESEND) { await sleep(1500); for (const s of groups.flatMap(g => g.steps).filter(s => s.p && R() < .5)) await call(pick(joiners).api + '/v1/payments', { body: s.p.body }); }
  if (env.FAULTS) {
    await c.faults({ hold_proofs: true }); await c.register([[node, 101]]);
    for (const n of joiners) { await sleep(R() * 3000); await c.stop(n); c.start(n); }
    await sleep(5000); await c.faults({});
  }
  if (env.GAP) { await sleep(8000); await Promise.all(groups.map(async g => { await sleep(R() * 4000); await send(node, sign(c.chain, g.funder, friend, 2, { nonce: 0 }), 'final'); })); }
  const all = groups.flatMap(g => g.steps).filter(s => s.p);
  for (const end = Date.now() + 45000; Date.now() < end; await sleep(1000)) { const open = all.filter(s => !/final|dropped/.test(s.is)); if (!open.length) break; for (const s of open) s.is = told(await receipt(old, s.p)); }
  const wrong = s => s.p && (s.was === 'committed' ? s.is !== 'final' : !/final|dropped/.test(s.is)), bad = groups.filter(g => g.steps.some(wrong));
  say(all.length, 'payments', all.filter(s => s.was === 'failed').length, 'had failed', all.filter(s => s.was === 'failed' && s.is === 'final').length, 'revived');
  for (const g of bad.sort((a, b) => b.steps.some(s => s.is === "reverted") - a.steps.some(s => s.is === "reverted")).slice(0, 5)) console.log(g.keys.map(k => `${k.name}=${k.first}`).join(), '\n' + g.steps.map(s => `   ${s.what} ${s.was ?? ''} -> ${s.is ?? ''} ${wrong(s) ? '!!' : ''}`).join('\n'));
  if (bad.length) return `${bad.length} of ${groups.length} groups lost a committed payment, or have one unsettled`;
});
