// A cluster of real processes in a private network namespace, and an outside wallet. Written from docs/ alone.
import crypto from 'node:crypto';
import fs from 'node:fs';
import http from 'node:http';
import os from 'node:os';
import path from 'node:path';
import { execFile, execFileSync, spawn, spawnSync } from 'node:child_process';

export const sleep = ms => new Promise(r => setTimeout(r, ms));
export const ZERO = '0'.repeat(64);
export const sha = b => crypto.createHash('sha256').update(b).digest();
export function H(tag, values = [], numbers = []) {
  const n = Buffer.alloc(8 * numbers.length);
  numbers.forEach((x, i) => n.writeBigUInt64BE(BigInt(x), 8 * i));
  return sha(Buffer.concat([Buffer.from(tag), Buffer.from(values.map(v => v ?? ZERO).join(''), 'hex'), n])).toString('hex');
}
export function keyOf(seed) {
  const key = crypto.createPrivateKey({ key: Buffer.concat([Buffer.from('302e020100300506032b657004220420', 'hex'), seed]), format: 'der', type: 'pkcs8' });
  return { key, nonce: 0, address: crypto.createPublicKey(key).export({ format: 'der', type: 'spki' }).subarray(-32).toString('hex') };
}
export const wallet = i => keyOf(sha(`kestrel/devnet/${i}`));
export const idOf = (chain, p) => H('kestrel/payment/v1', [chain, p.from, p.to], [p.amount, p.nonce, p.expires, p.reference ?? 0]);
export function sign(chain, from, to, amount, { nonce = from.nonce++, life = 1800, expires = Math.floor(Date.now() / 1000) + life, reference = 0 } = {}) {
  const body = { from: from.address, to: to.address, amount: `${amount}`, nonce, expires, reference: `${reference}` };
  const id = idOf(chain, body);
  body.signature = crypto.sign(null, Buffer.from(id, 'hex'), from.key).toString('hex');
  return { id, body };
}
export const agent = new http.Agent({ keepAlive: true, maxSockets: 400 });
export function call(url, { body, method = body ? 'POST' : 'GET', headers = {}, ms = 5000, raw } = {}) {
  return new Promise(done => {
    const t0 = Date.now(), fail = () => { clearTimeout(timer); done({ code: 0, json: {}, t0, t1: Date.now() }); };
    const req = http.request(url, { method, agent, headers: { 'content-type': 'application/json', ...headers } }, res => {
      const parts = [];
      res.on('data', d => parts.push(d)).on('error', fail).on('end', () => {
        clearTimeout(timer);
        let json = {};
        try { json = raw ? Buffer.concat(parts) : JSON.parse(Buffer.concat(parts)); } catch {}
        const m = /fork=(\d+) first=(\d+) final=(\d+) height=(\d+) cut_off=(\w+)/.exec(res.headers['kestrel-covers'] ?? '');
        done({ code: res.statusCode, json, t0, t1: Date.now(), retry: res.headers['retry-after'], cov: m ? { fork: +m[1], first: +m[2], final: +m[3], height: +m[4], cut: m[5] === 'true' } : undefined });
      });
    }).on('error', fail);
    const timer = setTimeout(() => { req.destroy(); fail(); }, ms);
    req.end(body === undefined || Buffer.isBuffer(body) ? body : JSON.stringify(body));
  });
}
// stream reads server-sent events. on gets {open}, {comment} or {id, event, data}.
export function stream(url, lastID, on) {
  let req;
  const ended = new Promise(done => {
    req = http.get(url, { agent: false, headers: lastID ? { 'last-event-id': lastID } : {} }, res => {
      res.setTimeout(12000, () => req.destroy()); on({ open: res.statusCode });
      let text = '';
      res.on('data', d => {
        if (res.statusCode !== 200) return;
        text += d;
        for (let i; (i = text.indexOf('\n\n')) >= 0; text = text.slice(i + 2)) {
          const m = /^id: (.*)\nevent: (.*)\ndata: (.*)$/.exec(text.slice(0, i));
          if (!req.destroyed) on(m ? { id: m[1], event: m[2], data: JSON.parse(m[3]) } : { comment: text.slice(0, i) });
        }
      }).on('error', done).on('close', done);
    }).on('error', done).on('close', done);
  });
  return { ended, close: () => req.destroy() };
}
export async function until(what, seconds, probe) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(100)) { const v = await probe(); if (v) return v; }
  throw new Error(`not within ${seconds} s: ${what}`);
}
// isolate runs this script again in network and mount namespaces of its own, with a /dev/shm of its own.
export function isolate() {
  if (process.env.IN_OWN_NET) { execFileSync('mount', ['-t', 'tmpfs', 'none', '/dev/shm']); return execFileSync('ip', ['link', 'set', 'lo', 'up']); }
  const flags = process.getuid() === 0 ? '-nm' : '-rnm';
  const env = Object.fromEntries(Object.entries(process.env).filter(([name]) => !/^KESTREL_/.test(name)));
  process.exit(spawnSync('unshare', [flags, process.execPath, ...process.execArgv, ...process.argv.slice(1)], { stdio: 'inherit', env: { ...env, IN_OWN_NET: '1' } }).status ?? 2);
}
// cluster makes a chain. Every process is a "machine" with an address and a /dev/shm of its own.
export function cluster({ nodes: count, standby = 0, members: size = 3, epoch = '4s', wallets = 60, flags = [], dir, tune = () => {}, onExit = () => {} }) {
  const keep = !!dir || process.env.KEEP, binary = process.env.KESTREL, commands = new Set();
  dir ??= fs.mkdtempSync(path.join(os.tmpdir(), 'kestrel-'));
  fs.mkdirSync(dir + '/net', { recursive: true });
  if (process.env.IN_MEMORY) execFileSync('mount', ['-t', 'tmpfs', 'none', dir + '/net']); // keeps other users of the disk out of the timings
  const hosts = (net, n) => Array.from({ length: n }, (_, i) => `127.0.${net}.${i + 1}`);
  execFileSync(binary, ['testnet', '--dir', dir + '/net', '--hosts', hosts(1, count).join(), '--anchor-host', hosts(2, size).join(), '--standby', standby, '--epoch', epoch, '--wallets', wallets, ...flags].map(String), { stdio: 'pipe' });
  const net = JSON.parse(fs.readFileSync(dir + '/net/testnet.json')), { nodes } = net, members = net.anchors ?? [net.anchor], everyone = [...members, ...nodes];
  const edit = (p, f) => fs.writeFileSync(p.home + '/config.toml', f(fs.readFileSync(p.home + '/config.toml', 'utf8')));
  everyone.forEach((p, i) => Object.assign(p, { gid: 2000 + i, inc: 0, ip: new URL(p.api).hostname }));
  members.forEach((m, i) => Object.assign(m, { i: 'a' + (i + 1), member: true }));
  nodes.forEach((n, i) => {
    Object.assign(n, { i, signer: keyOf(Buffer.from(/seed = '(\w+)'/.exec(fs.readFileSync(n.home + '/key.toml', 'utf8'))[1], 'hex')) });
    edit(n, s => tune(i, s) ?? s);
  });
  // Each process has a group ID of its own, by which its calls get its machine's address, so that cuts can tell them apart.
  const nft = input => execFileSync('nft', ['-f', '-'], { input }), cuts = new Map(), root = process.getuid() === 0 && !/^\s*0\s+\d+\s+1\s*$/.test(fs.readFileSync('/proc/self/uid_map', 'utf8'));
  if (root) nft(`table ip n { chain c { type nat hook postrouting priority 100;\n${everyone.map(p => `meta skgid ${p.gid} ip saddr != ${p.ip} snat to ${p.ip}`).join('\n')}\n}\n}\n`);
  const apply = () => nft(`table ip t\ndelete table ip t\ntable ip t { chain c { type filter hook input priority 0;\n${[...cuts.values()].flat().join('\n')}\n}\n}\n`);
  const auth = { authorization: `Bearer ${net.anchor.token}` }, shm = p => `/dev/shm/${p.i}`;
  // anchor stands for the whole group. Its api is that of a member in reach.
  const anchor = { i: 'a', token: net.anchor.token, get api() { const up = members.filter(m => m.child && !m.paused && !m.apart); return (up[Math.floor(Math.random() * up.length)] ?? members[0]).api; } };
  const c = {
    dir, binary, anchor, members, nodes, edit, auth, operator: ['--anchor', members.map(m => m.api).join(), '--token', anchor.token],
    start(p) {
      if (p.child) return;
      const log = fs.openSync(`${dir}/${p.i}.log`, 'a'), line = [p.binary ?? binary, p.member ? 'anchor' : 'node', '--home', p.home];
      if (p.slow) line.unshift('strace', '-D', '-f', '-qq', '--seccomp-bpf', '-o', '/dev/null', '-e', 'trace=fsync,fdatasync', '-e', `inject=fsync,fdatasync:delay_enter=${p.slow * 1000}`);
      fs.mkdirSync(shm(p), { recursive: true });
      const child = p.child = spawn('unshare', ['-m', 'sh', '-c', 'mount --bind "$0" /dev/shm && exec "$@"', shm(p), ...line], { gid: root ? p.gid : undefined, stdio: ['ignore', log, log], env: { GOMAXPROCS: '2', ...process.env } });
      fs.closeSync(log); p.inc++; p.asked = p.paused = false;
      p.gone = new Promise(r => child.on('exit', (code, signal) => { p.child = null; if (!p.asked) onExit(p, code ?? signal); r(); }));
    },
    async stop(p, signal = 'SIGKILL') { if (!p.child) return; p.asked = true; p.child.kill(signal); p.child.kill('SIGCONT'); await p.gone; },
    // forget deletes what a reboot does: the witness.
    forget(p) { if (!p.child) fs.rmSync(shm(p), { recursive: true, force: true }); },
    pause(p) { p.paused = true; p.child?.kill('SIGSTOP'); },
    resume(p) { p.paused = false; p.child?.kill('SIGCONT'); },
    // cut drops packets from one group to another, and back unless oneWay. It returns the way to heal it.
    cut(a, b, oneWay) {
      if (!a.length || !b.length) return () => {};
      const set = g => `{ ${g.map(n => n.ip).join(', ')} }`, rules = (x, y) => [`ip saddr ${set(x)} ip daddr ${set(y)} drop`, `ct direction reply ip saddr ${set(x)} ct reply ip daddr ${set(y)} drop`], name = {};
      cuts.set(name, [...rules(a, b), ...oneWay ? [] : rules(b, a)]); apply();
      return () => { cuts.delete(name); apply(); };
    },
    cutAnchor: g => c.cut(g, members),
    faults: body => call(anchor.api + '/v1/faults', { method: 'PUT', body, headers: auth }),
    status: async p => (await call(p.api + '/v1/status', { ms: 1500 })).json,
    cli: (...args) => new Promise(done => { const x = execFile(binary, args.map(String), { cwd: dir, maxBuffer: 1 << 26 }, (_, out, err) => { commands.delete(x); done({ code: x.exitCode, text: out + err }); }); commands.add(x); }),
    // enact proposes a change of rules with no notice, and approves it for every validator.
    async enact(...settings) {
      const r = await c.cli('rules', 'propose', ...settings, '--notice', '0s', '--drastic', ...c.operator), id = (await call(anchor.api + '/v1/rules')).json.proposal?.id;
      return id ? c.cli('rules', 'approve', id, '--devnet', dir + '/net', '--short-notice', '--drastic') : r;
    },
    async register(changes) {
      const body = [];
      for (const [n, stake] of changes) {
        const { code, json } = await call(`${anchor.api}/v1/keys/${n.key}`);
        if (code !== 200) return { code };
        const nonce = json.next_nonce, hash = H('kestrel/registration/v1', [c.chain, n.key, sha(n.address).toString('hex')], [stake, nonce]);
        body.push({ key: n.key, stake, address: n.address, nonce, signature: crypto.sign(null, Buffer.from(hash, 'hex'), n.signer.key).toString('hex') });
      }
      const r = await call(anchor.api + '/v1/registrations', { body, headers: auth });
      if (r.code === 200) changes.forEach(([n, stake], i) => { if (!r.json[i].error) n.stake = stake; });
      return r;
    },
    async up(which = nodes) {
      [...members, ...which].forEach(c.start);
      for (const n of which) c.chain = (await until(`node ${n.i} ready`, 60, async () => { const s = await c.status(n); return s.ready && s.final_height > 0 && s; })).chain_id;
    },
  };
  process.on('exit', () => { for (const x of [...everyone.map(p => p.child), ...commands]) x?.kill('SIGKILL'); if (!keep) fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9 }); });
  for (const s of ['SIGINT', 'SIGTERM']) process.on(s, () => process.exit(2));
  return c;
}

// ---- Orders and the escrow, as docs/ledger-bytes.md lays them out
const text = s => sha(s).toString('hex'), bits = (hash, from, bytes) => BigInt('0x' + hash.slice(2 * from, 2 * (from + bytes)));
export function order(payer, series, id, placed) {
  const s = H('kestrel/series/v1', [payer.address, text(series)], [placed]), o = H('kestrel/order/v1', [s, text(id)]);
  return { payer, placed, series: Number(series ? bits(s, 0, 4) % 2n ** 20n + 2n ** 20n : bits(o, 0, 4) % 2n ** 20n), number: Number(bits(o, 8, 8) % 2n ** 49n) || 1, voids: bits(o, 16, 8), stops: bits(s, 16, 8) };
}
// terms gives sign's options for an order. Kind 0 pays, 1 voids and 2 stops.
export const terms = (o, kind, since, reference) => ({ nonce: 2 ** 51 + 2 ** 49 * kind + (kind === 2 ? 0 : o.number), expires: o.series * 2 ** 32 + since + 1200, reference: [reference ?? 0, o.voids, o.stops][kind] });
export const kindOf = p => p.nonce < 2 ** 50 ? 'nonce' : p.nonce < 2 ** 51 ? ['change', 'deposit', 'claim', 'opening'][Math.floor((p.nonce - 2 ** 50) / 2 ** 48)] : ['order', 'void', 'stop'][Math.floor((p.nonce - 2 ** 51) / 2 ** 49)];
const keyless = (mark, name) => { const head = mark.repeat(4) + name.slice(0, 48); return head + sha(Buffer.from(head, 'hex')).toString('hex').slice(0, 8); };
export const exitOf = address => keyless('ee', H('kestrel/exit/v1', [address]));
export const depositEntry = d => ({ from: keyless('dd', H('kestrel/deposit/v1', [text(d.id)])), to: d.to, amount: d.amount, nonce: 2 ** 50 + 2 ** 48, expires: 2 ** 32 - 1, reference: d.reference ?? '0' });
// shown lists the payer's records in a table's proof.
export function shown({ account, table }, payer) {
  const index = BigInt(account.leaf * 16 + account.addresses.indexOf(payer)), found = [];
  for (const span of table?.spans ?? []) for (const leaf of span.leaves) for (const hex of leaf.records) {
    const x = BigInt('0x' + hex), part = (low, n) => Number(x >> BigInt(low) & (1n << BigInt(n)) - 1n);
    if (x >> 96n === index) { const second = span.start + part(13, 13); found.push({ series: part(75, 21), number: part(26, 49), second, since: second - part(2, 11), outcome: ['paid', 'failed', 'voided', 'stopped'][part(0, 2)] }); }
  }
  return found;
}
export const pair = (a, b) => sha(Buffer.from('01' + a + (b ?? ZERO), 'hex')).toString('hex');
// annexOf folds a table's proof to the last step of its account's path.
export function annexOf(t) {
  let { hash, records, last } = t.before;
  for (const s of t.spans ?? []) {
    let level = new Map(s.leaves.map(l => [l.index, sha(Buffer.concat([Buffer.from('kestrel/records/v1'), Buffer.from(l.records.join(''), 'hex')])).toString('hex')])), next = 0;
    for (let width = Math.ceil(s.count / 16); width > 1; width = Math.ceil(width / 2)) {
      const up = new Map();
      for (const i of level.keys()) if (!up.has(i >> 1)) up.set(i >> 1, pair(level.get(i & ~1) ?? s.siblings[next++], level.get(i | 1) ?? s.siblings[next++]));
      level = up;
    }
    hash = H('kestrel/span/v1', [hash, level.get(0)], [records, last, s.count, s.start, s.last]); records += s.count; last = s.last;
  }
  return H('kestrel/annex/v1', [H('kestrel/orders/v1', [hash], [records, last, t.floor, t.kept_spans]), t.rules, t.deposits]);
}

// ---- For the repro scripts
export const control = process.argv.includes('--control'), say = (...words) => console.log(process.uptime().toFixed(1).padStart(6), ...words);
export const BULK = { 'content-type': 'application/vnd.kestrel.payments' };
export const bytes = ps => Buffer.concat(ps.map(({ body: b }) => { const n = Buffer.alloc(32); [b.amount, b.nonce, b.expires, b.reference].forEach((x, i) => n.writeBigUInt64BE(BigInt(x), 8 * i)); return Buffer.concat([Buffer.from(b.from + b.to, 'hex'), n, Buffer.from(b.signature, 'hex')]); }));
// repro runs a check, which returns what went wrong, or nothing.
export async function repro(check) {
  isolate();
  const [code, verdict] = await check().then(wrong => wrong ? [10, `BUG: ${wrong}`] : [0, 'OK: the system did right'], e => [2, `HARNESS FAILED: ${e.message}`]);
  console.log(verdict); process.exit(code);
}
