import { repro, cluster, control, call, wallet, say, sleep } from '../../lib/cluster.mjs';
import { now } from '../../lib/revoke.mjs';
import { enact, show } from '../../lib/rules.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 1, epoch: '3s' });
  await c.up();
  await enact(c, '70m', 'fee=2');
  await enact(c, '10s', 'escrow=true', 'max_outflow=1000');
  await enact(c, '0s', 'escrow=false', ...control ? [] : ['fee=1']);
  await sleep(14000);
  const r = await call(c.anchor.api + '/v1/deposits?as_read=true', { body: { id: 'wire-1', to: wallet(1).address, amount: '5', placed: now() }, headers: c.auth, ms: 30000 });
  say(await show(c), `a deposit gets ${r.code} ${JSON.stringify(r.json)}`);
  if (/about to begin/.test(r.json.error?.message)) return 'the anchor says that an escrow which will never open is about to';
  if (r.json.error?.code !== 'escrow_closed') throw new Error('an unexpected answer');
});
