// Load, kills, pauses, cuts and resets, while bytes rot in the files of batches. Arguments: seconds, batches between snapshots, retain, and "all" to spare no node.
import { execFileSync } from 'node:child_process'; import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { logOf } from '../../lib/damage.mjs';
const [seconds, every, retain, all] = process.argv.slice(2), rnd = n => Math.floor(Math.random() * n), pick = l => l[rnd(l.length)];
repro(async () => {
  const wrong = new Map(), bad = (k, ...m) => { wrong.set(k, (wrong.get(k) ?? 0) + 1); if (wrong.get(k) < 4) say('WRONG', k, ...m); }, counts = {}, count = k => counts[k] = (counts[k] ?? 0) + 1;
  const c = cluster({ nodes: 6, standby: 2, members: 1, epoch: '3s', flags: ['--block-interval', '250ms', '--snapshot-every', every], tune: (i, s) => s.replace("'2GiB'", `'${retain}'`).replace('keep = false', `keep = ${i == 5}`),
    onExit: p => { bad('exit', p.i, logOf(c, p).at(-1)); setTimeout(() => c.start(p), 3000); } });
  for (const n of c.nodes) { fs.mkdirSync(n.home + '/data', { recursive: true }); execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=64m,mode=700', 'x', n.home + '/data']); }
  process.prependListener('exit', () => c.nodes.forEach(n => execFileSync('umount', ['-l', n.home + '/data'])));
  await c.up();
  const ws = Array.from({ length: 40 }, (_, i) => wallet(i)), shop = wallet(50), sent = [], firm = new Map(); let going = true, reading = true;
  const post = async ps => { for (let i = 0; i < 400; i++, await sleep(100)) { const r = await call(pick(c.nodes).api + '/v1/payments', { body: bytes(ps), headers: BULK, ms: 1500 }); if (r.code == 200) return; } };
  const recent = [], load = (async () => { while (going) { const ps = ws.map((w, i) => sign(c.chain, w, i < 2 ? shop : ws[i - 1], 1)); await post(ps); sent.push(ps[0], ps[1]); recent.push(ps); await sleep(200); } })();
  const resend = (async () => { for (let at = 0; reading; await sleep(2000)) { const ns = await Promise.all(ws.map(async w => (await call(`${pick(c.nodes).api}/v1/accounts/${w.address}`, { ms: 700 })).json.final?.nonce ?? 1e9)); at = Math.min(...ns); if (recent.length - at > 15) await post(recent.slice(at, at + 60).flat()); } })();
  const note = (n, r) => { const was = firm.get(r.id), is = [r.status, r.fork, r.height, r.batch, r.index].join(); if (r.status == 'dropped') bad('dropped', n.i, JSON.stringify(r)); if (r.status == 'final' && !was) firm.set(r.id, { is, height: r.height }); else if (was && r.status == 'final' && was.is != is) bad('two finals', n.i, was.is, is); };
  const lookups = c.nodes.map(async n => { let top = 0; for (; reading; await sleep(40)) { const i = sent.length - 1 - rnd(pick([40, 300, sent.length])), p = sent[i]; if (!p) continue;
    const was = firm.get(p.id), byNonce = rnd(3) == 0, r = await call(byNonce ? `${n.api}/v1/accounts/${p.body.from}/nonces/${p.body.nonce}` : `${n.api}/v1/payments/${p.id}`, { ms: 1500 }), got = r.json.receipt ?? r.json; count('lookup ' + r.code);
    if (r.code == 200) { note(n, got); if (got.id != p.id) bad('other payment', n.i); if (was && was.height <= r.cov.final && got.status != 'final') bad('final changed', n.i, JSON.stringify([got, was, r.cov])); if (r.cov.final < top) bad('final fell', n.i, top, r.cov.final); top = r.cov.final; }
    if ([404, 410].includes(r.code) && was && was.height >= r.cov.first && was.height <= r.cov.final) bad('denied ' + r.code + byNonce, n.i, JSON.stringify([was, r.cov, r.json])); } });
  const pages = c.nodes.map(async n => { for (let cursor, next = {}; reading; await sleep(100)) {
    const r = await call(`${n.api}/v1/accounts/${shop.address}/payments?version=2&status=final&limit=${pick([3, 50, 200])}${cursor ? '&cursor=' + cursor : ''}`, { ms: 1500 }); count('page ' + r.code);
    if (r.code == 200) { cursor = r.json.next; for (const { payment: p, receipt } of r.json.payments) { note(n, receipt); if (next[p.from] !== undefined && next[p.from] != p.nonce) bad('page skips', n.i, next[p.from], p.nonce, JSON.stringify([receipt, r.cov])); next[p.from] = p.nonce + 1; } }
    if (r.code == 410 && n.i == 5) count('archive 410');
    if (r.code == 410 || (r.code == 200 && !r.json.more && rnd(40) == 0)) cursor = undefined, next = {}; } });
  const rot = n => { try { const dir = n.home + '/data/books/', names = fs.readdirSync(dir).filter(f => /^batches-.*log$/.test(f)).sort(), name = rnd(2) ? names.at(-1) : pick(names), size = fs.statSync(dir + name).size; if (size < 5000) return;
    const at = rnd(2) ? 28 + rnd(size - 28) : Math.max(28, size - 1 - rnd(60000)), fd = fs.openSync(dir + name, 'r+'), b = Buffer.alloc(Math.min(pick([1, 1, 4096, 20000]), size - at)); if (b.length == 1) { fs.readSync(fd, b, 0, 1, at); b[0] ^= 4; } fs.writeSync(fd, b, 0, b.length, at); fs.closeSync(fd); count('rot'); say('rot', n.i, name, at, b.length, 'of', size); } catch {} };
  const victim = () => pick(c.nodes.filter(n => all || n.i != 3));
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(500 + rnd(2500))) {
    const n = victim(), what = pick(['rot', 'restart', 'restart', 'restart', 'index', 'cut', 'pause', 'reset']); count(what); say(what, n.i);
    if (what == 'rot') rot(n);
    if (what == 'restart' || what == 'index') { await c.stop(n, pick(['SIGKILL', 'SIGTERM'])); for (let i = rnd(3); i > 0; i--) rot(n); if (what == 'index') fs.rmSync(n.home + '/data/index', { recursive: true, force: true }); await sleep(pick([0, 0, 5000])); c.start(n); }
    if (what == 'cut') { const heal = c.cut([n], c.nodes.filter(m => m != n)); rot(n); await sleep(pick([3000, 17000])); heal(); }
    if (what == 'pause') { c.pause(n); rot(n); await sleep(3000); c.resume(n); }
    if (what == 'reset') { await c.faults({ hold_proofs: true }); await sleep(2000); const { fork } = await c.status(c.anchor); await c.register([[c.nodes[0], 100 + rnd(5)]]); rot(n); rot(victim());
      await until('a reset', 20, async () => (await c.status(c.anchor)).fork > fork).catch(() => count('no reset')); if (rnd(2)) { await c.stop(n); c.start(n); } await c.faults({}); }
  }
  going = false; await load;
  for (const n of c.nodes) await until('the last', 45, async () => (await call(`${n.api}/v1/accounts/${shop.address}`)).json.final?.balance == `${BigInt(sent.length) + BigInt((await call(`${n.api}/v1/accounts/${wallet(51).address}`)).json.final?.balance ?? 0)}`).catch(async () => bad('stuck', n.i, JSON.stringify(await c.status(n)), logOf(c, n).slice(-4).join('\n')));
  await sleep(5000); reading = false; await Promise.all([resend, ...lookups, ...pages]);
  for (const n of c.nodes) say(n.i, JSON.stringify((await call(n.api + '/v1/status')).cov), 'afresh', logOf(c, n).filter(l => /afresh/.test(l)).length);
  if ((await call(c.nodes[5].api + '/v1/status')).cov?.first != 1) bad('archive gap');
  say(sent.length * 20, 'payments', JSON.stringify(counts));
  if (wrong.size && process.env.LOGS) execFileSync('sh', ['-c', `mkdir -p $LOGS; cp ${c.dir}/*.log $LOGS`]);
  return wrong.size && JSON.stringify([...wrong]);
});
