// soak.mjs DIR SECONDS SEED [RATE] : runs an anchor of three members and ten nodes under load and faults, and writes DIR/record.jsonl.
import fs from 'node:fs';
import crypto from 'node:crypto';
import { execFileSync, spawn } from 'node:child_process';
import { cluster, isolate, call, stream, sleep, sign, wallet, keyOf, until, idOf, sha, bytes, BULK, draws } from '../../lib/cluster.mjs';
import { tap } from '../../lib/tap.mjs';
import { wallets } from './wallets.mjs';
import { money } from './money.mjs';
isolate();
const [dir, seconds, seed, rate = 50] = process.argv.slice(2).map((x, i) => i ? +x : x), env = process.env;
const fr = draws(seed);
const R = Math.random, pick = (a, r = R) => a[Math.floor(r() * a.length)], between = (a, b, r = fr) => a + r() * (b - a);
fs.rmSync(dir, { recursive: true, force: true }); fs.mkdirSync(dir, { recursive: true });
const fd = fs.openSync(dir + '/record.jsonl', 'w'); let lines = [];
const flush = () => { fs.writeSync(fd, lines.join('')); lines = []; }, rec = o => { lines.push(JSON.stringify({ t: Date.now(), ...o, old: isOld(o) }) + '\n'); if (lines.length > 500) flush(); };
// A line is marked old if the last release may have given the answer.
// Members pass calls on to their leader.
const oldUntil = new Map(), authors = o => o.k === 'cli' ? ['wallets'] : o.member ? ['a1', 'a2', 'a3'] : o.k === 'fault' || o.n === undefined ? [] : [o.n];
const isOld = o => env.UPGRADE && authors(o).some(i => !(oldUntil.get(i) < (o.t0 ?? Date.now()))) || undefined;
const began = Date.now(), note = (what, n, more) => { rec({ k: 'fault', what, n, ...more }); console.log(process.uptime().toFixed(1), what, n ?? '', more ? JSON.stringify(more).slice(0, 1500) : ''); };
// The seed draws the chain's settings too. Ballast is bulk load among wallets 0-63, so that nodes seal indexes and delete files.
const draw = (name, ...choices) => { const x = pick(choices, fr); return env[name] ?? x; };
const set = { epoch: draw('EPOCH', '3s', '4s'), interval: draw('INTERVAL', '100ms', '100ms', '500ms'), snap: draw('SNAP', 16, 32), table: draw('TABLE', 256, 1024, 8192), lag: +draw('LAG', 0, 0, 1500), ballast: +draw('BALLAST', 0, 0, 5000), pruning: draw('PRUNING', '2,4,7', '0,2,3,4,6,7').split(',').map(Number), archives: (env.ARCHIVES ?? '8').split(',').map(Number) };
// Nodes 0-6 validate, leave and join. 7 and 9 follow, and 8 is an archive. Nodes 1 and 5 keep their disks.
// With SIGNERS, nodes 0 to 3 have signers, and 9 is the standby of 0.
const c = cluster({ ...env.SIGNERS && { signed: [0, 1, 2, 3], twins: { 9: 0 } }, wallets: 256, nodes: 10, standby: 3, first: env.UPGRADE && env.OLD, dir, epoch: set.epoch, flags: ['--uneven', '--block-interval', set.interval, '--snapshot-every', set.snap, '--order-table', set.table, ...(env.FLAGS?.split(' ') ?? [])],
  tune: (i, s) => set.pruning.includes(i) ? s.replace("'2GiB'", "'64KiB'") : set.archives.includes(i) ? s.replace("'2GiB'", "'64KiB'").replace('keep = false', `keep = true\nsources = [${[1, 5, ...set.archives.filter(j => j !== i)].map(j => `'http://127.0.1.${j + 1}:7101'`)}]`) : s,
  onExit: (p, code) => { note('EXIT', p.i, { code, last: fs.readFileSync(`${dir}/${p.i}.log`, 'utf8').slice(-600) }); setTimeout(() => p.busy || start(p), 2000); } });
const { nodes, anchor, members } = c;
for (const p of [...members, ...nodes]) p.slow = p.usual = Math.floor(fr() * (env.SLOW ?? 0));
// With MIXED, nodes snapshot different blocks, and those that prune retain nothing. With LOSS, that many packets in 1,000 between machines are lost.
if (env.MIXED) for (const n of nodes) c.edit(n, s => s.replace(/snapshot_every = \d+/, `snapshot_every = ${pick([1, 2, 5, 16, 100], fr)}`).replace("'64KiB'", "'0B'"));
if (env.LOSS) execFileSync('nft', ['-f', '-'], { input: `table ip l { chain c { type filter hook input priority 1;\nip saddr 127.0.1.0-127.0.2.255 ip daddr 127.0.1.0-127.0.2.255 numgen random mod 1000 < ${+env.LOSS} drop\n}\n}\n` });
// With SENTRIES, validators 0 and 3 hide behind nodes 7 and 9.
if (env.SENTRIES) for (const n of [nodes[0], nodes[3]]) { c.edit(n, s => s.replace('hidden = false', 'hidden = true').replace(/^extra = \[\]/m, '').replace(/^advertise = .*/m, "advertise = ''") + [7, 9].map(i => '\n[[peers.extra]]\nkey = "' + nodes[i].key + '"\naddress = "' + nodes[i].address + '"\n').join('')); }
// With SKEW, each node's clock is up to so many seconds off.
if (env.SKEW) for (const n of nodes) n.env = c.clock(Math.round(between(-env.SKEW, +env.SKEW)));
await c.up();
if (env.SENTRIES) await c.register([0, 3].map(i => [Object.assign(nodes[i], { listed: '' }), nodes[i].stake]));
// With FLOOD, so many absent keys register a tiny stake every 10 s, and fill the set.
if (env.FLOOD) (async () => { for (; process.uptime() < seconds - 10; await sleep(10000)) await c.register(Array.from({ length: +env.FLOOD }, (_, i) => { const signer = keyOf(crypto.randomBytes(32)); return [{ signer, key: signer.address, address: '127.0.3.1:' + (20000 + i) }, 1 + i % 3]; })); })();
// With THIN, each of the seven validators has links only to the four nearest in a ring.
if (env.THIN) for (let i = 0; i < 7; i++) c.cut([nodes[i]], [nodes[(i + 3) % 7]]);
const genesis = (await call(nodes[0].api + '/v1/genesis')).json, funded = Array.from({ length: 256 }, (_, i) => wallet(i));
const ballast = new Set(funded.slice(0, 64).map(w => w.address)), rich = funded.slice(64, 124), poor = [], cap = pick([60000, 1e9], fr);
rec({ k: 'genesis', genesis, accounts: funded.map(w => w.address), ballast: [...ballast], books: funded.slice(252).map(w => w.address), keys: nodes.map(n => n.key), set, cap, skew: +(env.SKEW ?? 0) }); console.log(JSON.stringify(set));
let loading = true, reading = true;
const heard = new Set(); tap(c, (n, v) => { if (!heard.has(v.signature)) { heard.add(v.signature); rec({ k: 'vote', n: n.i, inc: n.inc, v }); } });
c.enact('escrow=true', `max_outflow=${cap}`, ...env.SUSPEND ? ['suspend_after=' + env.SUSPEND] : []).then(r => note('escrow', undefined, r.code ? r : {}));
if (set.ballast) c.cli('load', '--cluster', dir + '/net', '--wallets', 64, '--rate', set.ballast, '--for', `${seconds}s`, '--no-judge', '--drain', '5s', '--out', dir + '/net/load.rec').then(r => note('ballast ended', undefined, { text: r.text.slice(-200) }));
async function ask(k, n, route, more = {}, options) {
  const inc = n.inc, r = await call(n.api + route, options);
  if (r.code) options?.digest?.(r);
  if (!r.code && r.t1 - r.t0 > 4900) rec({ k: 'silence', n: n.i, inc: inc === n.inc ? inc : -1, route, t0: r.t0, t1: r.t1 });
  if (r.code) rec({ k, n: n.i, inc: inc === n.inc ? inc : -1, route, ...more, ...r });
  return r;
}
const live = () => nodes.filter(n => n.child && (!n.paused || R() < .05)), any = () => pick(live()) ?? nodes[0];
const every = (ms, f, copies = 1) => { for (let i = 0; i < copies; i++) (async () => { while (reading) { await f(); await sleep(ms * 2 * R()); } })(); };

// ---- Load
const all = [], byID = new Map(), batches = new Set(), skewed = () => rich[Math.floor(R() ** 2.5 * rich.length)];
function make(from, to, amount, options = {}) {
  const p = sign(c.chain, from, to, amount, { reference: R() < .3 ? 1 + all.length % 3 : all.length, ...options });
  if (p.body.nonce < 2 ** 50) { const slots = from.slots ??= new Map(); slots.set(p.body.nonce, [...slots.get(p.body.nonce) ?? [], p]); }
  return track(p, from, options.order);
}
function track(p, from, order) {
  Object.assign(p, { at: Date.now(), from, asked: [] }); all.push(p); byID.set(p.id, p);
  rec({ k: 'signed', id: p.id, p: p.body, order });
  return p;
}
async function post(ps, n = any()) {
  const ids = ps.map(p => p.id), how = R();
  for (const p of ps) { p.sent = Date.now(); p.asked.push(p.holder = n); }
  if (ps.length === 1 && how < .15) { const wait = pick(['committed', 'final']); return ask('post', n, `/v1/payments?wait=${wait}&timeout=6s`, { ids, form: 'one', wait, timeout: 6000 }, { body: ps[0].body, ms: 12000 }); }
  if (ps.length === 1 && how < .6) return ask('post', n, '/v1/payments', { ids, form: 'one' }, { body: ps[0].body });
  if (how < .8) return ask('post', n, '/v1/payments', { ids, form: 'array' }, { body: ps.map(p => p.body) });
  return ask('post', n, '/v1/payments', { ids, form: 'binary' }, { body: bytes(ps), headers: BULK });
}
const sure = async ps => { for (let i = 0; i < 4 && (await post(ps)).code !== 200; i++) await sleep(200); };
function one() {
  const x = R(), from = skewed(), to = skewed(), amount = 1 + Math.floor(R() * 1000), calm = from === rich[0] || from === rich[2];
  if (x < .45 || (calm && x > .6)) sure([make(from, to, amount)]);
  else if (x < .50) sure([make(from, to, pick([10n ** 13n, 2n ** 64n - 1n]))]);
  else if (x < .55) { const ps = Array.from({ length: 2 + Math.floor(R() * 6) }, () => make(from, skewed(), amount)).reverse(); R() < .5 ? sure(ps) : ps.forEach((p, i) => setTimeout(() => sure([p]), 150 * i)); }
  else if (x < .58) { const w = keyOf(crypto.randomBytes(32)); poor.push(w); sure([make(from, w, 300)]); if (R() < .5) sure([make(w, to, 100, { life: pick([6, 20, 1800]) })]); }
  else if (x < .60) sure([make(from, pick([from, { address: genesis.fee_account }]), amount)]);
  else if (x < .68) { const nonce = from.nonce++; for (let i = 0; i < 2; i++) { const p = make(from, skewed(), amount + i, { nonce, life: pick([5, 1800, 1800]) }); setTimeout(() => sure([p]), i * pick([0, 0, 500, 3000])); } }
  else if (x < .76) sure([make(from, to, amount, { life: pick([0, 1, 2, 4, 8, 15]) })]);
  else if (x < .88 && poor.length) { const w = pick(poor.slice(-25)); sure([R() < .35 ? make(from, w, 150) : make(w, R() < .5 ? pick(poor.slice(-25)) : to, 1 + Math.floor(R() * 200))]); }
  else if (x < .895 && all.length) { const p = recent(); if (p.body.nonce < 2 ** 50) sure([make(p.from, p.from, 0, { nonce: p.body.nonce, reference: 0, life: 1800 + Math.floor(R() * 900) })]); } // a void
  else if (x < .91 && all.length) { const p = recent(); if (p.body.nonce < 2 ** 50) sure([make(p.from, to, amount, { nonce: p.body.nonce, life: pick([3, 1800]) })]); } // a late rival
  else if (all.length) { const ps = Array.from({ length: pick([1, 5]) }, recent).filter(p => p.body.signature); if (ps.length) post(ps); } // resends
}
const recent = () => all[all.length - 1 - Math.floor(R() ** 2 * Math.min(all.length, R() < .15 ? 1e9 : rate * 25))];
(async () => { while (loading) { const burst = Date.now() % 17000 < 2500 ? 3 : .7; for (let i = 0; i < rate / 20 * burst; i++) one(); await sleep(50); } })();
// Wallets close their gaps. They never resend what was in a block, since the cluster owes that unasked.
async function mend(w) {
  if (!w.slots || w.settled >= w.nonce) return;
  const r = await ask('account', any(), `/v1/accounts/${w.address}`, { a: w.address });
  if (r.code !== 200) return;
  w.settled = r.json.final.nonce;
  if (!r.json.committed.exists) return;
  const now = Date.now(), again = [];
  for (let nonce = r.json.committed.nonce; nonce < w.nonce && again.length < 300; nonce++) {
    const alive = w.slots.get(nonce).filter(p => p.body.expires * 1000 + 1000 > now);
    if (!alive.length) again.push(make(w, skewed(), 1, { nonce }));
    else if (!alive.some(p => p.inBlock) && now - (alive.at(-1).sent ?? 0) > 4000) {
      const p = alive.at(-1); // every other wallet is patient: it resends only when the node that took the payment no longer holds it
      if (w.address < '8' && p.holder && now - p.sent < 30000) { if (nonce > r.json.committed.nonce + 3) continue; const x = await receipt(p, p.holder); if (x.json.status === 'pending' && x.json.reason !== 'given_up' && !x.cov.cut) continue; }
      again.push(p);
    }
  }
  if (again.length) await post(again);
}
every(700, () => Promise.all([...rich, ...poor].filter(() => R() < .6).map(mend)));

// ---- Readers
const hot = [], deposits = [];
const subject = () => hot.length && R() < .35 ? pick(R() < .3 ? hot : hot.slice(-600)) : deposits.length && R() < .1 ? pick(deposits) : recent(), where = p => p.asked.length && R() < .6 ? pick(p.asked) : any();
const receipt = (p, n, more) => ask('receipt', n, `/v1/payments/${p.id}`, { id: p.id, ...more });
await sleep(300);
const busy = money({ c, rec, ask, any, every, make, track, post, sure, rich, deposits, payers: funded.slice(124, 136), converts: funded.slice(136, 252), loading: () => loading, rate });
const startWallets = () => env.WALLETS !== '0' && wallets({ c, rec, every, loading: () => loading, rich, keys: funded.map((w, i) => ({ ...w, i })).slice(252), subject, began });
if (!env.UPGRADE) startWallets();
every(30, () => { const p = subject(); return receipt(p, where(p)); }, 4);
every(10, async () => { const p = all.at(-1), n = where(p); for (let i = 0; i < 120 && reading; i++) { if (['final', 'dropped'].includes((await receipt(p, n)).json.status)) break; await sleep(400); } }, 30);
every(200, () => { const p = subject(), wait = pick(['committed', 'final']), timeout = pick([1000, 8000]); return ask('receipt', where(p), `/v1/payments/${p.id}?wait=${wait}&timeout=${timeout}ms`, { id: p.id, wait, timeout }, { ms: 14000 }); }, 20);
every(100, async () => { const p = subject(), n = where(p), before = await receipt(p, n); await ask('proof', n, `/v1/payments/${p.id}/proof`, { id: p.id, before: before.json.status, beforeCov: before.cov }, { digest: r => busy.digest(r.json, p.body.from) }); }, 2);
every(100, () => { const p = subject(); return ask('details', where(p), `/v1/payments/${p.id}/details`, { id: p.id }); });
every(200, () => { const w = skewed(), from = Math.max(0, (w.settled ?? 0) - 1); return w.nonce - from < 60 && ask('unanchored', any(), `/v1/accounts/${w.address}/unanchored?from=${from}`, { a: w.address, from }, { digest: r => r.json.payments &&= r.json.payments.map(p => idOf(c.chain, p)) }); });
every(200, async () => { const m = pick(members), r = await call(`${m.api}/v1/terms?challenge=${crypto.randomBytes(32).toString('hex')}`, { ms: 12000 }); if (r.code === 200) rec({ k: 'terms', n: m.i, t0: r.t0, len: r.json.log.len, fork: r.json.fork, height: r.json.checkpoint.height }); }, 3);
every(80, () => { const { from, nonce } = subject().body; return ask('nonce', any(), `/v1/accounts/${from}/nonces/${nonce}`, { a: from, nonce }); }, 2);
every(200, () => { const a = R() < .1 ? genesis.fee_account : subject().body.to; return Promise.all([ask('account', any(), `/v1/accounts/${a}`, { a }), ask('aproof', any(), `/v1/accounts/${a}/proof`, { a })]); });
const page = (n, a, q, more) => ask('page', n, `/v1/accounts/${a}/payments?${new URLSearchParams(Object.entries({ version: 2, ...q }).filter(([, v]) => v !== undefined))}`, { a, q, ...more });
for (const [walker, a] of [1, 5, 20, 40].map(i => rich[i].address).entries()) for (const status of ['final', 'committed']) {
  let cursor = walker === 1 && !env.UPGRADE ? 'start' : undefined;
  every(walker === 3 ? 6000 : 250, async () => { const r = await page(any(), a, { status, cursor, failed: walker % 2 === 0, limit: pick([1, 7, 50]) }, { walker: status + walker }); if (r.code === 200) cursor = r.json.next; else if (r.code === 410 && status !== 'final' && /reset/.test(r.json.error.message)) cursor = undefined; });
}
every(150, async () => {
  const a = pick([subject().body.to, subject().body.from, rich[30 + Math.floor(R() * 30)].address]), q = { failed: R() < .5, sent: R() < .2, reference: R() < .15 ? pick(['1', '2', '3']) : undefined, status: pick(['final', 'committed']), order: pick(['oldest', 'newest']), limit: pick([1, 3, 20]) };
  if (R() < .4) q.since = Math.floor(between(began, Date.now() + 2000, R));
  if (R() < .4) q.until = Math.floor(between(q.since ?? began, Date.now() + 3000, R)) + 1;
  let n = any();
  for (let i = 0; i < 4; i++) { const r = await page(n, a, { ...q }); if (r.code !== 200 || !r.json.more) break; q.cursor = r.json.next; if (R() < .5) n = any(); }
}, 2);
async function fetchBatches(n, block) {
  for (const id of block.batches) if (!batches.has(id)) {
    batches.add(id);
    let head, r; for (const m of [n, nodes[1], nodes[5], ...nodes]) if ((head = (await call(`${m.api}/v1/batches/${id}/headers`, { ms: 2000 })).json.headers?.[0]) && (r = await call(`${m.api}/v1/batches/${id}/body`, { ms: 4000, raw: true })).code === 200) break;
    if (!head || r?.code !== 200) { batches.delete(id); continue; }
    const b = { id, head, parent: head.parent, hashed: sha(r.json).toString('hex'), payments: [], ballast: [0, 0, 0] };
    for (let at = 0, x = r.json; at < x.length; at += 161) {
      const from = x.toString('hex', at, at + 32), result = x[at + 160], number = i => x.readBigUInt64BE(at + 64 + 8 * i);
      if (ballast.has(from)) { b.ballast[result]++; continue; }
      const p = { from, to: x.toString('hex', at + 32, at + 64), amount: `${number(0)}`, nonce: Number(number(1)), expires: Number(number(2)), reference: `${number(3)}`, index: at / 161, paid: result > 0, result };
      p.id = idOf(c.chain, p); b.payments.push(p);
      if (byID.has(p.id)) byID.get(p.id).inBlock = block; else p.signature = x.toString('hex', at + 96, at + 160);
    }
    rec({ k: 'batch', b });
  }
}
for (const n of nodes) {
  every(150, async () => { n.last = (await ask('status', n, '/v1/status', {}, { ms: 30000 })).json; });
  every(400, async () => { await ask('readyz', n, '/readyz'); const r = await ask('block', n, `/v1/blocks/${R() < .4 ? 'latest' : R() < .4 && recent().inBlock?.hash || 1 + Math.floor(R() * (n.last?.height ?? 1))}`); if (r.code === 200) fetchBatches(n, r.json); });
  every(4000, async () => { await ask('evidence', n, '/v1/evidence'); await ask('resets', n, '/v1/resets'); });
  for (const a of [undefined, rich[3 + n.i % 3].address, funded[126 + n.i % 3].address]) {
    let last; const s = `${n.i}/${a?.slice(0, 6) ?? 'all'}`;
    every(100, async () => {
      const st = stream(`${n.api}/v1/events${a ? '?failed=true&account=' + a : ''}`, last, e => {
        rec({ k: 'event', n: n.i, inc: n.inc, s, a, ...e, ...(e.open ? { resume: last } : {}) });
        if (e.open === 410) last = undefined;
        if (e.id) { last = e.id; if (R() < .02) st.close(); }
        if (!a && e.event === 'block') fetchBatches(n, e.data);
        if (a && e.event === 'payment' && R() < .2) receipt({ id: e.data.id }, n);
        if (!a && e.event === 'reset' && n.i % 4 === 0) for (const p of all.slice(-rate * 20)) if (p.inBlock?.height >= e.data.first_discarded && R() < .3) hot.push(p);
      });
      await st.ended;
    });
  }
}
let logAt = 0, logInc;
every(100, async () => { const inc = members.reduce((x, m) => x + m.inc, 0); if (logInc !== inc) { const s = await c.status(anchor); if (s.entries === undefined || s.waiting) return; logInc = inc; logAt = Math.max(0, Math.min(logAt, s.entries) - 60); } const r = await call(`${pick(members).api}/v1/log?from=${Math.max(0, logAt - 3)}`, { ms: 1000 }); for (const e of r.json.entries ?? []) if (e.index >= logAt || R() < .1) { rec({ k: 'entry', e }); logAt = Math.max(logAt, e.index + 1); } });

// A registration that the anchor calls copied must survive any restore.
const copied = new Set();
every(150, async () => { const posted = (await c.status(anchor)).registrations?.posted; if (!posted) return; const r = await call(`${anchor.api}/v1/registrations/${posted - 1}`, { ms: 1500 }), sig = r.json.registration?.signature; if (r.json.copied && !copied.has(sig)) { copied.add(sig); rec({ k: 'copied', json: r.json }); } });

// ---- Faults
// Starting or stopping the anchor does so to all its members.
function start(p) { if (p === anchor) members.forEach(start); else if (!p.child && !p.cutting && !p.dead) { note('start', p.i); c.start(p); } }
async function stop(p, signal = 'SIGKILL') { if (p === anchor) { await Promise.all(members.map(m => m.job)); return Promise.all(members.map(m => stop(m, signal))); } note(signal, p.i); await c.stop(p, signal); }
const cutPower = p => (p === anchor ? members : [p]).forEach(c.forget);
// With BARE, a node that loses data/ loses its accounts file too.
const rm = (p, what) => { for (const x of [what, ...env.BARE && what === 'data' && !p.member ? ['accounts.csv'] : []]) fs.rmSync(`${p.home}/${x}`, { recursive: true, force: true }); };
const lag = set.lag ? Object.fromEntries(nodes.map(n => [n.key, `${Math.floor(between(0, set.lag))}ms`])) : {};
let held = false; const hold = async on => { held = on; note('hold', undefined, { on }); await c.faults({ hold_proofs: on, lag }); };
every(700, () => c.faults({ hold_proofs: held, lag })); // a restart of the anchor clears its faults
const stakeOf = g => g.reduce((s, n) => s + n.stake, 0), others = g => nodes.filter(n => !g.includes(n));
let lastLoss = 0, stuck, switching;
const kinds = {
  async kill(p) { await stop(p); await sleep(between(0, 4000)); start(p); },
  async term(p) { await stop(p, 'SIGTERM'); await sleep(between(0, 3000)); start(p); },
  async twice(p) { await stop(p); start(p); await sleep(between(100, 1500)); await stop(p); start(p); },
  async away(p) { await stop(p); await sleep(between(10000, 25000)); start(p); },
  async pause(p) { note('pause', p.i); c.pause(p); await sleep(between(1000, 9000)); note('resume', p.i); c.resume(p); },
  async cut(p) { const way = pick(['both', 'in', 'out'], fr), heal = way === 'in' ? c.cut(others([p]), [p], true) : c.cut([p], others([p]), way === 'out'), h2 = fr() < .4 ? c.cutAnchor([p]) : () => {}; note('cut', p.i, { way }); await sleep(between(2000, 10000)); note('heal', p.i); heal(); h2(); },
  async deaf(p) { note('no anchor', p.i); const heal = c.cutAnchor([p]); await sleep(between(2000, 10000)); heal(); },
  async wipe(p) { if (!mayLose(p)) return; await stop(p); rm(p, 'data'); if (fr() < .5) rm(p, 'archive'); const signer = fr() < .4; if (signer) rm(p, 'signer'); note('lost', p.i, { signer }); start(p); },
  async restore(p) { if (!mayLose(p)) return; await stop(p); fs.cpSync(p.home + '/data', p.home + '/old', { recursive: true }); note('copied', p.i); start(p); await sleep(between(4000, 14000)); await stop(p); rm(p, 'data'); fs.renameSync(p.home + '/old', p.home + '/data'); note('lost', p.i, { restored: true }); start(p); },
  async reboot(p) { await stop(p, pick(['SIGKILL', 'SIGTERM'], fr)); await cutPower(p); note('reboot', p.i); await sleep(between(0, 5000)); start(p); },
  async bounce(p) { await stop(p); await cutPower(p); note('reboot', p.i); start(p); await sleep(between(100, 2500)); await stop(p); if (fr() < .5) await cutPower(p); start(p); },
  async slow(p) { await stop(p); p.slow = Math.floor(between(50, 600)); note('slow', p.i, { ms: p.slow }); start(p); await sleep(between(6000, 14000)); await stop(p); p.slow = p.usual; start(p); },
  // A running process has all its syncs, or only some, stall for seconds.
  async stall(p) {
    if (!p.child || p.slow) return; const ms = Math.floor(between(2500, 7000)), when = pick(['1+', '2+5', '3+9', '1'], fr); note('stall', p.i, { ms, when });
    const tracer = spawn('strace', ['-f', '-qq', '-p', p.child.pid, '-o', '/dev/null', '-e', 'trace=fsync,fdatasync', '-e', `inject=fsync,fdatasync:delay_enter=${ms * 1000}:when=${when}`], { stdio: 'ignore' }), gone = new Promise(r => tracer.on('exit', r));
    await sleep(ms + between(500, 5000)); tracer.kill('SIGKILL'); await gone; note('unstall', p.i);
  },
  // The whole disk goes back to a snapshot, with or without a reboot.
  async rollback(p) { if (!mayLose(p)) return; await stop(p); fs.cpSync(p.home, p.home + '.old', { recursive: true }); start(p); await sleep(between(3000, 12000)); await stop(p); fs.rmSync(p.home, { recursive: true }); fs.renameSync(p.home + '.old', p.home); if (fr() < .7) c.forget(p); note('lost', p.i, { restored: true, whole: true }); start(p); },
  async empty(p) { if (!mayLose(p)) return; await stop(p); rm(p, 'data'); note('lost', p.i); if (fr() < .5) await cutPower(p); start(p); },
  async index(p) { await stop(p); rm(p, 'data/index'); note('index deleted', p.i); start(p); },
};
// Nodes 1 and 5 keep their disks, so that a holder of every batch survives.
const mayLose = p => p.i !== 1 && p.i !== 5 && Date.now() - lastLoss > 15000 && (lastLoss = Date.now());
const memberKinds = {
  kill: kinds.kill, pause: kinds.pause, reboot: kinds.reboot, twice: kinds.twice, term: kinds.term, bounce: kinds.bounce, slow: kinds.slow, stall: kinds.stall,
  async cut(p) { const rest = [...members.filter(m => m !== p).slice(pick([0, 0, 0, 1, 2], fr)), ...fr() < .6 ? nodes : []], way = pick(['both', 'both', 'in', 'out'], fr), heal = way === 'in' ? c.cut(rest, [p], true) : c.cut([p], rest, way === 'out'); p.apart = true; note('cut', p.i, { way, from: rest.length }); await sleep(between(2000, 9000)); note('heal', p.i); heal(); p.apart = false; },
  async wipe(p) { await stop(p); rm(p, 'data'); if (fr() < .5) cutPower(p); note('member lost', p.i); await sleep(between(0, 3000)); start(p); await rejoined(p); },
  async restore(p) { if (!copyData(p, 'mine')) return; await sleep(between(2000, 8000)); await stop(p); rm(p, 'data'); fs.renameSync(p.home + '/mine', p.home + '/data'); if (fr() < .5) cutPower(p); note('member lost', p.i, { restored: true }); start(p); await rejoined(p); },
};
const rejoined = p => until('a member', 12, async () => (await call(p.api + '/readyz')).code === 200).catch(() => {});
function copyData(p, name) { rm(p, name); try { fs.cpSync(p.home + '/data', `${p.home}/${name}`, { recursive: true }); return true; } catch { return false; } }
// A backup of the group is made only while it signs, and is used once, so it never holds an entry that an earlier restore lost.
async function backup() { await Promise.all(members.map(m => m.job)); for (const m of members) if ((await call(m.api + '/readyz')).code !== 200 || !copyData(m, 'old')) return false; note('anchor backup'); return true; }
function putBack() { const whole = members.map(m => { rm(m, 'data'); cutPower(m); const w = fr() < .75; w ? fs.renameSync(m.home + '/old', m.home + '/data') : rm(m, 'old'); return w; }); note('anchor restored', undefined, { whole }); }
let leader; every(500, async () => { leader = members[+(await c.status(anchor)).group?.leader?.slice(-1) - 1] ?? leader; });
async function resync() { for (const n of nodes.slice(0, 7)) { const r = await call(`${anchor.api}/v1/keys/${n.key}`); if (r.code === 200) n.stake = r.json.stake; } }
const shuffled = a => a.map(x => [fr(), x]).sort((x, y) => x[0] - y[0]).map(x => x[1]);
const under = share => { const g = []; for (const n of shuffled(nodes.filter(n => n.stake))) if (!n.dead && stakeOf([...g, n, ...nodes.filter(m => m.dead)]) < (env.DEAD ? share + .03 : share) * stakeOf(nodes)) g.push(n); return g; };
const even = async () => { await Promise.all(running); await resync(); if (!under(.3).length || nodes.filter(n => n.stake).length < 5) { await enrol(nodes.slice(0, 7).map(n => [n, Math.floor(between(4000, 7000))])); await calm(60); } };
const signing = (s = 40) => until('signing', s, async () => (await call(anchor.api + '/readyz')).code === 200).catch(() => note('anchor still waits'));
const menu = (env.KINDS ?? 'kill,kill,term,twice,away,pause,pause,cut,cut,deaf,wipe,restore,index,reboot,reboot,reboot,bounce,slow,stall,stall,rollback').split(','), running = new Set();
function hurt(p, f) { if (p.busy) return; p.busy = true; const job = p.job = f(p).finally(() => { p.busy = false; start(p); running.delete(job); }); running.add(job); }
// One member is hurt at a time, and most often the leader.
const hurtMember = () => { const m = pick([leader, leader, ...members], fr), kind = pick(Object.keys(memberKinds), fr); if (m && !members.some(m => m.busy)) hurt(m, memberKinds[kind]); };
const trouble = () => menu[0] && (c.signers.length && fr() < .15 ? hurt(pick(c.signers, fr), kinds[pick(['kill', 'pause', 'reboot', 'bounce'], fr)]) : fr() < +(env.ANCHOR ?? .35) ? hurtMember() : hurt(pick([...nodes, nodes[7], nodes[8]], fr), kinds[pick(menu, fr)]));
// Rules change now and then. With RULES=all, more of them do, and more often.
const wild = env.RULES === 'all' ? () => [`max_batch=${pick([40, 150, 524288])}`, `max_batch=${pick([40, 150, 524288])}`, `block_interval=${pick([100, 300, 700])}ms`, `fee_account=${pick([funded[130], funded[250]]).address}`, 'escrow=false', ...env.MORE_RULES ? [0, 1].flatMap(() => [`epoch=${pick([2, 3, 5])}s`, `max_validators=${pick([4, 5, 7, 150])}`, `max_validators=${pick([3, 6, 150])}`, `new_accounts=${pick([1, 1000])}`]) : []] : undefined;
if (env.RULES !== '0') every(wild ? 6000 : 25000, async () => { if (loading && !switching && Date.now() - began > 20000) { const what = pick([`fee=${pick([0, 1, 2, 7])}`, `opening_fee=${pick([0, 5, 11])}`, `order_table=${pick([256, 1024, 4096])}`, ...wild?.() ?? []]); if (what === 'escrow=false') note('closing'); const r = await c.enact(what, ...wild && what !== 'escrow=false' ? ['escrow=true'] : []); note('rules', undefined, { set: what, rc: r.code, text: r.code ? r.text.slice(-200) : undefined }); } });

const forkNow = async () => (await until('anchor', 60, async () => { const s = await c.status(anchor); return s.fork !== undefined && s; })).fork;
const enrol = changes => until('register', 60, async () => (await c.register(changes)).code === 200).then(() => note('register', undefined, { stakes: nodes.map(n => n.stake) }));
const opened = async fork => { await until('a reset', 30, async () => { const s = await c.status(anchor); return s.fork > fork || (s.registrations && s.registrations.anchored === s.registrations.posted); }).catch(() => {}); note('fork', undefined, { fork: await forkNow() }); };
async function calm(seconds) {
  await Promise.all(running); note('calm'); await settle(seconds);
}
async function settle(seconds) {
  const top = Math.max(...nodes.map(n => n.last?.height ?? 0)), from = (await c.status(anchor)).checkpoint?.height ?? top;
  await until('anchoring', seconds, async () => { const s = await c.status(anchor); return s.checkpoint && s.checkpoint.fork === s.fork && s.checkpoint.height > from + 4 && s.registrations.anchored === s.registrations.posted; }).then(() => note('anchoring'), async () => (stuck = true) && note('STUCK', undefined, { anchor: await c.status(anchor), nodes: await Promise.all(nodes.map(async n => (await call(n.api + '/readyz')).json)) }));
}
// Each half-failure befalls a site: under a third of the stake, a member of the anchor, and perhaps followers.
const lasting = async (heal, ms) => { await sleep(ms); heal(); };
const halves = {
  mute: (site, rest, ms) => lasting(c.cut(site, rest, true), ms),
  deaf: (site, rest, ms) => lasting(c.cut(rest, site, true), ms),
  apart: (site, rest, ms) => lasting(c.cut(site, [...shuffled(rest.filter(p => !p.member)).slice(0, 3), rest.find(p => p.member)]), ms),
  lossy: (site, rest, ms) => lasting(c.cut(site, rest, false, pick([5, 5, 20], fr)), ms),
  async flapping(site, rest, ms) { for (const end = Date.now() + ms; Date.now() < end; await sleep(between(200, 2000))) await lasting(c.cut(site, rest), between(200, 2000)); },
  async freezes(site, rest, ms) { for (const end = Date.now() + ms; Date.now() < end; await sleep(between(0, 1000))) await Promise.all(site.filter(() => fr() < .6).map(p => { note('pause', p.i); c.pause(p); return lasting(() => { note('resume', p.i); c.resume(p); }, between(1000, 5000)); })); },
};
const metric = async (n, name) => +new RegExp(`^kestrel_${name} (.*)`, 'm').exec((await call(n.api + '/metrics', { raw: true, ms: 1500 })).json)?.[1];
const episodes = {
  // One or two half-failures at once, perhaps through a reset.
  async half() {
    await even(); const member = pick([leader ?? members[0], ...members], fr), site = [...under(.3), ...nodes.slice(7).filter(() => fr() < .3), member], rest = [...nodes, ...members].filter(p => !site.includes(p));
    const names = shuffled(Object.keys(halves)).slice(0, pick([1, 2], fr)), reset = fr() < .4, ms = between(8000, 16000), from = Date.now(), fork = await forkNow();
    note('half', undefined, { kinds: names, site: site.map(p => p.i), reset }); member.apart = true;
    const forced = async () => { await sleep(between(0, 3000)); await hold(true); await enrol([[nodes[1], nodes[1].stake + 1]]); await opened(fork); await hold(false); };
    await Promise.all([...names.map(name => halves[name](site, rest, ms)), reset && forced()]); member.apart = false;
    await sleep(2000); note('half ends', undefined, { kinds: names.join('+'), from, reset });
  },
  // The active node of a pair is lost, perhaps amid a half-failure or a restore of the anchor, and later returns.
  async takeover() {
    await even(); const [active, standby] = await metric(nodes[0], 'standby') ? [nodes[9], nodes[0]] : [nodes[0], nodes[9]], how = pick(['kill', 'pause', 'cut', 'mute', 'handover'], fr), beside = pick(['', '', 'restore', 'reset'], fr);
    if (!nodes[0].stake || (beside === 'restore' && !await backup())) return;
    note('takeover', active.i, { how, beside }); active.busy = true; const all = [...others([active]), ...members], meanwhile = beside === 'reset' && episodes.reset(); await sleep(between(0, beside === 'reset' ? 8000 : 2000));
    const back = { kill: async () => (await stop(active), () => start(active)), pause: () => (note('pause', active.i), c.pause(active), () => (note('resume', active.i), c.resume(active))), cut: () => c.cut([active], all), mute: () => c.cut([active], [...all, active.keeper], true), handover: async () => (await c.cli('signer', 'handover', '--home', active.keeper.home), () => {}) };
    const undo = await back[how]();
    if (beside === 'restore') { await sleep(between(0, 1500)); await stop(anchor); putBack(); start(anchor); await signing(); }
    await meanwhile; await Promise.all(running);
    const votes = await until('a takeover', 40, async () => await metric(standby, 'standby') === 0 && await metric(standby, 'voting')).catch(() => false);
    if (votes) note('took over', standby.i);
    note('takeover ends', undefined, { votes: !!votes || how === 'handover' || beside === 'reset' }); undo(); active.busy = false;
  },
  // Up to half of the stake is lost at once. The anchor must rescue the chain, and take them back when they return.
  async rescue() {
    await even(); const lost = under(.55).filter(n => !n.twin), how = pick(['kill', 'cut', 'pause'], fr); if (3 * stakeOf(lost) < stakeOf(nodes)) return;
    note('half lost', undefined, { lost: lost.map(n => n.i), how });
    const heal = how === 'cut' ? c.cut(lost, [...others(lost), ...members]) : () => {};
    for (const n of lost) if (how === 'kill') await stop(n); else if (how === 'pause') { note('pause', n.i); c.pause(n); }
    const fork = await forkNow(), final = await until('a rescue', 60, async () => (await c.status(anchor)).checkpoint?.fork > fork).catch(() => false);
    note('rescue ends', undefined, { final }); await sleep(between(0, 4000));
    if (fr() < .5) { await stop(anchor); start(anchor); await sleep(between(0, 4000)); }
    heal(); for (const n of lost) if (how === 'pause') { note('resume', n.i); c.resume(n); } else start(n);
    await until('their return', 90, async () => !(await suspendedKeys()).length);
  },
  // Everything is down for 21 minutes, 75 minutes or a day, perhaps with blocks unanchored or in mid-reset.
  async night() {
    await Promise.all(running); const mid = fr() < .6, all = [anchor, ...nodes], lasts = pick([1260, 4500, 4500, 90000], fr);
    if (mid) { const fork = await forkNow(); await hold(true); await sleep(1000); if (fr() < .7) { await enrol([[nodes[1], nodes[1].stake + 1]]); if (fr() < .6) await opened(fork); } await sleep(between(0, 1500)); }
    await Promise.all(all.map(p => stop(p))); if (fr() < .5) await Promise.all(all.map(cutPower)); note('power cut'); held = false; await sleep(1000); c.pass(lasts); note('night', undefined, { lasts });
    for (const p of shuffled(all)) start(p);
    await calm(60); note('summarized', undefined, { len: (await call(anchor.api + '/v1/log?limit=1')).json.summarized, at: (await c.status(anchor)).checkpoint?.height });
  },
  // A member is removed and added again, while other things fail.
  async regroup() {
    await Promise.all(running); const m = pick(members, fr), name = 'anchor-' + m.i.slice(1); m.busy = m.apart = true;
    const change = (...args) => until('group ' + args[0], 90, async () => { const r = await c.cli('group', ...args, ...c.operator); note('group ' + args[0], m.i, { rc: r.code, text: r.code ? r.text.slice(-300) : undefined }); return !r.code || await sleep(1000); });
    const beside = fr() < .5 ? episodes.reset() : trouble(); await sleep(between(0, 5000));
    await change('remove', name); await stop(m); if (fr() < .5) rm(m, 'data'); start(m); await sleep(between(0, 2000));
    await change('add', `${name}=${m.api}`); m.busy = m.apart = false; await beside;
  },
  // Every machine loses power, perhaps the anchor's too and perhaps in mid-reset, and they return one by one.
  async power() {
    await Promise.all(running); const mid = fr() < .5, all = fr() < .6 ? [anchor, ...nodes] : nodes;
    if (mid) { const fork = await forkNow(); await hold(true); await enrol([[nodes[1], nodes[1].stake + 1]]); if (fr() < .6) await opened(fork); await sleep(between(0, 1500)); }
    await Promise.all(all.map(p => stop(p))); await Promise.all(all.map(cutPower)); note('power cut'); held = false;
    const spread = pick([0, 500, 2000], fr); for (const p of shuffled(all)) { start(p); await sleep(between(0, spread)); }
    if (fr() < .5) { await sleep(between(0, 4000)); trouble(); trouble(); }
  },
  // Power fails again and again, at any moment of the recovery.
  async flicker() { await Promise.all(running); for (let i = 0; i < 4; i++) { const all = [anchor, ...nodes].filter(() => fr() < .8); await Promise.all(all.map(p => stop(p))); await Promise.all(all.map(cutPower)); note('power cut'); all.forEach(p => start(p)); await sleep(between(200, 7000)); } },
  // One member is hurt while all else is well.
  async single() { await calm(60); const m = pick([leader, leader, leader, ...members], fr), kind = pick([...Object.keys(memberKinds), 'cut', 'cut', 'cut', 'cut'], fr); note('one member', m.i, { kind, leads: m === leader }); hurt(m, memberKinds[kind]); await m.job; await sleep(1000); note('whole again'); await until('a whole group', 30, async () => (await Promise.all(members.map(c.status))).every(s => s.group?.members.every(x => /leader|follower/.test(x.role)))); await sleep(2000); },
  async members() { for (let i = 0; i < 3; i++) { hurtMember(); if (fr() < .4) trouble(); await Promise.all(members.map(m => m.job)); await sleep(between(0, 2000)); } },
  // A validator misses a restore, and returns just as another goes away, so that the quorum needs it. The anchor stays up from then on.
  async needed() {
    await even(); const side = under(.3), rest = others(side); if (!side.length || !await backup()) return;
    const fork = await forkNow(), reset = fr() < .7, early = fr() < .5, change = () => enrol([[nodes[1], nodes[1].stake + 1]]);
    if (early) { await hold(true); await change(); await sleep(1000); }
    note('needed', undefined, { side: side.map(n => n.i), reset, early }); const heal = c.cut(side, rest), hear = c.cutAnchor(rest);
    if (!early) await change(); if (reset) await opened(fork); await sleep(between(300, 2000));
    await stop(anchor); const hide = c.cutAnchor(side); putBack(); hear(); held = false; start(anchor); await signing(); await sleep(between(0, pick([500, 8000], fr)));
    const gone = []; for (const n of shuffled(rest.filter(n => n.stake && !n.dead))) if (3 * stakeOf([...gone, n, ...nodes.filter(m => m.dead)]) < stakeOf(nodes) - 30) gone.push(n);
    for (const n of gone) { n.busy = n.cutting = true; await stop(n); } note('gone', undefined, { gone: gone.map(n => n.i) });
    if (fr() < .5) hurt(pick(side, fr), kinds[pick(['kill', 'reboot'], fr)]); await sleep(between(0, 5000));
    for (const f of shuffled([heal, hide])) { f(); await sleep(between(0, 2000)); }
    await calm(70); if (stuck) return; for (const n of gone) { n.busy = n.cutting = false; start(n); }
  },
  async reboots() { for (const n of shuffled(nodes).slice(0, 5)) { hurt(n, pick([kinds.reboot, kinds.bounce], fr)); await sleep(between(0, 3000)); } },
  // A minority alone reads the newest entries, perhaps a reset, and misses the restore that loses them.
  async missed() {
    await even(); const side = [...under(.3), ...nodes.slice(7).filter(() => fr() < .4)], rest = others(side); if (!await backup()) return;
    await sleep(between(0, 3000)); const fork = await forkNow(), reset = fr() < .6, early = reset && fr() < .5, change = () => { const n = pick(nodes.filter(n => n.stake), fr); return enrol([[n, n.stake + 1 + Math.floor(fr() * 50)]]); };
    if (early) { await hold(true); await change(); await sleep(between(0, 2500)); }
    note('missed', undefined, { side: side.map(n => n.i), reset, early });
    const heal = c.cut(side, rest), hear = c.cutAnchor(rest);
    if (!early && (reset || fr() < .6)) await change();
    if (reset) await opened(fork); await sleep(between(300, 3000));
    await stop(anchor); const hide = c.cutAnchor(side); putBack(); hear(); held = false; const peers = fr() < .3; if (peers) heal(); start(anchor);
    await sleep(between(1000, 12000));
    if (fr() < .4) { await signing(); await change(); }
    if (fr() < .5) hurt(pick(side, fr), kinds[pick(['kill', 'reboot', 'twice', 'pause', 'empty', 'empty'], fr)]);
    if (fr() < .3) { await signing(); await stop(anchor); start(anchor); }
    await sleep(between(0, 4000)); note('join');
    for (const f of shuffled([heal, hide])) { f(); await sleep(between(0, 2500)); }
    if (fr() < .5) hurt(pick(side, fr), kinds[pick(['kill', 'reboot', 'twice'], fr)]);
    await sleep(3000); await signing(); await resync();
  },
  // Over a third stops reaching the anchor, so a notice waits, perhaps over a deadline. The anchor then restarts or is restored.
  async notice() {
    await even(); if (!await backup()) return; await sleep(between(0, 3000));
    const hears = under(pick([.3, .5, .66], fr)), deaf = others(hears), due = fr() < .6;
    if (due && fr() < .5) { const n = pick(nodes.slice(0, 7), fr); await enrol([[n, Math.floor(between(4000, 7000))]]); await sleep(between(0, 2000)); }
    note('notice', undefined, { hears: hears.map(n => n.i) }); const hear = c.cutAnchor(deaf);
    if (due) { const n = pick(nodes.slice(0, 7), fr); await enrol([[n, Math.floor(between(4000, 7000))]]); }
    await sleep(between(2000, pick([8000, 26000], fr))); await stop(anchor); if (fr() < .6) putBack();
    const swap = fr() < .5 ? c.cutAnchor(hears.slice(0, 1)) : () => {}; if (fr() < .5) hurt(pick(nodes, fr), kinds.reboot);
    await sleep(between(0, 6000)); start(anchor); await sleep(between(0, 3000)); hear();
    if (fr() < .4) { await sleep(between(2500, 4500)); await stop(anchor); start(anchor); }
    await sleep(between(0, 9000)); swap(); note('join'); await signing(); await resync();
  },
  // The anchor is cut off, paused or down over a deadline.
  async outage() {
    await Promise.all(running); const n = pick(nodes.slice(0, 7), fr), how = pick(['cut', 'pause', 'kill'], fr); await enrol([[n, Math.floor(between(4000, 7000))]]); await sleep(between(0, 1500)); note('outage', undefined, { how });
    const hear = how === 'cut' ? c.cutAnchor(nodes) : how === 'pause' ? (members.forEach(c.pause), () => members.forEach(c.resume)) : (await stop(anchor), () => start(anchor));
    if (fr() < .6) hurt(pick(nodes, fr), kinds[pick(['reboot', 'kill', 'cut'], fr)]);
    await sleep(between(6000, 22000)); hear(); note('join');
  },
  async plain() { for (let i = 0; i < 3; i++) { trouble(); await sleep(between(500, 3000)); } },
  async reset() {
    const fork = await forkNow(); await hold(true); if (fr() < .5) trouble(); await sleep(between(0, 3000));
    const n = pick(nodes.slice(0, 7), fr); await enrol([[n, n.stake && nodes.filter(m => m.stake).length > 4 && fr() < .4 ? 0 : Math.floor(between(2000, 9000))]]);
    if (fr() < .5) trouble(); await opened(fork); trouble(); await sleep(between(0, 1200)); if (fr() < .6) trouble();
    if (fr() < .3) { await enrol([[n, n.stake + 1]]); await opened(fork + 1); trouble(); }
    await hold(false);
  },
  async blackout() {
    const fork = await forkNow(); await hold(true); await enrol([[nodes[1], nodes[1].stake + 1]]); await opened(fork); await sleep(between(0, 1500));
    await Promise.all(running); await Promise.all(nodes.map(n => stop(n))); await sleep(500); nodes.forEach(start); await hold(false);
  },
  // One holder has just over a third of the new stake, and is hurt during the carry. The rest never saw the last blocks.
  async thin() {
    await Promise.all(running);
    const order = nodes.slice(0, 7).sort((a, b) => a.stake - b.stake), next = order.slice(0, 2), holder = pick(order.slice(2), fr), side = next; let fork = await forkNow();
    await hold(true); note('split', undefined, { side: side.map(n => n.i), holder: holder.i });
    const heal = c.cut(side, others(side)); await sleep(between(500, 2500));
    await enrol([[holder, 7000], ...next.map(n => [n, 6500]), ...others([holder, ...next]).filter(n => n.stake).map(n => [n, 0])]);
    const rest = others([holder, ...next]).filter(() => fr() < .7), early = fr() < .3, harm = () => hurt(fr() < .7 ? holder : pick(next, fr), kinds[pick(['kill', 'kill', 'twice', 'term', 'pause', 'cut', 'deaf', 'index', 'away'], fr)]);
    await sleep(between(1000, 3000)); if (early) harm(); await opened(fork++);
    for (const n of rest) hurt(n, async p => { await stop(p); await sleep(between(8000, 20000)); });
    if (fr() < .5) await hold(false);
    if (fr() < .5) harm(); await sleep(between(0, 1500)); note('join'); heal(); await sleep(between(0, 1500)); harm();
    while (fr() < .45) { await hold(true); await enrol([[holder, holder.stake + 1]]); harm(); await opened(fork++); await sleep(between(0, 700)); harm(); }
    await hold(false);
  },
  // Two joiners with empty disks take 60% of the stake, so they borrow the state. They and the lenders are hurt before they have verified it.
  async cold() {
    await Promise.all(running);
    const order = nodes.slice(0, 7).sort((a, b) => a.stake - b.stake), next = order.slice(0, 4).filter(n => n.i !== 1 && n.i !== 5).slice(0, 2), holder = order.at(-1); let fork = await forkNow();
    await hold(true);
    for (const n of next) { await stop(n); rm(n, 'data'); note('lost', n.i); }
    await sleep(between(500, 6000));
    await enrol([[holder, 8000], ...next.map(n => [n, 6000]), ...others([holder, ...next]).filter(n => n.stake).map(n => [n, 0])]);
    const harm = () => hurt(fr() < .4 ? holder : pick(next, fr), kinds[pick(['kill', 'kill', 'twice', 'term', 'pause', 'cut'], fr)]);
    await opened(fork++); next.forEach(start);
    if (fr() < .6) await hold(false);
    await sleep(between(300, 3500)); harm();
    while (fr() < .4) { await hold(true); await enrol([[holder, holder.stake + 1]]); await opened(fork++); await sleep(between(0, 2000)); harm(); }
    await hold(false);
  },
  // The stake moves to nodes that never saw the last blocks, and the holders stay out of reach until the carry has failed.
  async fallback() {
    await Promise.all(running);
    const next = nodes.slice(0, 7).sort((a, b) => a.stake - b.stake).slice(0, 3), side = [...next, ...nodes.slice(7).filter(() => fr() < .5)], fork = await forkNow();
    await hold(true); note('split', undefined, { side: side.map(n => n.i) });
    const heal = c.cut(side, others(side)), blind = others(side).filter(() => fr() < .3); await sleep(between(500, 2500));
    await enrol([...next.map(n => [n, Math.floor(between(7000, 9000))]), ...others(next).filter(n => n.stake).map(n => [n, fr() < .5 ? 0 : 500])]);
    await sleep(1000); const see = c.cutAnchor(blind), away = fr() < .4 ? others(side) : [];
    await opened(fork); const again = fr() < .35; if (!again) await hold(false);
    for (const n of away) hurt(n, async p => { await stop(p, pick(['SIGKILL', 'SIGTERM'], fr)); await sleep(between(12000, 20000)); });
    if (fr() < .5) trouble(); await sleep(between(4000, 12000)); note('join'); heal(); see();
    if (fr() < .6) { await sleep(between(0, 2000)); trouble(); }
    if (again) { await enrol([[next[0], next[0].stake + 1]]); await opened(fork + 1); await hold(false); }
  },
};
const suspendedKeys = async () => (await until('candidates', 30, async () => { const r = await call(anchor.api + '/v1/candidates', { headers: c.auth }); return r.code === 200 && (r.json.candidates ?? r.json); })).filter(x => x.suspended);
const plan = (env.EPISODES ?? 'half,half,rescue,plain,plain,single,members,members,reset,reset,thin,cold,fallback,fallback,fallback,blackout,power,reboots,missed,notice,outage').split(',');
await sleep(2000);
// UPGRADE rolls from $OLD by CHANGELOG.md's steps. With calm nothing else fails until the switch, and with rough an episode comes between some steps.
async function upgrade() {
  const rough = env.UPGRADE === 'rough', episode = async name => { note('== ' + name); await episodes[name](); await calm(60); await resync(); };
  const beside = async odds => { if (rough && fr() < odds) await episode(pick((env.MIXED_EPISODES ?? 'plain,members,reset,reset,fallback,thin,reboots,power,cold').split(','), fr)); };
  const roll = async (p, binary, check = true) => {
    await p.job; p.busy = true; await stop(p, 'SIGTERM'); p.binary = binary; binary === env.OLD ? oldUntil.delete(p.i) : oldUntil.set(p.i, Date.now()); start(p);
    if (check) note('rolled', p.i, { back: binary === env.OLD, ready: await until('readyz', 40, async () => (await call(p.api + '/readyz')).code === 200).catch(() => false) });
    p.busy = false;
  };
  await sleep(8000); await beside(.7); note('roll begins');
  c.tool = env.KESTREL; c.operator[3] = 'Bearer ' + anchor.token;
  for (const m of shuffled(members)) { await roll(m, env.KESTREL); await sleep(1500); await beside(.3); }
  const back = pick(members, fr); await roll(back, env.OLD); await sleep(1500); await roll(back, env.KESTREL); c.operator[3] = anchor.token;
  const late = nodes[9];
  for (const n of shuffled(nodes.filter(n => n !== late))) { await roll(n, env.KESTREL); await sleep(700); await beside(.25); }
  for (const n of [pick(nodes.slice(0, 7), fr), nodes[8]]) { await roll(n, env.OLD); await sleep(2000); await roll(n, env.KESTREL); }
  switching = late.busy = true; await sleep(1500);
  if (!rough) { // The switch must wait for a member that has gone back.
    c.operator[3] = 'Bearer ' + anchor.token; await roll(back, env.OLD); await sleep(2000); note('switch begins'); const { code } = await c.enact('protocol=8'); await sleep(5000);
    note('switch held', undefined, { rc: code, on: await until('rules', 10, async () => (await call(anchor.api + '/v1/rules')).json.in_force?.protocol) }); await roll(back, env.KESTREL); c.operator[3] = anchor.token;
  }
  const restores = rough && fr() < .6 && await backup();
  const meanwhile = rough && fr() < .7 && episode(pick(['reset', 'fallback', 'members', 'thin'], fr)); if (meanwhile) await sleep(between(0, 9000));
  note('switch begins');
  await until('protocol 8', 90, async () => { const { in_force, changes } = (await call(anchor.api + '/v1/rules')).json; if (in_force?.protocol === '8') return true; if (in_force && !/"protocol":"8"/.test(JSON.stringify(changes ?? []))) { const r = await c.enact('protocol=8'); note('rules', undefined, { set: 'protocol=8', rc: r.code, text: r.code ? r.text.slice(-200) : undefined }); } await sleep(500); });
  note('switched');
  if (restores) { await sleep(between(0, 1500)); await stop(anchor); putBack(); start(anchor); await signing(); } // to a backup from before the switch
  await meanwhile; await calm(60); switching = false; await sleep(3000);
  note('left behind', late.i, { answers: await Promise.all(['/readyz', '/v1/blocks/1', '/v1/accounts/' + rich[0].address].map(async route => { const r = await call(late.api + route); return [r.code, /too_old/.test(JSON.stringify(r.json))]; })) });
  await roll(late, env.KESTREL); note('roll ends', undefined, { rough }); c.walletTool = env.KESTREL; oldUntil.set('wallets', Date.now()); startWallets();
  await episode('reset'); await episode('fallback');
}
if (env.UPGRADE) await upgrade().catch(async e => note('EPISODE FAILED', undefined, { why: e.message, anchor: await c.status(anchor) }));
// With DEAD, one validator of seven is down throughout.
if (env.DEAD) { await even(); nodes[6].dead = true; await stop(nodes[6]); }
while (process.uptime() < seconds) { const name = pick(plan, fr); note('== ' + name); try { await episodes[name](); } catch (e) { note('EPISODE FAILED', undefined, { why: e.message, anchor: await c.status(anchor) }); break; } if (fr() < .7 || !['plain', 'reset', 'reboots'].includes(name)) { await calm(60); await resync(); if (stuck) break; } }
if (stuck) { stuck = false; await calm(70); if (stuck) { flush(); process.exit(0); } }
await calm(130); const stillOut = await until('all are back', 70, async () => !(await suspendedKeys()).length).then(() => [], suspendedKeys); loading = false; note('drain');
await until('drain', 45, () => rich.every(w => !w.slots || w.settled >= w.nonce)).catch(() => note('UNDRAINED', undefined, { senders: rich.filter(w => w.settled < w.nonce).map(w => [w.address, w.settled, w.nonce]).slice(0, 5) }));
await busy.finish(); await sleep(4000); note('sweep');
// The last word of every node on what was rolled back, and on a sample of the rest.
const swept = [...new Set([...deposits.filter(() => R() < 200 / deposits.length), ...hot.filter(() => R() < 600 / hot.length), ...all.filter(() => R() < 400 / all.length)])];
await Promise.all(nodes.map(async n => { for (const p of swept) await receipt(p, n, { last: true }); }));
reading = false; await sleep(500);
const top = (await c.status(anchor)).checkpoint.height; await sleep(1000 + set.lag);
for (let h = 1; h <= top; h++) for (const n of [nodes[1], nodes[5], nodes[8], ...nodes]) { const r = await ask('block', n, `/v1/blocks/${h}`); if (r.json.status === 'final') { await fetchBatches(n, r.json); break; } }
for (let from = 0, r; (r = (await call(`${anchor.api}/v1/log?from=${from}`)).json.entries)?.length; from += r.length) r.forEach(e => rec({ k: 'entry', e, last: true }));
await busy.last();
// A node that gets a waiver restarts inside its process, and only its log says so.
for (const n of nodes) for (const m of fs.readFileSync(`${dir}/${n.i}.log`, 'utf8').matchAll(/time=(\S+) level=WARN msg="starting afresh"/g)) rec({ k: 'fault', what: 'waiver', n: n.i, t: Date.parse(m[1]) });
note('end', undefined, { top, payments: all.length, suspended: stillOut }); flush();
process.exit(0);
