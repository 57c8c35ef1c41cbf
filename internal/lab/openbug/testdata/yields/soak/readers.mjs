// readers.mjs : a batch with a yield is read by a new follower, an archive, restarted nodes, the wallets and kestrel check.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
import fs from 'node:fs'; import { spawnSync } from 'node:child_process';
repro(async () => {
  const c = cluster({ nodes: 6, standby: 5, members: 1, epoch: '3s', wallets: 200, onExit: (p, x) => say('EXIT', p.i, x), tune: (i, s) => i < 5 ? s : /\[archive\]/.test(s) ? s.replace(/keep = false/, 'keep = true') : s + '\n[archive]\nkeep = true\n' }), [old, ...rest] = c.nodes, set = rest.slice(0, 4), archive = rest[4];
  const shop = wallet(2), payer = wallet(150), run = (bin, ...a) => { const r = spawnSync(bin, a, { cwd: c.dir, encoding: 'utf8', timeout: 40000, env: { ...process.env, HOME: c.dir, KESTREL_NODE: rest.map(n => n.api).join(), KESTREL_DEVNET: c.dir + '/net', KESTREL_ANCHOR: c.anchor.api } }); say(a.join(' ').slice(0, 40), '=>', r.status, '\n' + (r.stdout + r.stderr).slice(-1100)); };
  await c.up(); await openEscrow(c);
  const has = BigInt((await call(`${old.api}/v1/accounts/${payer.address}`)).json.final.balance), failed = sign(c.chain, payer, shop, has + 50n), paid = sign(c.chain, payer, shop, 80);
  await revoke(c, [old], set, async () => { await send(old, failed, 'failed'); await becomes(old, await deposit(c, 'x', payer, 100), 'committed'); await send(old, paid, 'committed'); });
  await c.faults({ hold_proofs: true }); c.start(old); await becomes(set[0], paid, 'committed');
  await c.register([[archive, 5000]]); await until('r', 30, async () => (await c.status(c.anchor)).fork > 1); await c.faults({}); await becomes(set[0], paid, 'final');
  await Promise.all(c.nodes.map(n => c.stop(n))); fs.rmSync(set[1].home + '/data', { recursive: true }); c.nodes.forEach(c.start); await Promise.all(c.nodes.map(ready));
  for (const n of c.nodes) say(n.i, told(await receipt(n, failed)), told(await receipt(n, paid)));
  run(c.binary, 'wallet', 'new', '--key', 'k.toml', '--test-wallet', '150');
  for (const bin of [c.binary, process.env.OLD]) { run(bin, 'wallet', 'receipt', failed.id); run(bin, 'wallet', 'history', '--key', 'k.toml'); run(bin, 'wallet', 'history', '--key', 'k.toml', '--csv'); }
  run(c.binary, 'load', '--cluster', 'net', '--rate', '100', '--for', '4s', '--senders', '20'); run(c.binary, 'check', 'load.rec');
});
