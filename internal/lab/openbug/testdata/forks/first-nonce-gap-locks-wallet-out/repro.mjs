import { repro, cluster, control, sign, wallet, say, sleep } from '../../lib/cluster.mjs';
import { revoke, send, becomes, now, told, receipt } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners;
  const alice = wallet(2), shop = wallet(3);
  await c.up();
  if (control) await send(old, sign(c.chain, alice, shop, 1), 'final'); // so that the gap is at nonce 1, and not at 0
  let marker, blocked;
  await revoke(c, [old], joiners, async () => {
    await send(old, sign(c.chain, alice, shop, 1, { life: 4 }), 'committed');
    blocked = process.env.CONVERSION ? sign(c.chain, alice, alice, 0, { nonce: 2 ** 51 + 2 ** 50, expires: now() - 1 + 1200, reference: alice.nonce }) : sign(c.chain, alice, shop, 2);
    await send(old, blocked, 'committed');
    await send(old, marker = sign(c.chain, wallet(4), shop, 1), 'committed');
  });
  c.start(old); await becomes(node, marker, 'final', 60); await sleep(3000);
  say('the fallback is over. What came after her expired nonce is', told(await receipt(old, blocked)));
  await c.cli('wallet', 'new', '--key', 'alice.toml', '--test-wallet', 2);
  Object.assign(process.env, { KESTREL_GENESIS: node.home + '/genesis.toml', KESTREL_ANCHOR: c.anchor.api, KESTREL_NODE: joiners.map(n => n.api).join() });
  say('a first try:', await c.cli('wallet', 'pay', shop.address, 7, '--key', 'alice.toml', '--timeout', '30s'));
  say('wallet migrate:', await c.cli('wallet', 'migrate', '--trust-book', '--key', 'alice.toml', '--timeout', '30s'));
  const r = await c.cli('wallet', 'pay', shop.address, 8, '--key', 'alice.toml', '--wait', 'final', '--timeout', '30s');
  say('wallet pay exits', r.code, r.text);
  if (!r.code) return;
  say('her blocked payment is now', told(await receipt(old, blocked)));
  if (process.env.REPEAT) say('the advised repeat:', await c.cli('wallet', 'pay', shop.address, 7, '--key', 'alice.toml', '--wait', 'final', '--timeout', '20s', '--id', /auto-[\w-]+/.exec(r.text)[0]));
  await send(node, sign(c.chain, wallet(5), shop, 1), 'final');
  return 'the wallet can pay nothing from a key whose revoked payment waits for nonce 0';
});
