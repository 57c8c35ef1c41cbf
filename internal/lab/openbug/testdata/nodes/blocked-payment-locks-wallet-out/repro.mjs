import { repro, cluster, control, sign, wallet, until, say } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, now, told } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners, [boss, shop, other] = [0, 1, 2].map(wallet);
  await c.up();
  await send(old, sign(c.chain, boss, shop, 10), 'final');
  let brief, wage, marker;
  await revoke(c, [old], joiners, async () => {
    // The trigger: one revoked payment expires before its holder is back.
    await send(old, brief = sign(c.chain, boss, other, 1, { life: control ? 1800 : 8 }), 'committed');
    await send(old, wage = sign(c.chain, boss, shop, 1000, { life: 3500 }), 'committed');
    await send(old, marker = sign(c.chain, other, shop, 1), 'committed');
  });
  if (!control) await until('nonce 1 expires', 20, () => now() > brief.body.expires + 1);
  c.start(old);
  await becomes(old, brief, 'dropped|final', 60); await becomes(node, marker, 'committed|final', 60);
  await c.cli('wallet', 'new', '--key', 'boss.toml', '--test-wallet', 0);
  const command = (...args) => c.cli('wallet', ...args, '--key', 'boss.toml', '--record', 'book',
    '--genesis', c.dir + '/net/genesis.toml', ...c.operator.slice(0, 2), '--node', c.nodes.map(n => n.api).join(), '--timeout', '60s');
  const migration = await command('migrate', '--trust-book'), { code, text } = migration.code ? migration : await command('pay', other.address, 7, '--id', 'bill');
  say(`wallet pay exits ${code}, and the revoked wage is ${told(await receipt(old, wage))}:\n${text}`);
  if (/gave up at the --timeout/.test(text)) return 'the wallet pays nothing from a key with a blocked revoked payment, and only times out';
  if (code) throw new Error(text);
});
