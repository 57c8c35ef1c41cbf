// The steps that the checks of the fallback share.
import { call, sign, wallet, sleep, until, say, depositEntry, idOf } from './cluster.mjs';

export const now = () => Math.floor(Date.now() / 1000);
export const receipt = async (n, p) => { const { json } = await call(`${n.api}/v1/payments/${p.id}`); return json.error ? { status: json.error.code } : json; };
export const told = r => [r.status, r.reason].filter(Boolean).join(' ');
export const post = (n, p) => until('a post', 30, async () => { const r = await call(n.api + '/v1/payments', { body: p.body }); return r.code === 200 && r.json; });
export const becomes = (n, p, statuses, seconds = 40) => until(`a payment is ${statuses}`, seconds, async () => { const r = await receipt(n, p); return statuses.split('|').includes(r.status) && r; });
export const send = async (n, p, statuses, seconds) => { await post(n, p); return becomes(n, p, statuses, seconds); };
export const balance = (n, w) => until('a balance', 20, async () => (await call(`${n.api}/v1/accounts/${w.address}`)).json.final?.balance);
export const ready = n => until(`node ${n.i} is ready`, 60, async () => (await call(n.api + '/readyz')).code === 200);
export async function openEscrow(c) {
  const r = await c.enact('escrow=true', 'max_outflow=1000000000');
  if (r.code) throw new Error(r.text);
  await until('the escrow opens', 40, async () => (await call(c.anchor.api + '/v1/escrow')).json.settled > 0);
}
export async function deposit(c, id, to, amount) {
  const d = { id, to: to.address, amount: `${amount}`, placed: now() };
  const r = await call(c.anchor.api + '/v1/deposits?as_read=true', { body: d, headers: c.auth, ms: 30000 });
  if (r.code !== 200) throw new Error(`a deposit got ${r.code} ${JSON.stringify(r.json)}`);
  return { id: idOf(c.chain, depositEntry(d)) };
}
const prober = wallet(59);
// revoke has the holders, of which the first is the only validator, commit what work() sends, with no proof landing, and go down.
// A reset seats the joiners, which go on without those blocks.
export async function revoke(c, holders, joiners, work) {
  const others = c.nodes.filter(n => !holders.includes(n));
  await c.faults({ hold_proofs: true }); await sleep(1500);
  await Promise.all(others.map(n => c.stop(n, 'SIGTERM')));
  await work();
  await Promise.all(holders.map(n => c.stop(n)));
  const { fork } = await c.status(c.anchor);
  if ((await c.register([...joiners.map(n => [n, 100]), [holders[0], 0]])).code !== 200) throw new Error('a registration failed');
  await until('a reset', 40, async () => (await c.status(c.anchor)).fork > fork);
  await c.faults({}); others.forEach(c.start);
  await send(joiners[0], sign(c.chain, prober, wallet(58), 1), 'final', 60);
  await Promise.all(others.map(ready));
  say('a reset has seated a new set, which has gone on without the holder');
}
