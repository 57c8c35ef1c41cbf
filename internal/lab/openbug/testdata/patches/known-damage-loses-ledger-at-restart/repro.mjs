import { repro, cluster, control, sign, wallet, say, sleep, call, until } from '../../lib/cluster.mjs';
import { send, receipt, told } from '../../lib/revoke.mjs';
import { spoil, logOf } from '../../lib/damage.mjs';
repro(async () => {
  const c = cluster({ nodes: 1, members: 1, epoch: '128s' }), [n] = c.nodes, pay = i => sign(c.chain, wallet(i), wallet(20), 1);
  await c.up();
  const p = pay(0);
  await send(n, p, 'final'); await send(n, pay(1), 'final');
  if (!control) {
    spoil(n, p); say('a read gets', told(await receipt(n, p)));
    await until('the node gives up on its peers', 30, () => logOf(c, n).some(l => /stays damaged/.test(l)));
  }
  await send(n, pay(2), 'final'); await sleep(20000);
  const check = await c.cli('status', '--home', n.home, '--check');
  say('status --check exits', check.code, 'with the warnings', JSON.stringify((await call(n.api + '/v1/overview')).json.warnings), 'and /readyz gives', (await call(n.api + '/readyz')).code);
  await c.stop(n, 'SIGTERM'); c.start(n);
  if (await until('ready', 40, async () => (await call(n.api + '/readyz')).code === 200).catch(() => false)) return;
  return `the node knew of the damage, had the whole ledger in memory, and saved no snapshot. After a clean restart it is never ready: ${JSON.stringify((await call(n.api + '/v1/overview')).json.warnings?.map(w => w.message))}`;
});
