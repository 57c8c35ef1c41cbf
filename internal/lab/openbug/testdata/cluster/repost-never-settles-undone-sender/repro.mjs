import crypto from 'node:crypto';
import { repro, cluster, control, call, sign, wallet, keyOf, until, say } from '../../lib/cluster.mjs';
import { revoke, send, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 2, standby: 1, members: 1, epoch: '3s' }), [old, node] = c.nodes, [boss, shop] = [0, 1].map(wallet), bob = keyOf(crypto.randomBytes(32));
  await c.up();
  // The trigger: the revoked wage is what opened Bob's account.
  if (control) await send(old, sign(c.chain, boss, bob, 1), 'final');
  let wage, rent;
  await revoke(c, [old], [node], async () => {
    await send(old, wage = sign(c.chain, boss, bob, 1000, { life: 8 }), 'committed');
    await send(old, rent = sign(c.chain, bob, shop, 900, { life: 8 }), 'committed');
  });
  await until('both expire', 20, () => now() > rent.body.expires + 1);
  await send(node, sign(c.chain, shop, boss, 1), 'final');
  const again = async p => { const { code, json } = await call(node.api + '/v1/payments?wait=final&timeout=3s', { body: p.body, ms: 9000 }); if (!code) throw new Error('no answer'); return json.error ? `${code} ${json.error.code}` : told(json); };
  const answers = [await again(rent), await again(rent), await again(rent)];
  say(`a final batch is dated past both expiries. Posted again, the wage: ${await again(wage)}. The rent: ${answers.join(', ')}`);
  if (!answers.includes('dropped expired')) return 'a revoked payment that can never enter is neither re-included nor dropped when it is posted again';
});
