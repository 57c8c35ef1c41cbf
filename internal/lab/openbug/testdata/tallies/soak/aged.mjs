// aged.mjs : a small chain lives through several summaries, with deposits, claims, orders, resets and changes of rules in each era.
// Nodes and members that are away, wiped or restored must come back, and every earlier answer must still hold.
// STAGES gives each era's releases: old, mixed, members (new, with old nodes), nodes (new, with old members), new, or switch (to protocol 8).
import fs from 'node:fs';
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, exitOf, call, until } from '../../lib/cluster.mjs';
import { send, post, becomes, receipt, openEscrow, deposit, now, told, ready, balance } from '../../lib/revoke.mjs';
const R = Math.random, pick = a => a[Math.floor(R() * a.length)], env = process.env;
repro(async () => {
  const wrong = [], bad = (...w) => { wrong.push(w); say('WRONG', ...w); }, tail = p => fs.readFileSync(`${c.dir}/${p.i}.log`, 'utf8').slice(-1500);
  const c = cluster({ first: env.STAGES && env.OLD, nodes: 6, standby: 5, epoch: '3s', wallets: 200, flags: ['--block-interval', '200ms', '--snapshot-every', 512], tune: (i, s) => i === 5 ? s.replace('keep = false', "keep = true\nsources = ['http://127.0.1.1:7101','http://127.0.1.2:7101']") : env.PRUNE || i === 3 ? s.replace("'2GiB'", "'64KiB'") : s, onExit: (p, code) => bad('exit', p.i, code, tail(p)) });
  const N = c.nodes, all = [...c.members, ...N], facts = [], deposits = [], claims = [], lost = []; let boss = N[0];
  const rm = (p, d) => fs.rmSync(`${p.home}/${d}`, { recursive: true, force: true }), enact = async (...s) => { await until('enact', 40, async () => { const r = await c.enact(...s); if (r.code) { say(r.text); await sleep(2000); } return !r.code; }); };
  const fork = () => until('fork', 30, async () => { const s = await c.status(c.anchor); return s.checkpoint && s; }).then(s => s.fork);
  const enrol = x => until('register', 30, async () => { const r = await c.register(x); if (r.json?.some?.(e => e.error)) bad('register', JSON.stringify(r.json)); return r.code === 200; });
  const back = ns => Promise.all(ns.map(n => { c.start(n); return ready(n).catch(async () => bad('not ready', n.i, JSON.stringify((await call(n.api + '/readyz')).json), tail(n))); }));
  const payer = wallet(1), probe = async () => { const p = sign(c.chain, payer, wallet(2), 1); await send(boss, p, 'final', 60); facts.push([p, 'final']); };
  await c.up(); await openEscrow(c);
  for (let era = 0; era < (env.STAGES?.split(',').length ?? +(env.ERAS ?? 4)); era++) {
    say('== era', era); const up = () => N.filter(n => n.child);
    const stage = env.STAGES?.split(',')[era];
    for (const p of stage ? all : []) {
      const binary = { old: false, mixed: R() < .5, members: p.member, nodes: !p.member, new: true, switch: true }[stage] ? env.KESTREL : env.OLD;
      if (binary === (p.binary ?? c.binary)) continue;
      p.binary = binary; if (p.child) { await c.stop(p, 'SIGTERM'); await back([p]); }
    }
    if (stage) say(stage, 'and new:', all.filter(p => p.binary === env.KESTREL).map(p => p.i).join());
    if (stage === 'switch' && c.tool !== env.KESTREL) { c.tool = env.KESTREL; await enact('protocol=8'); await until('protocol 8', 30, async () => (await call(c.anchor.api + '/v1/rules')).json.in_force?.protocol === '8'); }
    for (const p of all) if (p.child && R() < .4) { c.pause(p); rm(p, 'old'); fs.cpSync(p.home + '/data', p.home + '/old', { recursive: true }); c.resume(p); p.copy = era; }
    const k = keyOf(crypto.randomBytes(32)), d = { id: `d${era}`, to: k.address, amount: '1000', ...R() < .5 ? { placed: now() } : {} };
    const r = await until('deposit', 30, async () => { const r = await call(c.anchor.api + '/v1/deposits?as_read=true', { body: d, headers: c.auth }); if (r.code !== 200) { say(JSON.stringify(r.json)); await sleep(1000); } return r.code === 200 && r; });
    deposits.push([d, k]); await becomes(boss, { id: r.json.payment }, 'final'); facts.push([{ id: r.json.payment }, 'final']);
    const t = now(), w = sign(c.chain, k, { address: exitOf(k.address) }, 100, terms(order(k, '', 'out', t), 0, t)); await send(boss, w, 'final'); facts.push([w, 'final']);
    const proof = (await call(`${boss.api}/v1/accounts/${k.address}/exit`)).json, paid = await call(c.anchor.api + '/v1/claims', { body: proof }); if (paid.json.paid !== '100') bad('claim', JSON.stringify(paid.json)); claims.push(proof); k.has = await balance(boss, k);
    await enact(`fee=${era + 2}`);
    // A mistake with a long notice, and its repair. Both dates pass while all is down.
    await c.cli('rules', 'propose', 'opening_fee=900', '--notice', '30m', '--drastic', ...c.operator);
    await c.cli('rules', 'approve', (await call(c.anchor.api + '/v1/rules')).json.proposal?.id, '--devnet', c.dir + '/net', '--short-notice', '--drastic'); await enact(`opening_fee=${era + 1}`);
    // Some nodes go away with unanchored blocks, and a reset hands the chain to the other validator.
    const next = boss === N[0] ? N[1] : N[0], f = await fork(), revoked = R() < .5; await c.faults({ hold_proofs: true }); await sleep(700);
    if (revoked) await c.stop(next);
    const ps = [sign(c.chain, wallet(10 + era), k, 0), sign(c.chain, wallet(30 + era), k, 0, terms(order(wallet(30 + era), '', 'x', t), 0, t))];
    for (const p of ps) { await send(boss, p, 'committed'); facts.push([p, revoked ? 'dropped' : 'final']); } await sleep(500);
    await Promise.all(N.slice(2).map(n => c.stop(n))); if (revoked) await c.stop(boss);
    await enrol([[next, 100 + era], [boss, 0]]); await until('reset', 40, async () => await fork() > f); await c.faults({}); c.start(next);
    const old = boss; boss = next; await probe(); await sleep(1000); await c.stop(old);
    await enact('block_interval=0s'); const from = (await c.status(boss)).height, span = era ? 4300 : 8500;
    await until('batches', 150, async () => (await c.status(boss)).final_height > from + span); await enact('block_interval=200ms');
    await Promise.all(all.map(p => c.stop(p))); const lasts = pick([4500, 4500, 90000]); c.pass(lasts); if (R() < .5) all.forEach(c.forget);
    c.members.forEach(c.start); await back([boss]); await probe();
    say('revoked', revoked, 'passed', lasts, 'height', (await c.status(boss)).height, 'summarized', (await call(c.anchor.api + '/v1/log?limit=1')).json.summarized);
    const harm = p => { const x = R(); if (x < .25) { rm(p, 'data'); say('wiped', p.i); } else if (x < .55 && p.copy !== undefined) { rm(p, 'data'); fs.cpSync(p.home + '/old', p.home + '/data', { recursive: true }); say('restored', p.i, 'from era', p.copy); } else return false; return true; };
    await sleep(3000);
    if (R() < +(env.WHOLE ?? .5)) { for (const m of c.members) await c.stop(m); for (const m of c.members) while (!harm(m)); c.members.forEach(c.start); } else { const m = pick(c.members); await c.stop(m); harm(m); c.start(m); }
    const returning = N.filter(n => n !== boss && (n.i < 2 || R() < .75)); returning.forEach(harm); await back([...c.members, ...returning]); await probe(); await sleep(2000);
    for (const n of up()) { const seen = {}; for (const [p, is] of facts) for (const how of p.body ? ['get', 'post'] : ['get']) { const j = how === 'get' ? await receipt(n, p) : (await call(n.api + '/v1/payments', { body: p.body })).json, s = j.status ?? j.error?.code; seen[s] = (seen[s] ?? 0) + 1; if (s !== is && !/not_found|gone|nonce_used|order_closed|expired/.test(s)) bad(n.i, how, is, JSON.stringify(j), p.body?.nonce); if (s === 'final' && how === 'get') { const r = await call(`${n.api}/v1/payments/${p.id}/proof`); if (![200, 410].includes(r.code)) bad(n.i, 'proof', JSON.stringify(r.json)); } } say(n.i, JSON.stringify(seen), JSON.stringify((await call(n.api + '/v1/status')).cov), JSON.stringify((await call(n.api + '/v1/overview')).json.warnings)); }
    { const p = sign(c.chain, payer, keyOf(crypto.randomBytes(32)), 1); await send(boss, p, 'final'); for (const n of up()) { const r = await becomes(n, p, 'final').catch(() => ({})); if (+r.fee !== 2 * era + 3) bad(n.i, 'fee', JSON.stringify(r)); } }
    for (const [d] of deposits) { const r = await call(c.anchor.api + '/v1/deposits?as_read=true', { body: d, headers: c.auth }); if (r.code !== 200) bad('repeat', JSON.stringify(r.json)); }
    for (const body of claims) { const r = await call(c.anchor.api + '/v1/claims', { body }); if (r.code === 200 && r.json.paid !== '0') bad('claimed again', JSON.stringify(r.json)); }
    const e = (await call(c.anchor.api + '/v1/escrow')).json; if (+e.deposited !== 1000 * (era + 1) || +e.claimed !== 100 * (era + 1)) bad('books', JSON.stringify(e));
    for (const [, k] of deposits) if (await balance(boss, k) !== k.has) bad('balance');
    const m = (await call(c.anchor.api + '/v1/movements')).json, l = (await call(c.anchor.api + '/v1/log?limit=1')).json; say('movements', m.movements?.length ?? m.error?.message, 'of', 2 * era + 3, 'lost_before', l.lost_before, JSON.stringify((await c.status(c.anchor)).group.members.map(m => m.lost_before)));
  }
  if (env.TALLY) fs.appendFileSync(env.TALLY, JSON.stringify({ summary: {}, counts: { 'U1 N7 N10 E2 E5 an aged chain keeps its answers': facts.length }, broken: wrong.length ? { 'U1 aged': wrong.length } : {} }) + '\n');
  if (wrong.length) return `${wrong.length} wrong`;
});
