// stories.mjs : R6 and R7. Small groups of poor accounts make random payments of every kind, and a reset revokes them all.
// Every committed payment must become final, and every failed one must settle. Exits 10 for a bug.
// TWICE=1 revokes the fork that took them up too, after more payments. RIVALS=a,b,.. blocks many behind a gap, and posts rivals through those faults.
// With `gone` and then `everyone`, no node that runs has the orphans, and docs/promises.md lets rivals win. PRUNE=1 has nodes keep little. 
// SPEND=1 adds new orders, and SPEND=voids new voids and stops. OWN_GAPS=1 gives poor keys gaps too. CANCELS=1 makes more voids and stops, which may lack their fee. FEES=1 makes one key the fee account. SELF=0 leaves out payments to oneself.
import crypto from 'node:crypto';
import fs from 'node:fs';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, call, until, exitOf } from '../../lib/cluster.mjs';
import { send, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
const env = process.env, R = Math.random, pick = a => a[Math.floor(R() * a.length)], shuffled = a => [...a].sort(() => R() - .5);
repro(async () => {
  const c = cluster({ nodes: 7, standby: 6, members: 1, epoch: '3s', wallets: 1000, flags: ['--block-interval', '300ms', ...env.FLAGS?.split(' ') ?? []], tune: (i, s) => !env.PRUNE || i === 2 ? s : s.replace("'2GiB'", "'64KiB'").replace(/snapshot_every = \d+/, 'snapshot_every = 8'), onExit: (p, code) => say('EXIT', p.i, code) });
  const [a, b, spare, ...set] = c.nodes, friend = wallet(90), prober = wallet(91), gap = !!env.RIVALS; let at = a, ids = 0;
  await c.up(); await openEscrow(c);
  if (env.BEFORE) await c.enact(...env.BEFORE.split(' '));
  const groups = Array.from({ length: +(env.STORIES ?? 100) }, (_, i) => ({ funder: wallet(100 + i), steps: [], date: now(), keys: [...'ABC'].map(name => ({ ...keyOf(crypto.randomBytes(32)), name })) }));
  await Promise.all(groups.flatMap(g => g.keys.slice(0, 2).map(async k => { k.open = true; await send(a, sign(c.chain, friend, k, k.has = pick([0, 1, 30])), 'final', 60); if (R() < .75) { const r = await send(a, sign(c.chain, k, friend, 0), 'final|dropped', 60); k.has -= +(r.fee ?? 0); } k.first = k.has; })));
  if (env.FEES) { const r = await c.enact(`fee_account=${groups[0].keys[0].address}`); if (r.code) throw new Error(r.text); await sleep(2500); groups[0].keys[0].name = 'FEES'; }
  const balance = async k => { const { committed } = await until('an account', 20, async () => { const r = await call(`${at.api}/v1/accounts/${k.address}`); return r.code === 200 && r.json; }); k.has = +committed.balance; };
  async function step(g) {
    const k = g.keys[0].name === 'FEES' && R() < .7 ? g.keys[0] : pick(g.keys.filter(k => k.open)), to = R() < .1 ? { address: exitOf(k.address), name: 'exit' } : pick(g.keys.filter(other => env.SELF !== '0' || other !== k)), x = R(); await balance(k);
    let amount = k.name === 'FEES' && R() < .8 ? Math.max(0, k.has - 1) : pick([5, 20, 60, 95, Math.max(0, k.has - 1)]), p, what, rival;
    if (x < .22) { const d = pick(g.keys); await becomes(at, await deposit(c, `d${ids++}`, d, 100), 'committed'); d.open = true; return g.steps.push({ what: `deposit 100 to ${d.name}` }); }
    if (gap && x < .4) { const d = pick(g.keys); await send(at, p = sign(c.chain, g.funder, d, 100), 'committed'); d.open = true; return g.steps.push({ what: `blocked 100 to ${d.name}`, p, was: 'committed', rival: sign(c.chain, g.funder, g.funder, 0, { nonce: p.body.nonce }) }); }
    if (k.converted) return; // nodes take its orders only once the conversion is final, and proofs are held
    if (k.nonce) {
      if (R() < .85) { p = sign(c.chain, k, to, amount); what = 'nonce'; }
      else { if (k.has < 20) return; p = sign(c.chain, k, k, amount = 0, { nonce: 2 ** 51 + 2 ** 50, expires: g.date - 1 + 1200, reference: k.nonce }); what = 'conversion'; k.converted = true; }
      rival = sign(c.chain, k, k, 0, { nonce: k.converted ? k.nonce : p.body.nonce, reference: 1 });
    } else {
      const kind = pick([0, 0, 0, 0, 0, 1, k.has < 20 && !env.CANCELS ? 1 : 2, ...env.CANCELS ? [1, 1, 2, 2] : []]), o = order(k, kind === 2 || R() < .5 ? `s${k.round ??= 0}` : '', `o${ids++}`, g.date);
      p = sign(c.chain, k, kind ? k : to, amount = kind ? 0 : amount, terms(o, kind, g.date)); what = [o.series >= 2 ** 20 ? 'row' : 'order', 'void', 'stop'][kind]; if (kind === 2) k.round++;
      rival = sign(c.chain, k, kind ? friend : k, 0, terms(o, +!kind, g.date));
    }
    const r = await send(at, p, 'committed|failed');
    if (r.status === 'committed' && p.body.to === to.address) to.open = true;
    g.steps.push({ what: `${what} ${k.name}>${amount ? to.name : ''} ${amount}`, p, was: r.status, rival });
  }
  const play = n => Promise.all(groups.map(async g => { for (let i = 0; i < n; i++) await step(g); })), all = () => groups.flatMap(g => g.steps).filter(s => s.p);
  const hold = async others => { await c.faults({ hold_proofs: true }); await sleep(1500); await Promise.all(others.map(n => c.stop(n, 'SIGTERM'))); };
  const reset = async changes => { const { fork } = await c.status(c.anchor); await c.faults({ hold_proofs: true }); await c.register(changes); await until('a reset', 40, async () => (await c.status(c.anchor)).fork > fork); await c.faults({}); };
  const probe = n => send(n, sign(c.chain, prober, friend, 1), 'final', 60);
  const hand = async (from, to) => { await c.stop(from); await reset([...to.map(n => [n, 100]), [from, 0]]); to.forEach(c.start); await probe(to[0]); say('a new set has gone on without node', from.i); };
  await hold([b, spare, ...set]);
  if (gap) await Promise.all(groups.map(g => send(a, sign(c.chain, g.funder, friend, 1, { life: 5 }), 'committed')));
  const gapped = env.OWN_GAPS ? groups.flatMap(g => g.keys.filter(k => k.nonce && k.has > 20).map(k => [g, k, k.nonce])) : [];
  await Promise.all(gapped.map(([g, k]) => { g.steps.push({ what: `-- ${k.name} gets a gap` }); return send(a, sign(c.chain, k, friend, 0, { life: 5 }), 'committed'); }));
  await play(+(env.STEPS ?? 12));
  if (env.TWICE) {
    await hand(a, [at = b]); set.forEach(c.start); await Promise.all(set.map(ready)); await hold(set); c.start(a);
    for (const s of all()) if (s.was === 'committed') await becomes(b, s.p, 'committed');
    await sleep(3000); for (const s of all()) if (s.was === 'failed' && (await receipt(b, s.p)).status === 'committed') { s.what += ' (at first failed)'; s.was = 'committed'; }
    for (const g of groups) g.steps.push({ what: '-- a reset' });
    await play(6); await c.stop(a); await hand(b, set);
    // Both holders are up before the new set is, unless TWICE names those that return.
    if (env.TWICE === '1') { await Promise.all(set.map(n => c.stop(n, 'SIGTERM'))); [a, b].forEach(c.start); await sleep(1500); set.forEach(c.start); }
    else for (const name of env.TWICE) { c.start({ a, b }[name]); await sleep(300 * R()); }
  } else { await hand(a, set); [a, b, spare].forEach(c.start); }
  let rivals = 0, owing = gap, early = 0, asked = 0;
  // O4: the holder is not free to stop while it alone has blocked payments on disk.
  (async () => { for (let was; owing; await sleep(15)) { const r = await call(a.api + '/v1/overview', { ms: 1000 }), is = r.json.may_stop; if (!owing) break; asked += r.code === 200; early += !!is; if (is && !was) say('the holder says may_stop', JSON.stringify(r.cov)); if (was && is === false) say('no longer'); was = is; } })();
  if (gap) {
    for (const n of set) await until('the orphans are read', 30, async () => { for (const s of all().slice(-20)) if ((await receipt(n, s.p)).height) return true; });
    await sleep(5000); let posting = true;
    const blocked = []; for (const s of all()) if (s.rival && (s.was === 'committed' || /^(void|stop)/.test(s.what)) && (await receipt(a, s.p)).status === 'reverted') blocked.push(s.rival.body);
    say(rivals = blocked.length, 'committed payments are blocked, and get rivals');
    // Some keys are paid, or get a deposit, which may open them or cover a payment that had failed.
    if (env.GIFTS) await Promise.all(groups.map(async g => { const k = pick(g.keys), amount = pick([1, 50]); g.steps.push({ what: `-- gift ${k.name} ${amount}` }); R() < .5 ? await becomes(set[0], await deposit(c, `d${ids++}`, k, amount), 'final') : await send(set[0], sign(c.chain, friend, k, amount), 'final'); }));
    // Payers by orders also try to spend all that they have left, which their blocked payments may need.
    if (env.SPEND) for (const g of groups) for (const k of g.keys) if (k.open && (!k.nonce || k.converted)) { await balance(k); if (k.has > 0) { const t = now(), kind = env.SPEND === 'voids' ? pick([1, 2]) : 0, p = sign(c.chain, k, kind ? k : friend, kind ? 0 : k.has - 1, terms(order(k, 'new', 'new', t), kind, t)); blocked.push(p.body); g.steps.push({ what: `-- new order ${k.name} ${k.has - 1}` }); } }
    (async () => { for (; posting; await sleep(400)) call(pick(c.nodes).api + '/v1/payments', { body: blocked.slice(0, 1000) }); })();
    const voters = () => c.nodes.filter(n => n.stake), restart = async (n, more) => { await c.stop(n); more?.(n); c.start(n); }, wipe = n => fs.rmSync(n.home + '/data', { recursive: true });
    const faults = {
      async none() {}, wait: () => sleep(15000), async holder() { await restart(a); await ready(a); }, gone: () => c.stop(a),
      async rolling() { for (const n of shuffled(voters())) { await restart(n); await ready(n); } },
      all: () => Promise.all(voters().map(n => restart(n))), power: () => Promise.all(voters().map(n => restart(n, c.forget))),
      everyone: () => Promise.all(c.nodes.filter(n => n.child).map(n => restart(n, c.forget))),
      async wipes() { for (const n of shuffled(voters())) { await restart(n, wipe); await ready(n); await sleep(1500); } },
      reset: () => reset([[voters()[0], voters()[0].stake + 1]]),
      async turnover() { await c.register([[b, 1000], [spare, 1000]]); await sleep(6000); },
      async cold() { await Promise.all([b, spare].map(async n => { await c.stop(n); wipe(n); })); await reset([[b, 1001], [spare, 1001]]); [b, spare].forEach(c.start); },
      async pause() { const g = voters().slice(1); g.forEach(c.pause); await sleep(6000); g.forEach(c.resume); },
      async split() { const g = voters().slice(0, 2), heal = c.cut(g, c.nodes.filter(n => !g.includes(n))); await sleep(6000); heal(); },
    };
    for (const name of env.RIVALS.split(',')) {
      await faults[name](); await probe(voters().at(-1)); let won = 0;
      for (const s of all()) if (s.rival && blocked.includes(s.rival.body) && (await receipt(voters().at(-1), s.rival)).height) won++;
      say('after', name, won, 'rivals are in blocks');
    }
    owing = false; c.start(a); await Promise.all([...groups.map(g => [g, g.funder, 0]), ...gapped].map(async ([, k, nonce]) => { await sleep(R() * 6000); await send(set[0], sign(c.chain, k, k, 0, { nonce }), 'final'); })); posting = false;
  }
  for (const end = Date.now() + 45000; Date.now() < end; await sleep(1000)) { const open = all().filter(s => !/final|dropped/.test(s.is)); if (!open.length) break; for (const s of open) s.is = told(await receipt(s.is === 'not_found' && a.child ? a : s.is === 'gone' ? spare : at, s.p)); }
  for (const s of all()) if (gap && /^(void|stop)/.test(s.what) && (await receipt(set[0], s.rival)).height) s.is = 'beaten by what it had cancelled';
  const wrong = s => s.p && (s.was === 'committed' ? s.is !== 'final' : !/final|dropped/.test(s.is) && ((a.child && !env.PRUNE) || !/not_found|gone/.test(s.is))), bad = groups.filter(g => g.steps.some(wrong));
  say(all().length, 'payments,', all().filter(s => s.was === 'failed').length, 'had failed,', rivals, 'had rivals');
  if (env.TALLY) fs.appendFileSync(env.TALLY, JSON.stringify({ summary: {}, counts: { 'R6 a committed payment of a story ends final': all().filter(s => s.was === 'committed').length, 'O4 a holder of blocked payments is not free to stop': asked, 'R7 a rival of a blocked payment loses': rivals }, broken: bad.length ? { 'R6 R7 stories': bad.length } : {} }) + '\n');
  for (const g of bad.slice(0, 4)) console.log(g.keys.map(k => `${k.name}=${k.first}`).join(), '\n' + g.steps.map(s => `   ${s.what} ${s.was ?? ''} -> ${s.is ?? ''} ${wrong(s) ? '!!' : ''}`).join('\n'));
  if (early) return `the holder said ${early} times that it may stop`;
  if (bad.length) return `${bad.length} of ${groups.length} groups lost a committed payment, or have one unsettled`;
});
