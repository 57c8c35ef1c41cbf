import { repro, cluster, control, sign, wallet, say, sleep, call, bytes, BULK, until } from '../../lib/cluster.mjs';
import { send, receipt, revoke, told, becomes, ready } from '../../lib/revoke.mjs';
import { badSector, zeroSector, logOf } from '../../lib/damage.mjs';
repro(async () => {
  const c = cluster({ nodes: 3, standby: 2, members: 1, epoch: '3s' }), [holder, ...joiners] = c.nodes, payer = wallet(10), ps = [];
  await c.up();
  const old = Array.from({ length: 100 }, () => sign(c.chain, payer, wallet(11), 1)); // 16 kB of final payments, which every node has
  await call(holder.api + '/v1/payments', { body: bytes(old), headers: BULK });
  for (const n of c.nodes) await becomes(n, old.at(-1), 'final');
  await revoke(c, [holder], joiners, async () => { for (let i = 0; i < 5; i++) { ps.push(sign(c.chain, wallet(i), wallet(20), 1)); await send(holder, ps[i], 'committed'); } });
  await (control ? zeroSector : badSector)(holder.home + '/data/books/batches-000001.log', 8192);
  c.start(holder); await ready(holder);
  await becomes(holder, old[50], 'final');
  say(logOf(c, holder).filter(l => /repaired/.test(l)).join('\n'));
  const states = async n => (await Promise.all(ps.map(p => receipt(n, p)))).map(told).join(), back = async () => await states(joiners[0]) === 'final,final,final,final,final';
  if (await until('the payments are back', 50, back).catch(() => false)) return;
  await send(holder, sign(c.chain, wallet(30), wallet(31), 1), 'final');
  return `five committed payments, whose bytes are sound, are neither re-included nor dropped. Their holder is ready, and says ${await states(holder)}`;
});
