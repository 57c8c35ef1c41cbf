// One bit of a stored batch flips in a running node. Modes: read, follower, peer, carry, revoke.
import { repro, cluster, control, sign, wallet, say, sleep, until, call } from '../../lib/cluster.mjs';
import { send, receipt, becomes } from '../../lib/revoke.mjs';
import { spoil, logOf } from '../../lib/damage.mjs';
const mode = process.argv[2];
repro(async () => {
  const wrong = [], rev = mode == 'revoke', c = cluster({ nodes: 5, standby: rev ? 3 : 1, members: 1, epoch: '3s', onExit: p => wrong.push(`node ${p.i} exited at ${process.uptime()}: ${logOf(c, p).slice(-4).join('\n')}`) }), n = c.nodes[mode == 'follower' ? 4 : 0];
  await c.up();
  if (mode == 'peer') await c.stop(c.nodes[3]);
  const open = rev || mode == 'carry';
  if (open) { await c.faults({ hold_proofs: true }); await sleep(1500); }
  const heal = rev && c.cut(c.nodes.slice(0, 2), c.nodes.slice(2));
  const p = sign(c.chain, wallet(0), wallet(1), 1);
  await send(n, p, open ? 'committed' : 'final'); await sleep(3000);
  if (!control) spoil(n, p);
  if (mode == 'peer') c.start(c.nodes[3]);
  if (open) {
    const { fork } = await c.status(c.anchor);
    await c.register(rev ? c.nodes.map((m, i) => [m, i < 2 ? 0 : 100]) : [[n, n.stake + 1]]);
    await until('a reset', 40, async () => (await c.status(c.anchor)).fork > fork); await c.faults({});
    say('reset');
    await send(c.nodes[2], sign(c.chain, wallet(5), wallet(1), 1), 'final', 60);
    if (rev) heal();
    await sleep(10000);
  }
  for (let i = 0; i < 6; i++) { say((await receipt(n, p)).status); await sleep(3000); }
  if (!open) { await c.stop(n); c.start(n); await becomes(n, p, 'final'); }
  say(logOf(c, n).filter(l => /damaged/.test(l)).slice(0, 3).join('\n'));
  return wrong.join('\n');
});
