// The manual's procedures, a small load, and a checker of what nodes say about that load.
import crypto from 'node:crypto';
import { Proc, all, call, cli, copy, fs, must, newKey, say, sha256, sleep, until, urls, within } from './machines.mjs';
export function wallet(i) {
  const key = crypto.createPrivateKey({ key: Buffer.concat([Buffer.from('302e020100300506032b657004220420', 'hex'), sha256(`kestrel/devnet/${i}`)]), format: 'der', type: 'pkcs8' });
  return { key, nonce: 0, address: crypto.createPublicKey(key).export({ format: 'der', type: 'spki' }).subarray(-32).toString('hex') };
}
export function sign(chain, from, to, amount, { nonce = from.nonce++, expires = Math.floor(Date.now() / 1000) + 3000 } = {}) {
  const numbers = Buffer.alloc(32);
  [amount, nonce, expires, 0].forEach((n, i) => numbers.writeBigUInt64BE(BigInt(n), 8 * i));
  const id = sha256(Buffer.concat([Buffer.from('kestrel/payment/v1'), Buffer.from(chain + from.address + to.address, 'hex'), numbers]));
  return { id: id.toString('hex'), body: { from: from.address, to: to.address, amount: `${amount}`, nonce, expires, reference: '0', signature: crypto.sign(null, id, from.key).toString('hex') } };
}
export const post = (node, p) => call(node.api + '/v1/payments', { body: p.body });
export const receipt = (node, p) => call(`${node.api}/v1/payments/${p.id}`);
export const reaches = (node, p, seconds, ...wanted) => within(seconds, async () => { const r = (await post(node, p)).json; return wanted.includes(r.status) && r; });
export const covers = r => Object.fromEntries((r.headers?.['kestrel-covers'] ?? '').split(' ').map(x => x.split('=')).map(([k, v]) => [k, +v]));
export const operator = net => ['--anchor', urls(net.running()), '--token', net.token];
export const validators = net => net.nodes.filter(n => !n.follower);
export async function changeRules(net, ...set) {
  const id = (await must(cli('rules', 'propose', ...set, '--notice', '0s', '--drastic', ...operator(net)))).match(/[0-9a-f]{64}/g).pop();
  for (const n of validators(net)) await must(cli('rules', 'approve', id, '--home', n.home, '--short-notice', '--drastic'));
  await until('the change begins', 40, async () => { const r = await net.running()[0].get('/v1/rules'); return set.every(s => r.in_force?.[s.split('=')[0]]?.toLowerCase() === s.split('=')[1]); });
}
// giveKeys copies the new secrets of one home into another.
export async function giveKeys(from, to) {
  if (!fs.existsSync(from + '/keys')) return;
  fs.mkdirSync(to + '/keys', { mode: 0o700, recursive: true });
  for (const f of fs.readdirSync(from + '/keys')) if (f.endsWith('.toml') && !fs.existsSync(`${to}/keys/${f}`)) await copy(`${from}/keys/${f}`, `${to}/keys/`);
}
// replaceKey follows docs/anchor-key.md.
export async function replaceKey(net, backups = []) {
  const [first] = net.running(), key = (await must(cli('group', 'new-key', '--home', first.home))).match(/[0-9a-f]{64}/)[0];
  for (const home of [...net.members.map(m => m.home), ...backups]) await giveKeys(first.home, home);
  await changeRules(net, 'anchor_key=' + key);
  await until('the hand-over', 30, async () => (await first.get('/v1/status')).key === key);
}
let made = 20;
export async function newNode(net) {
  const i = made++, n = new Proc('node', `${net.dir}/node${i}`, `http://127.0.0.1:${7101 + i}`, { follower: true, machine: 'node' + i });
  n.key = (await must(cli('init', '--home', n.home, '--genesis', net.nodes[0].home + '/genesis.toml', '--anchor', urls(net.members), '--listen', `127.0.0.1:${7601 + i}`, '--api', `127.0.0.1:${7101 + i}`))).match(/[0-9a-f]{64}/)[0];
  net.nodes.push(n);
  return n;
}
export const well = (n, seconds = 60) => within(seconds, async () => await n.ready() && !(await n.warnings()).length);
export async function register(net, n, stake, ...flags) {
  return must(cli('register', '--home', n.home, '--stake', stake, '--token', await must(cli('admit', n.key, '--max-stake', 1000, ...operator(net))), ...flags));
}
export async function join(net, n, ...flags) {
  await well(n) ?? await Promise.reject(new Error('the joiner is not well: ' + JSON.stringify(await n.warnings())));
  await register(net, n, 100, ...flags);
  n.follower = false;
  await until('the joiner votes', 60, async () => { const o = await n.get('/v1/overview'); return o.stake > 0 && !o.warnings.length; });
}
export async function leave(net, n) {
  await register(net, n, 0);
  await until('free to stop', 60, async () => (await n.get('/v1/overview')).may_stop);
  await n.stop();
  net.nodes = net.nodes.filter(x => x !== n);
}
// Load pays among the test wallets, and sends each payment again until a node gives its last word.
export class Load {
  sent = []; open = new Set(); wrong = []; wallets = [0, 1, 2, 3, 4, 5].map(wallet); checked = 0;
  constructor(net, each = 6) { Object.assign(this, { net, each }); }
  fault(text) { if (this.wrong.push(text) < 12) say('WRONG', text); }
  note(node, p, r) {
    if (r.status !== 'final' && r.status !== 'dropped') return;
    const told = JSON.stringify([r.status, r.fork, r.height, r.batch, r.index]);
    if ((p.told ??= told) !== told) this.fault(`${node.home} says ${told} of ${p.id}, which was ${p.told}`);
    if (!this.old && (p.fee ??= r.fee ?? '0') !== (r.fee ?? '0')) this.fault(`${node.home} gives ${p.id} the fee ${r.fee}, which was ${p.fee}`);
    p.receipt = r; this.open.delete(p);
  }
  async start() {
    this.opening = BigInt((await this.net.nodes[0].get('/v1/accounts/' + this.wallets[0].address)).final.balance);
    const any = list => list[crypto.randomInt(list.length)];
    (async () => { for (;; await sleep(0.25)) {
      for (let i = 0; i < this.each && !this.paused && this.open.size < 40 * this.each; i++) {
        const p = sign(this.net.chain, any(this.wallets), Math.random() < 0.15 ? newKey() : any(this.wallets), Math.random() < 0.03 ? this.opening * 100n : 1 + crypto.randomInt(9));
        this.sent.push(p); this.open.add(p);
      }
      const some = [...this.open].slice(0, 1000), node = any(this.net.nodes);
      if (!some.length) continue;
      const r = await call(node.api + '/v1/payments', { body: some.map(p => p.body) });
      if (r.code === 200) r.json.forEach((x, i) => this.note(node, some[i], x.receipt ?? x));
    } })();
    return this;
  }
  // audit compares receipts, pages and balances at every node with the record.
  async audit() {
    this.paused = true;
    await until('every payment is settled', 60, () => !this.open.size);
    const top = Math.max(...this.sent.map(p => p.receipt.height ?? 0));
    for (const n of this.net.nodes.filter(n => n.up)) {
      await until(n.home + ' has the final blocks', 30, async () => { const s = await n.get('/v1/status'); return s.ready && s.final_height >= top; });
      for (let i = 0; i < 20; i++) {
        const p = this.sent[crypto.randomInt(this.sent.length)], r = await receipt(n, p);
        this.checked++;
        if (r.code === 200 && ['final', 'dropped'].includes(r.json.status)) {
          this.note(n, p, r.json);
          const proof = i < 5 && await call(`${n.api}/v1/payments/${p.id}/proof`);
          if (proof && proof.code !== 200 && covers(proof).first <= p.receipt.height) this.fault(`${n.home} has no proof of ${p.told}: ${proof.text}`);
        } else if (r.code === 200 || covers(r).first <= p.receipt.height) this.fault(`${n.home} says ${r.text} of ${p.told}, and covers ${r.headers['kestrel-covers']}`);
      }
      const w = this.wallets[crypto.randomInt(6)].address, mine = this.sent.filter(p => p.body.from === w || (p.body.to === w && p.receipt.status === 'final'));
      const order = Math.random() < 0.5 ? 'oldest' : 'newest';
      let listed = [], from = 0, r;
      for (let cursor = ''; ; cursor = '&cursor=' + r.json.next) {
        r = await call(`${n.api}/v1/accounts/${w}/payments?version=2&status=final&order=${order}&limit=200${cursor}`, { timeout: 10 });
        if (r.code !== 200) break;
        from = Math.max(from, r.json.from_height); listed.push(...r.json.payments.map(x => x.receipt));
        if (!r.json.more) break;
      }
      if (r.code !== 200) { say('page refused', n.home, r.text); continue; }
      const byID = new Map(listed.map(x => [x.id, x])), missed = mine.filter(p => p.receipt.height >= from && !byID.has(p.id));
      for (const p of mine) if (byID.has(p.id)) this.note(n, p, byID.get(p.id)), this.checked++;
      if (missed.length || byID.size !== listed.length) this.fault(`${n.home}: ${order} pages from ${from} miss ${missed.length} (${missed[0]?.told}) and repeat ${listed.length - byID.size}`);
      const balance = mine.filter(p => p.receipt.status === 'final').reduce((sum, p) => sum + (p.body.to === w ? BigInt(p.body.amount) : 0n) - (p.body.from === w ? BigInt(p.body.amount) + BigInt(p.fee ?? 1) : 0n), this.opening);
      const told = (await n.get('/v1/accounts/' + w)).final?.balance;
      if (told && told !== `${balance}`) this.fault(`${n.home} gives the balance ${told}, and the receipts give ${balance}`);
    }
    this.paused = false;
  }
}
