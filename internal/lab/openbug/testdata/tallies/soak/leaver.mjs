// leaver.mjs : restarts the only holder of a blocked payment, which must never say may_stop. ALL=1 or power restarts every node, and RESET=1 adds a reset first.
import { repro, cluster, sign, wallet, say, sleep, call, until, control } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const friend = wallet(0), payer = wallet(1), shop = wallet(2); await c.up();
  const blocked = sign(c.chain, payer, shop, 100, { nonce: 1 }), marker = sign(c.chain, friend, shop, 1);
  await revoke(c, [old], set, async () => { for (const p of [sign(c.chain, payer, shop, 1, { life: 3 }), blocked, marker]) await send(old, p, 'committed'); });
  c.start(old); await becomes(node, marker, 'final'); await ready(old); await sleep(2000);
  // watch counts the answers that say may_stop in so many ms.
  const watch = async (what, ms) => { let said = 0, first, last; for (const end = Date.now() + ms; Date.now() < end; await sleep(3)) if ((await call(old.api + '/v1/overview', { ms: 500 })).json.may_stop) { said++; first ??= Date.now(); last = Date.now(); } say(what, said ? `: may_stop ${said} times, over ${last - first} ms` : ': still needed'); return said; };
  let said = await watch('before', 500);
  if (process.env.RESET) { const { fork } = await c.status(c.anchor); await c.faults({ hold_proofs: true }); await c.register([[node, 101]]); await until('a reset', 30, async () => (await c.status(c.anchor)).fork > fork); await c.faults({}); await send(node, sign(c.chain, friend, shop, 1), 'final'); }
  for (let i = 0; i < 14; i++) {
    if (!control) await Promise.all((process.env.ALL ? c.nodes : [old]).map(async n => { await c.stop(n); if (process.env.ALL === 'power') c.forget(n); c.start(n); }));
    said += await watch('a restart', 1300);
  }
  await ready(old);
  if ((await receipt(old, blocked)).status !== 'reverted') throw new Error('the payment is not blocked');
  if (said) return 'the only holder of a blocked payment said that it is free to stop';
});
