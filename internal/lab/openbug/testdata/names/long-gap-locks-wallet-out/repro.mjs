import { repro, cluster, control, sign, wallet, until, say } from '../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, now, told } from '../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s' }), [old, ...joiners] = c.nodes, [node] = joiners, [boss, shop, other] = [0, 1, 2].map(wallet);
  await c.up();
  await send(old, sign(c.chain, boss, shop, 10), 'final');
  let brief, wage, marker;
  await revoke(c, [old], joiners, async () => {
    // The trigger: many revoked payments expire before their holder is back, and not just one.
    for (let i = 0; i < (control ? 1 : 100); i++) await post(old, brief = sign(c.chain, boss, other, 1, { life: 10 }));
    await send(old, wage = sign(c.chain, boss, shop, 1000, { life: 3500 }), 'committed');
    await send(old, marker = sign(c.chain, other, shop, 1), 'committed');
  });
  await until('they expire', 20, () => now() > brief.body.expires + 1);
  c.start(old);
  await becomes(old, brief, 'dropped|final', 60); await becomes(node, marker, 'committed|final', 60);
  await c.cli('wallet', 'new', '--key', 'boss.toml', '--test-wallet', 0);
  say('the wallet begins');
  const { code, text } = await c.cli('wallet', 'pay', other.address, 7, '--id', 'bill', '--wait', 'final', '--key', 'boss.toml', '--record', 'book',
    '--genesis', c.dir + '/net/genesis.toml', ...c.operator.slice(0, 2), '--node', c.nodes.slice(0, 3).map(n => n.api).join(), '--timeout', '90s');
  const { final } = await (await fetch(`${node.api}/v1/accounts/${boss.address}`)).json();
  say(`wallet pay exits ${code}, the key's nonce is ${final.nonce}, and the revoked wage is ${told(await receipt(old, wage))}:\n${text}`);
  if (/gave up at the --timeout/.test(text)) return `the wallet pays nothing in 90 s, in which it closes ${final.nonce - 1} nonces of the gap`;
  if (code) throw new Error(text);
});
