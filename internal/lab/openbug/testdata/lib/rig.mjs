// Drives a test chain of separate, unchanged processes through the command line and the HTTP API.
import crypto from 'node:crypto';
import fs from 'node:fs';
import http from 'node:http';
import os from 'node:os';
import path from 'node:path';
import { fileURLToPath } from 'node:url';
import { spawn } from 'node:child_process';
export { fs };
export const control = process.argv.includes('--control'), REPO = process.env.REPO ?? process.cwd(), WORK = process.env.RIG_WORK;
export const K = path.resolve(process.env.KESTREL ?? `${WORK}/kestrel`), LIB = path.dirname(fileURLToPath(import.meta.url));
export const sleep = ms => new Promise(done => setTimeout(done, ms));
const began = Date.now(), children = new Set();
export const say = (...a) => console.log(((Date.now() - began) / 1000).toFixed(1).padStart(6), ...a);
export function need(holds, message) { if (!holds) throw new Error(message); }
export const brief = text => text.trim().replace(/\s+/g, ' ').slice(0, 260);

// repro runs the script again in a network namespace of its own. check returns what went wrong, or nothing.
// Exit 1: the bug shows. 0: it does not. 2: the harness failed.
export async function repro(check) {
  if (!WORK) {
    const work = fs.mkdtempSync(path.join(os.tmpdir(), 'repro-'));
    const env = Object.fromEntries(Object.entries(process.env).filter(([name]) => !/^KESTREL_(?!TS$)/.test(name)));
    const inner = spawn('unshare', [process.getuid() ? '-rn' : '-n', 'sh', '-c', 'ip link set lo up && exec "$@"', '-', process.execPath, ...process.argv.slice(1)],
      { stdio: 'inherit', env: { ...env, RIG_WORK: work } });
    for (const s of ['SIGINT', 'SIGTERM']) process.on(s, () => inner.kill(s));
    return inner.on('exit', code => {
      if (process.env.KEEP) console.error('kept', work); else fs.rmSync(work, { recursive: true, force: true, maxRetries: 9 });
      process.exit({ 10: 0, 11: 1 }[code] ?? 2);
    });
  }
  process.on('exit', () => { for (const c of children) c.kill('SIGKILL'); });
  for (const s of ['SIGINT', 'SIGTERM']) process.on(s, () => process.exit(2));
  try {
    if (!process.env.KESTREL) await must(exec('go', ['build', '-o', K, './cmd/kestrel'], { cwd: REPO }));
    const wrong = await check();
    console.log(wrong ? `BUG: ${wrong}` : 'OK: the system did right');
    process.exit(wrong ? 11 : 10);
  } catch (error) {
    console.log(`${error.stack}\nHARNESS FAILED: ${brief(error.message)}`);
    process.exit(2);
  }
}

export async function within(seconds, probe) {
  for (const end = Date.now() + seconds * 1000; Date.now() < end; await sleep(100)) { const v = await probe(); if (v) return v; }
}
export async function until(what, seconds, probe) { return await within(seconds, probe) ?? Promise.reject(new Error(`not within ${seconds} s: ${what}`)); }
function launch(bin, args, options) {
  const c = spawn(bin, args.map(String), { cwd: WORK, ...options });
  children.add(c);
  c.on('error', () => {}); // The exit code tells.
  c.done = new Promise(done => c.on('close', code => { children.delete(c); c.ended = true; done(code); }));
  return c;
}
export async function exec(bin, args, options) {
  const c = launch(bin, args, { stdio: ['ignore', 'pipe', 'pipe'], ...options });
  let out = '', err = '';
  c.stdout.on('data', d => out += d); c.stderr.on('data', d => err += d);
  return { code: await c.done, out, err, text: (out + err).trim() };
}
export const cli = (...args) => exec(K, args);
export async function must(run) { const r = await run; need(r.code === 0, r.text); return r.out.trim(); }
export async function call(url, { body, method = body ? 'POST' : 'GET', headers, timeout = 15000 } = {}) {
  try {
    const r = await fetch(url, { method, headers: { 'content-type': 'application/json', ...headers }, body: body && JSON.stringify(body), signal: AbortSignal.timeout(timeout) });
    const text = await r.text(); let json = {};
    try { json = JSON.parse(text); } catch {}
    return { code: r.status, json, text, headers: r.headers };
  } catch { return { code: 0, json: {}, text: '' }; }
}
// goTool builds one of this folder's programs against the checkout's packages, and writes nothing in the checkout.
export async function goTool(name) {
  fs.writeFileSync(`${WORK}/overlay.json`, JSON.stringify({ Replace: { [path.resolve(REPO, `cmd/${name}/main.go`)]: `${LIB}/${name}.go` } }));
  await must(exec('go', ['build', '-buildvcs=false', '-overlay', `${WORK}/overlay.json`, '-o', `${WORK}/${name}`, `./cmd/${name}`], { cwd: REPO }));
  return `${WORK}/${name}`;
}
// wrongClock returns the environment in which one process sees a wall clock that is off by so many seconds. See clock.c.
export async function wrongClock(seconds) {
  const vdso = `${WORK}/clock${seconds}.so`, loader = `${WORK}/loader.so`;
  fs.writeFileSync(`${WORK}/clock.map`, 'LINUX_2.6 { global: __vdso_clock_gettime; local: *; };');
  await must(exec('cc', ['-O2', '-shared', '-fPIC', '-nostdlib', '-fno-stack-protector', `-DOFFSET=${seconds}`, '-Wl,--hash-style=both,--version-script=clock.map', '-o', vdso, `${LIB}/clock.c`]));
  if (!fs.existsSync(loader)) await must(exec('cc', ['-O2', '-shared', '-fPIC', '-o', loader, `${LIB}/clock.c`]));
  return { LD_PRELOAD: loader, WRONG_CLOCK: vdso };
}

class Proc {
  constructor(kind, entry) { Object.assign(this, entry, { kind, log: entry.home + '.log', name: path.basename(entry.home) }); }
  // With syncMS, each sync of the process's disk takes that much longer.
  start(env = {}, syncMS = 0) {
    const slow = ['strace', '-D', '-f', '--seccomp-bpf', '-o', '/dev/null', '-e', 'trace=fsync,fdatasync', '-e', `inject=fsync,fdatasync:delay_exit=${syncMS * 1000}`];
    const fd = fs.openSync(this.log, 'a'), [bin, ...args] = [...syncMS ? slow : [], this.program ?? K, this.kind, '--home', this.home];
    this.child = launch(bin, args, { stdio: ['ignore', fd, fd], env: { ...process.env, ...env } });
    fs.closeSync(fd);
  }
  get up() { return this.child && !this.child.ended; }
  async stop(signal = 'SIGTERM') { if (this.up) { this.child.kill(signal); await this.child.done; } }
  async get(route) { return (await call(this.api + route)).json; }
  ready() { return until(`${this.name} is ready`, 90, async () => (await call(this.api + '/readyz')).code === 200); }
  tail(n = 1) { return fs.readFileSync(this.log, 'utf8').trim().split('\n').slice(-n).join('\n'); }
  set(key, value) { const p = this.home + '/config.toml'; fs.writeFileSync(p, fs.readFileSync(p, 'utf8').replace(new RegExp(`^${key} = .*$`, 'm'), `${key} = ${value}`)); }
  // restartWithClock checks by the Date of an answer that the process does see that clock.
  async restartWithClock(seconds) {
    const env = seconds ? await wrongClock(seconds) : {};
    await this.stop(); this.start(env);
    const date = await until('an answer', 30, async () => (await call(this.api + '/healthz')).headers?.get('date'));
    need(Math.abs(Date.parse(date) - Date.now() - seconds * 1000) < 5000, `${this.name} does not see the clock that it was given: ${date}`);
  }
}

export async function testnet({ validators = 4, standby = 0, members = 1, flags = [] } = {}) {
  const dir = WORK + '/net', hosts = Array.from({ length: members }, (_, i) => `127.0.0.${i + 1}`);
  await must(cli('testnet', '--dir', dir, '--hosts', '127.0.0.1', '--per-host', validators + standby, '--standby', standby, '--anchor-host', hosts.join(), '--wallets', 100, ...flags));
  const file = JSON.parse(fs.readFileSync(dir + '/testnet.json')), { token } = file.anchor;
  const anchors = (file.anchors ?? [file.anchor]).map(a => new Proc('anchor', a)), nodes = file.nodes.map(n => new Proc('node', n)), [anchor] = anchors;
  const operator = ['--anchor', anchors.map(a => a.api).join(), '--token', token], headers = { authorization: `Bearer ${token}` };
  const net = {
    dir, anchor, anchors, nodes, token, operator, headers,
    async start(some = nodes) {
      for (const p of [...anchors, ...some]) p.start();
      await until('a final block everywhere', 90, async () => (await Promise.all(some.map(n => n.get('/v1/status')))).every(s => s.ready && s.final_height > 0));
      net.chain = (await some[0].get('/v1/status')).chain_id;
      return net;
    },
    wallet: (...args) => cli('wallet', ...args, '--devnet', dir),
    // key makes a key file, of a funded test wallet if it is given a number, and returns its address.
    async key(name, funded) {
      await must(cli('wallet', 'new', '--key', name, ...funded === undefined ? [] : ['--test-wallet', funded]));
      return must(cli('wallet', 'address', '--key', name));
    },
    balance: async (address, node = nodes[0]) => BigInt((await node.get(`/v1/accounts/${address.toLowerCase()}`)).final?.balance ?? 0),
    deposit: (to, amount, id, ...more) => cli('deposit', to, amount, '--id', id, ...more, ...operator),
    register: (node, stake, ...more) => must(cli('register', '--home', node.home, '--stake', stake, '--token', token, ...more)),
    async faults(body) { need((await call(anchor.api + '/v1/faults', { method: 'PUT', body, headers })).code < 300, 'PUT /v1/faults failed'); },
    rules: () => until('the rules', 30, async () => { const r = await anchor.get('/v1/rules'); return r.in_force && r; }),
    propose: (settings, notice, ...more) => cli('rules', 'propose', ...settings.split(' '), ...notice ? ['--notice', notice] : [], ...more, ...operator),
    approve: (id, ...more) => cli('rules', 'approve', id, '--devnet', dir, ...more),
    change: async id => (await net.rules()).changes?.find(c => c.id === id),
    // enact proposes and approves a change, and returns it.
    async enact(settings, notice = '0s', ...more) {
      await must(net.propose(settings, notice, ...more));
      const { id } = (await net.rules()).proposal;
      await must(net.approve(id, '--short-notice', ...more));
      const change = await until(`${settings} is enacted`, 30, () => net.change(id));
      say(`enacted ${settings}, with a notice of ${notice || 'the default'}`);
      return change;
    },
    begun: (change, seconds = 40) => until('the change begins', seconds, async () => (await net.change(change.id)).begun),
    async openEscrow(cap = 1000000) {
      await net.enact(`escrow=true max_outflow=${cap}`);
      await until('the escrow opens', 60, async () => (await anchor.get('/v1/escrow')).on);
    },
    // blocks waits until so many more blocks are final than were committed.
    async blocks(count = 2, node = nodes[0]) {
      const { height } = await until('a status', 30, async () => { const s = await node.get('/v1/status'); return s.height && s; });
      await until('more final blocks', 90, async () => (await node.get('/v1/status')).final_height >= height + count);
    },
    // prune sends other payments until every node has pruned all the blocks so far. The nodes must have retain = '0B'.
    async prune() {
      const { height } = await nodes[0].get('/v1/status'), filler = wallet(99);
      const first = async node => Number(/first=(\d+)/.exec((await call(node.api + '/v1/status')).headers?.get('kestrel-covers'))?.[1]);
      await until('pruning', 180, async () => {
        await call(nodes[0].api + '/v1/payments', { body: Array.from({ length: 100 }, () => sign(net.chain, filler, filler, 1).body) });
        return (await Promise.all(nodes.map(first))).every(n => n > height);
      });
      say(`every node has pruned block ${height}`);
    },
    // apart moves some nodes' peer links to an address of their own, before they start, and drops what passes between them
    // and the other nodes. They still reach one another and the anchor. It returns the way to end that.
    async apart(some) {
      for (const node of some) {
        const file = node.home + '/config.toml';
        fs.writeFileSync(file, fs.readFileSync(file, 'utf8').replaceAll(node.address, node.address.replace('127.0.0.1', '127.0.0.9')));
      }
      const rules = [['1', '9'], ['9', '1']].map(([a, b]) => `ip saddr 127.0.0.${a} ip daddr 127.0.0.${b} tcp dport 7601-7699 drop;`).join(' ');
      await must(exec('nft', [`table ip apart { chain in { type filter hook input priority 0; ${rules} }; }`]));
      return () => must(exec('nft', ['delete table ip apart']));
    },
    // lead restarts whichever other member leads, as a rolling restart does, until this one leads. It gives up
    // after 50 elections, since a fix may keep a member with a wrong clock from leading.
    async lead(member) {
      const leader = () => until('a whole group', 60, async () => {
        const { group } = await member.get('/v1/status');
        return group?.members?.every(m => /leader|follower/.test(m.role)) && anchors.find(a => a.api === group.members.find(m => m.role === 'leader')?.url);
      });
      for (let tries = 0; tries < 50; tries++) {
        const now = await leader();
        if (now === member) return true;
        await now.stop(tries % 2 ? 'SIGKILL' : 'SIGTERM'); await sleep(2500); now.start(); await sleep(1000);
      }
      return false;
    },
  };
  return net;
}

const sha256 = b => crypto.createHash('sha256').update(b).digest();
export function wallet(i) {
  const key = crypto.createPrivateKey({ key: Buffer.concat([Buffer.from('302e020100300506032b657004220420', 'hex'), sha256(`kestrel/devnet/${i}`)]), format: 'der', type: 'pkcs8' });
  return { key, nonce: 0, address: crypto.createPublicKey(key).export({ format: 'der', type: 'spki' }).subarray(-32).toString('hex') };
}
export function sign(chain, from, to, amount, { nonce = from.nonce++, expires = Math.floor(Date.now() / 1000) + 900, reference = 0 } = {}) {
  const numbers = Buffer.alloc(32);
  [amount, nonce, expires, reference].forEach((n, i) => numbers.writeBigUInt64BE(BigInt(n), 8 * i));
  const id = sha256(Buffer.concat([Buffer.from('kestrel/payment/v1'), Buffer.from(chain + from.address + to.address, 'hex'), numbers]));
  return { id: id.toString('hex'), body: { from: from.address, to: to.address, amount: `${amount}`, nonce, expires, reference: `${reference}`, signature: crypto.sign(null, id, from.key).toString('hex') } };
}
// settle posts a payment until its receipt is as firm as wanted, and returns that.
export const settle = (node, payment, wait = 'final') => until(`a payment ${wait}`, 90, async () => {
  const { json } = await call(`${node.api}/v1/payments?wait=${wait}`, { body: payment.body });
  return [wait, 'final', 'dropped'].includes(json.status) && json;
});

// typescript imports the checkout's client, which it builds in the temp folder unless $KESTREL_TS names a built copy.
export async function typescript() {
  const dir = process.env.KESTREL_TS ?? `${WORK}/ts`;
  if (!process.env.KESTREL_TS) {
    fs.cpSync(`${REPO}/clients/typescript`, dir, { recursive: true, filter: name => !name.includes('node_modules') });
    await must(exec('sh', ['-c', 'npm ci --offline && npm run build'], { cwd: dir }));
  }
  return import(path.resolve(dir, 'dist/index.js'));
}

// badNode passes calls on to a node, and lets spoil change each answer's code and json. It returns its own URL.
export function badNode(node, spoil) {
  http.createServer(async (request, response) => {
    if (request.url.endsWith('/body')) return http.get(node.api + request.url, a => a.pipe(response.writeHead(a.statusCode, a.headers))).on('error', () => response.destroy());
    let body = '';
    for await (const chunk of request) body += chunk;
    const answer = await call(node.api + request.url, { body: body ? JSON.parse(body) : undefined });
    await spoil(request.url, answer);
    response.writeHead(answer.code || 502, { 'content-type': 'application/json', 'kestrel-covers': answer.headers?.get('kestrel-covers') ?? '' }).end(JSON.stringify(answer.json));
  }).listen(7099, '127.0.0.1');
  return 'http://127.0.0.1:7099';
}
