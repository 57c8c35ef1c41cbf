// Drives a test chain of separate processes through the command line and the HTTP API.
// Member N of the anchor is on the "machine" 127.0.1.N, which has a /dev/shm of its own. The nodes are on 127.0.0.1.
import crypto from 'node:crypto';
import fs from 'node:fs';
import http from 'node:http';
import { execFile, spawn } from 'node:child_process';
export { fs };
export let K = process.env.KESTREL;
export const use = program => { K = program; };
export const WORK = process.env.WORK, control = process.argv.includes('--control');
export const sleep = seconds => new Promise(done => setTimeout(done, seconds * 1000));
const began = performance.now(), children = new Set();
export const now = () => (performance.now() - began) / 1000;
export const say = (...a) => console.log(now().toFixed(1).padStart(6), ...a);
process.on('exit', () => { for (const c of children) try { process.kill(c.pid, 'SIGKILL'); } catch {} });
for (const s of ['SIGINT', 'SIGTERM']) process.on(s, () => process.exit(2));
const oneLine = text => String(text).replace(/\s+/g, ' ').trim();
async function end(code, text) {
  await Promise.all([...children].map(c => (c.kill('SIGKILL'), c.done)));
  console.log(oneLine(text));
  process.exit(code);
}
// main runs a script, which returns bug(...) or right(...).
export const bug = text => [10, 'BUG: ' + text], right = text => [0, 'OK: ' + text];
export const main = f => f().then(([code, text]) => end(code, text), e => end(2, `HARNESS: ${e.stack}`));
export async function within(seconds, probe) {
  for (const stop = now() + seconds; now() < stop; await sleep(0.1)) { const v = await probe(); if (v) return v; }
}
export async function until(what, seconds, probe) { return await within(seconds, probe) ?? Promise.reject(new Error(`not within ${seconds} s: ${what}`)); }
function own(c) {
  children.add(c);
  c.done = new Promise(done => c.on('exit', () => { children.delete(c); c.ended = true; done(); }));
  return c;
}
export const exec = (bin, ...args) => new Promise(done => {
  const c = own(execFile(bin, args.map(String), { maxBuffer: 1 << 28, timeout: 120000 }, (_, out, err) => done({ code: c.exitCode, out, err, text: (out + err).trim() })));
});
export const cli = (...args) => exec(K, ...args);
export async function must(run) { const r = await run; if (r.code !== 0) throw new Error(r.text); return r.out.trim(); }
export const copy = (from, to) => must(exec('cp', '-a', from, to));
export const wipe = path => fs.rmSync(path, { recursive: true, force: true });
export const all = (list, f) => Promise.all(list.map(f));
// call uses a new connection each time, so that no cut outlives its end here. The code is 0 if no answer came.
export const call = (url, { body, method = body ? 'POST' : 'GET', token, timeout = 3 } = {}) => new Promise(done => {
  const headers = { 'content-type': 'application/json', ...(token && { authorization: 'Bearer ' + token }) }, fail = () => done({ code: 0, json: {}, text: 'no answer' });
  http.request(url, { method, headers, agent: false, signal: AbortSignal.timeout(timeout * 1000) }, r => {
    const parts = [];
    r.on('data', p => parts.push(p)).on('error', fail).on('end', () => {
      const text = Buffer.concat(parts).toString().trim(); let json = {};
      try { json = JSON.parse(text); } catch {}
      done({ code: r.statusCode, json, text, headers: r.headers });
    });
  }).on('error', fail).end(body && JSON.stringify(body));
});
export class Proc {
  constructor(kind, home, api, more) { Object.assign(this, { kind, home, api, log: `${WORK}/${home.split('/').pop()}.log`, ip: new URL(api).hostname, machine: new URL(api).hostname }, more); }
  get memory() { return `${WORK}/mem/${this.machine}`; }
  start(...flags) {
    fs.mkdirSync(this.memory, { recursive: true });
    const fd = fs.openSync(this.log, 'a');
    this.child = own(spawn('unshare', ['-m', 'sh', '-c', 'mount --bind "$0" /dev/shm && exec "$@"', this.memory, K, this.kind, '--home', this.home, ...flags], { stdio: ['ignore', fd, fd] }));
    fs.closeSync(fd);
    return this;
  }
  get up() { return !!this.child && !this.child.ended; }
  async stop(signal = 'SIGTERM') { if (this.up) { this.child.kill(signal); await this.child.done; } }
  kill() { return this.stop('SIGKILL'); }
  async powerOff() { await this.kill(); wipe(this.memory); }
  async get(route) { return (await call(this.api + route)).json; }
  async ready() { return (await call(this.api + '/readyz', { timeout: 1 })).code === 200; }
  async role() { return (await call(this.api + '/healthz', { timeout: 1 })).headers?.['kestrel-role']; }
  async warnings() { return (await this.get('/v1/overview')).warnings ?? []; }
  tail(n = 5) { return fs.readFileSync(this.log, 'utf8').trim().split('\n').slice(-n).join('\n'); }
  edit(f) { const p = this.home + '/config.toml'; fs.writeFileSync(p, f(fs.readFileSync(p, 'utf8'))); }
  set(key, value) { this.edit(t => t.replace(new RegExp(`^${key} = .*$`, 'm'), `${key} = ${value}`)); }
}
export const urls = members => members.map(m => m.api).join(',');
export async function testnet({ members: size = 3, nodes: count = 4, flags = [], host = i => `127.0.1.${i}` } = {}) {
  const dir = WORK + '/net', numbers = Array.from({ length: size }, (_, i) => i + 1);
  await must(cli('testnet', '--dir', dir, '--hosts', '127.0.0.1', '--per-host', count, '--anchor-host', numbers.map(host).join(','), '--wallets', 10, ...flags));
  const made = JSON.parse(fs.readFileSync(dir + '/testnet.json')), token = made.anchor.token;
  const member = (i, name = `anchor-${i}`) => new Proc('anchor', i == 1 ? dir + '/anchor' : `${dir}/anchor-${i}`, `http://127.0.1.${i}:7100`, { name });
  const net = {
    dir, token, members: numbers.map(i => member(i)), nodes: made.nodes.map(n => new Proc('node', n.home, n.api, { key: n.key })),
    running: () => net.members.filter(m => m.up),
    async start() {
      for (const p of [...net.members, ...net.nodes]) p.start();
      await net.whole();
      await until('a final block everywhere', 60, async () => (await all(net.nodes, n => n.get('/v1/status'))).every(s => s.ready && s.final_height > 0));
      net.chain = (await net.nodes[0].get('/v1/status')).chain_id;
      say('the chain runs');
    },
    whole: (some = net.running()) => until('every member is ready, and the group signs', 60, async () =>
      (await all(some, async m => (K !== process.env.KESTREL || await m.ready()) && !(await m.get('/v1/status')).waiting)).every(Boolean)),
    leader: (some = net.running()) => until('a leader', 30, async () => some[(await all(some, m => m.role())).indexOf('leader')]),
    // byRole returns the running members, the leader first.
    async byRole() { const leader = await net.leader(); return [leader, ...net.running().filter(m => m !== leader)]; },
    // finalizes returns the seconds until a block that is not yet committed is final, or undefined.
    async finalizes(seconds, node = net.nodes[0]) {
      const from = now(), { height } = await until('a height', 10, async () => { const s = await node.get('/v1/status'); return s.height !== undefined && s; });
      return await within(seconds, async () => (await node.get('/v1/status')).final_height > height) && (now() - from).toFixed(1);
    },
    // init makes the home of a member on machine i.
    async init(i, from, name) {
      const m = member(i, name);
      await must(cli('group', 'init', `${m.name}=${m.api}`, '--from', from, '--home', m.home, '--listen', `${m.ip}:7100`));
      net.members = [...net.members.filter(old => old.home !== m.home), m];
      return m;
    },
    group: (...args) => cli('group', ...args, '--anchor', urls(net.running()), ...(args[0] == 'status' ? [] : ['--token', net.token, '--timeout', '60s'])),
    listAnchors(list) { for (const n of net.nodes) n.set('url', `'${list}'`); },
    async faults(body) {
      const r = await call(net.running()[0].api + '/v1/faults', { method: 'PUT', body, token: net.token });
      if (r.code !== 200) throw new Error('faults: ' + r.text);
    },
    lag: (nodes, time) => net.faults({ lag: Object.fromEntries(nodes.map(n => [n.key, time])) }),
  };
  return net;
}
export const sha256 = b => crypto.createHash('sha256').update(b).digest();
export const challenge = () => crypto.randomBytes(32).toString('hex');
export function newKey() {
  const { privateKey: key, publicKey } = crypto.generateKeyPairSync('ed25519');
  return { key, nonce: 0, address: publicKey.export({ format: 'der', type: 'spki' }).subarray(-32).toString('hex') };
}
// cut drops every packet to and from a machine, in silence, until heal.
export const cut = ({ ip }) => must(exec('nft', `add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip saddr ${ip} drop; add rule ip cut in ip daddr ${ip} drop`));
export const heal = () => must(exec('nft', 'add table ip cut; delete table ip cut'));
