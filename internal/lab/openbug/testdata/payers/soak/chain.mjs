// A chain of real processes that starts at the last release, and the gateways through which wallets reach it.
import crypto from 'node:crypto';
import fs from 'node:fs';
import http from 'node:http';
import { execFileSync, spawn } from 'node:child_process';
import { call, H, keyOf, sha, sleep, until, say } from '../../lib/cluster.mjs';
export { call, sleep, until, say };
export const { OLD, KESTREL: NEW, DIR: dir } = process.env, port = +process.env.PORT;
export const chance = p => Math.random() < p, pick = a => a[Math.floor(Math.random() * a.length)], tally = {}, count = what => tally[what] = (tally[what] ?? 0) + 1;
const children = new Set();
process.on('exit', () => children.forEach(c => c.kill('SIGKILL')));
for (const s of ['SIGINT', 'SIGTERM']) process.on(s, () => process.exit(2));

export function run(command, args, { input = '', killAfter } = {}) {
  return new Promise(done => {
    const child = spawn(command, args.map(String), { cwd: dir, env: { ...process.env, GOMAXPROCS: '2' } }), r = { out: '', err: '' };
    const timer = killAfter && setTimeout(() => child.kill('SIGKILL'), killAfter);
    children.add(child); child.stdin.on('error', () => {}).end(input);
    child.stdout.on('data', d => r.out += d); child.stderr.on('data', d => r.err += d);
    child.on('close', (code, killed) => { clearTimeout(timer); children.delete(child); done({ ...r, code, killed }); });
  });
}

fs.mkdirSync(dir, { recursive: true });
execFileSync(OLD, ['testnet', '--dir', dir + '/net', '--hosts', '127.0.0.1', '--per-host', 5, '--standby', 3, '--anchor-port', port, '--api-port', port + 1, '--peer-port', port + 11,
  '--epoch', '2s', '--block-interval', '200ms', '--wallets', 60, '--order-table', process.env.TABLE ?? 4096, '--snapshot-every', 32].map(String), { stdio: 'ignore' });
export const { anchor, nodes } = JSON.parse(fs.readFileSync(dir + '/net/testnet.json')), archive = nodes[4], genesis = nodes[0].home + '/genesis.toml';
const auth = { authorization: `Bearer ${anchor.token}` }, status = async p => (await call(p.api + '/v1/status')).json;
let seated = nodes.slice(0, 2), spare = nodes.slice(2, 4), chainID;
nodes.forEach((n, i) => {
  const config = n.home + '/config.toml', text = fs.readFileSync(config, 'utf8');
  fs.writeFileSync(config, n === archive ? text.replace('keep = false', 'keep = true') : text.replace("'2GiB'", "'0'"));
  Object.assign(n, { i, signer: keyOf(Buffer.from(/seed = '(\w+)'/.exec(fs.readFileSync(n.home + '/key.toml', 'utf8'))[1], 'hex')) });
});
function start(p) {
  const log = fs.openSync(p.home + '.log', 'a'), child = p.child = spawn(p.binary ?? OLD, [p === anchor ? 'anchor' : 'node', '--home', p.home], { stdio: ['ignore', log, log], env: { ...process.env, GOMAXPROCS: '2' } });
  children.add(child); p.gone = new Promise(r => child.on('exit', code => { children.delete(child); p.child = null; if (code) say('EXITED', p.home, code); r(); }));
}
const stop = (p, signal = 'SIGKILL') => { p.child?.kill(signal); return p.gone; }, ready = p => until(p.home + ' is ready', 120, async () => (await call(p.api + '/readyz')).code === 200);
export async function up() { [anchor, ...nodes].forEach(start); await Promise.all(nodes.map(ready)); chainID = (await status(archive)).chain_id; }
export async function roll() {
  for (const p of [anchor, ...nodes]) { await stop(p, 'SIGTERM'); p.binary = NEW; start(p); await ready(p); }
  await run(NEW, ['rules', 'propose', 'protocol=8', '--notice', '0s', '--drastic', '--anchor', anchor.api, '--token', anchor.token]);
  const { id } = (await call(anchor.api + '/v1/rules')).json.proposal;
  say((await run(NEW, ['rules', 'approve', id, '--devnet', dir + '/net', '--short-notice', '--drastic'])).out.trim().split('\n').at(-1));
  await until('protocol 8', 90, async () => /version 8 is on/.test((await run(NEW, ['status', '--devnet', dir + '/net'])).out));
}
const holdProofs = on => call(anchor.api + '/v1/faults', { method: 'PUT', body: on ? { hold_proofs: true } : {}, headers: auth });
async function reset(changes) {
  const { fork } = await status(anchor), body = [];
  for (const [n, stake] of changes) {
    const nonce = (await call(`${anchor.api}/v1/keys/${n.key}`)).json.next_nonce, hash = H('kestrel/registration/v1', [chainID, n.key, sha(n.address).toString('hex')], [stake, nonce]);
    body.push({ key: n.key, stake, address: n.address, nonce, signature: crypto.sign(null, Buffer.from(hash, 'hex'), n.signer.key).toString('hex') });
  }
  await call(anchor.api + '/v1/registrations', { body, headers: auth });
  await until('a reset', 60, async () => (await status(anchor)).fork > fork);
  await holdProofs(false);
}
export const faults = {
  async kill() { const p = pick([anchor, ...nodes]); await stop(p); await sleep(1500 * Math.random()); start(p); await ready(p); },
  async carry() { await holdProofs(true); await sleep(1500); await reset([[seated[0], 101 + tally.carry]]); },
  // The validators commit what nobody else sees, and die. Others go on without those blocks, until the first return for a replay.
  async revoke() {
    const others = [...spare, archive];
    await holdProofs(true); await sleep(700); await Promise.all(others.map(n => stop(n))); await sleep(3000); await Promise.all(seated.map(n => stop(n)));
    await reset([...spare.map(n => [n, 100]), ...seated.map(n => [n, 0])]);
    others.forEach(start); await Promise.race([Promise.all(others.map(ready)), sleep(15000)]); await sleep(4000 * Math.random());
    seated.forEach(start); [seated, spare] = [spare, seated]; await Promise.all(nodes.map(ready));
  },
};

// Gateways. All may lose answers. A choked one passes on half of a payroll, and keeps the rest to send at any later time.
export const weather = { faulty: true };
const hoard = [], answers = new Map();
setInterval(() => { const h = pick(hoard); if (h) { count('late sendings'); forward(pick(nodes), h); } }, 400).unref();
const forward = (n, { method, url, headers, body }) => new Promise(done => {
  http.request(n.api + url, { method, headers: { ...headers, 'content-length': body.length, 'accept-encoding': 'identity' } }, res => {
    const parts = []; res.on('data', d => parts.push(d)).on('error', () => done()).on('end', () => done({ code: res.statusCode, headers: res.headers, body: Buffer.concat(parts) }));
  }).on('error', () => done()).end(body);
});
function halve(q) {
  const type = q.headers['content-type'] ?? '', parts = [];
  if (/kestrel.payments/.test(type)) for (let at = 0; at < q.body.length; at += 160) parts.push([q.body.subarray(at, at + 160), q.body[at + 71] % 2]);
  else if (/kestrel.transactions/.test(type)) for (let at = 0, size; at < q.body.length; at += 4 + size) { size = q.body.readUInt32BE(at); parts.push([q.body.subarray(at, at + 4 + size), q.body[at + 4 + 174] % 2]); }
  if (!parts.some(([, odd]) => odd)) return q;
  if (chance(0.15)) hoard.push(q);
  const body = Buffer.concat(parts.filter(([, odd]) => !odd).map(([bytes]) => bytes));
  return body.length && { ...q, body };
}
const edit = (a, f) => { try { const json = JSON.parse(a.body); f(json); return { ...a, body: Buffer.from(JSON.stringify(json)) }; } catch { return a; } };
const lies = {
  stale: (q, a) => pick(answers.get(q.url.replace(/&since=\d+/, '')) ?? [a]),
  anothers: (q, a) => pick(pick([...answers].filter(([url]) => url.split(/[?]/)[0] === q.url.split('?')[0]))?.[1] ?? [a]),
  omits: (q, a) => edit(a, j => { delete j[pick(['decided', 'table', 'stamp', 'anchored'])]; for (const list of ['payments', 'postings']) j[list] &&= j[list].filter(() => chance(0.7)); }),
  swaps: (q, a) => edit(a, j => { j.decided = JSON.parse(lies.anothers(q, a).body).decided; }),
  cancels: (q, a) => edit(a, j => { j.decided.transaction = j.decided.transaction.slice(0, 346) + pick(['000000020203', '0000000103', '0000000102']) + j.decided.transaction.slice(-130); }),
  says: (q, a) => edit(a, j => { if (j.status) j.status = pick(['final', 'dropped', 'committed']); if (j.more) j.more = false; }),
  refuses: (q, a) => ({ ...a, ...pick([[422, 'refused', 'funds'], [409, 'order_closed'], [422, 'refused', 'cutover'], [422, 'refused', 'count'], [410, 'gone'], [404, 'not_found']].map(([code, name, refusal]) => ({ code, body: Buffer.from(JSON.stringify({ error: { code: name, refusal, message: 'no' } })) }))) }),
};
function gateway(at, choose, { lying, choked }) {
  http.createServer(async (req, res) => {
    const parts = []; try { for await (const d of req) parts.push(d); } catch { return; }
    let q = { method: req.method, url: req.url, headers: req.headers, body: Buffer.concat(parts) };
    if (choked && q.method === 'POST') q = halve(q);
    const posts = q && q.method === 'POST' && /transactions|payments/.test(q.url), lies_ = lying && weather.faulty;
    if (posts && lying) hoard.push(q);
    let a = q && !(posts && lies_ && chance(0.4)) && await forward(choose(), q);
    if (a && lying && q.method === 'GET' && a.code === 200 && a.body.length < 1e5) { const key = q.url.replace(/&since=\d+/, ''); answers.set(key, [...answers.get(key) ?? [], a].filter((_, i, all) => !i || i > all.length - 4)); }
    if (a && lies_ && chance(0.6)) { count('lies'); a = pick(Object.values(lies))(q, a); }
    if (!a || weather.faulty && chance(posts ? 0.2 : 0.02)) { count('lost answers'); return res.destroy(); }
    const { 'transfer-encoding': _, ...headers } = a.headers;
    res.writeHead(a.code, { ...headers, 'content-length': a.body.length }).end(a.body);
  }).listen(at, '127.0.0.1').unref();
  return `http://127.0.0.1:${at}`;
}
const live = group => () => group.find(n => n.child) ?? group[0];
const gateways = (at, choked) => [gateway(at, live([nodes[0], nodes[2]]), { lying: true, choked }), gateway(at + 1, live([nodes[3], nodes[1]]), { choked }), gateway(at + 2, () => archive, { choked })];
const [open, choked] = [gateways(port + 20, false), gateways(port + 30, true)];
export const urls = half => [...half ? choked : open].sort(() => Math.random() - 0.5);
