// behind.mjs : a payer's new orders and voids wait behind its withheld order. Then all must enter unaided, and voids must win.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, order, terms, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', wallets: 200, flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const shop = wallet(2), funder = wallet(1), payers = Array.from({ length: 20 }, () => keyOf(crypto.randomBytes(32))), marker = () => sign(c.chain, wallet(3), shop, 1, { expires: date + 900 });
  await c.up(); await Promise.all(payers.map((p, i) => send(old, sign(c.chain, wallet(100 + i), p, 1000), 'final')));
  const date = now(), pay = (p, id, n, kind = 0) => sign(c.chain, p, kind ? p : shop, n, terms(order(p, '', id, date), kind, date)), owed = payers.map(p => pay(p, 'owed', 1050));
  await revoke(c, [old], set, async () => {
    await send(old, sign(c.chain, funder, shop, 1, { life: control ? 900 : 3 }), 'committed'); await Promise.all(payers.map(p => send(old, sign(c.chain, funder, p, 500), 'committed')));
    await Promise.all(owed.map(p => send(old, p, 'committed'))); await send(old, marker(), 'committed');
  });
  c.start(old); await becomes(node, marker(), 'final'); await ready(old); await sleep(2000);
  const cases = payers.map((p, i) => ({ at: c.nodes[i % 5], via: c.nodes[(i + (i / 5 | 0)) % 5], kept: pay(p, 'kept', 5), gone: pay(p, 'gone', 5), cancel: pay(p, 'gone', 0, 1), owed: owed[i] }));
  for (const x of cases) { await post(x.at, x.kept); await post(x.at, x.gone); }
  await sleep(5000); for (const x of cases) await post(x.via, x.cancel);
  await sleep(1000 * (process.env.WAIT ?? 15));
  const show = async () => { for (const x of cases) say(x.at.i, x.via.i, (await Promise.all([receipt(old, x.owed), receipt(x.at, x.kept), receipt(x.at, x.gone), receipt(x.via, x.cancel)])).map(r => told(r) + '@' + (r.height ?? '')).join(' | ')); };
  await show(); await send(node, sign(c.chain, funder, shop, 2, { nonce: 0 }), 'final'); await sleep(12000); await show();
});
