// upgrade.mjs : rolls from $OLD under load, switches protocol 7 on, and checks the record.
import crypto from 'node:crypto';
import { repro, cluster, sign, wallet, keyOf, say, sleep, call, until, control, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, post, becomes, receipt, openEscrow, deposit, now, told, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const fresh = process.env.KESTREL; process.env.KESTREL = process.env.OLD;
  const c = cluster({ nodes: 6, standby: 2, members: 3, epoch: '4s', wallets: 1000, onExit: (p, x) => say('EXIT', p.i, x) });
  const { execFile } = await import('node:child_process'), run = (...a) => new Promise(d => execFile(fresh, a, { cwd: c.dir }, (e, o, r) => d({ code: e?.code ?? 0, text: (o + r).slice(-1800) })));
  await c.up(); await openEscrow(c);
  const load = run('load', '--cluster', c.dir + '/net', '--rate', '500', '--for', '70s', '--orders', '40'); await sleep(4000);
  const roll = async (p, binary) => { await c.stop(p, 'SIGTERM'); p.binary = binary; c.start(p); await ready(p); say('rolled', p.i); await sleep(1000); };
  for (const p of [...c.members, ...c.nodes.slice(0, 5)]) await roll(p, fresh);
  for (const p of [c.members[0], c.nodes[1]]) { await roll(p, c.binary); await roll(p, fresh); }
  say(await run('rules', 'propose', 'protocol=7', '--notice', '0s', ...c.operator));
  say(await run('rules', 'approve', (await call(c.anchor.api + '/v1/rules')).json.proposal.id, '--devnet', c.dir + '/net')); await sleep(6000);
  say(JSON.stringify((await call(c.nodes[5].api + '/readyz')).json)); await roll(c.nodes[5], fresh);
  await c.faults({ hold_proofs: true }); await c.register([[c.nodes[4], 100]]); await until('reset', 30, async () => (await c.status(c.anchor)).fork > 0); await c.faults({});
  say(await load); say(await run('check', 'load.rec'));
});
