import { repro, cluster, control, sign, wallet, say, sleep, until, call } from '../../lib/cluster.mjs';
import { enact, rules, show } from '../../lib/rules.mjs';
const sender = wallet(0);
repro(async () => {
  const c = cluster({ nodes: 5, members: 1, epoch: '3s' }), [node] = c.nodes;
  await c.up();
  const fee = async () => { const p = sign(c.chain, sender, wallet(1), 1);
    return +(await until('a final payment', 30, async () => { await call(node.api + '/v1/payments', { body: p.body }); const r = (await call(`${node.api}/v1/payments/${p.id}`)).json; return r.status === 'final' && r; })).fee; };
  // Without node 3, all five are a quorum (39 of 55), and the four largest are not (30 of 46).
  const k = Math.max(1, Math.round(node.stake / 10));
  await c.register(c.nodes.map((n, i) => [n, k * [10, 10, 10, 16, 9][i]]));
  await enact(c, '0s', 'fee=20');
  await sleep(4000);
  await enact(c, control ? '10m' : '20s', 'fee=2', 'max_validators=4');
  await c.stop(c.nodes[3]);
  await sleep(22000);
  if (await fee() !== 20) throw new Error('the change was not held up: ' + await show(c));
  await enact(c, '0s', 'fee=2');
  await sleep(10000);
  const text = await show(c), said = +/^\s*fee\s+(\d+)/m.exec(text)[1], paid = await fee();
  say(text, `\nthe rules in force have a fee of ${said}, and a new payment paid ${paid}`);
  say('again:', (await c.cli('rules', 'propose', 'fee=2', '--notice', '0s', ...c.operator)).text);
  if (said !== paid) return `fee=${said} has begun, but a later payment is final with a fee of ${paid}`;
});
