import { repro, cluster, sign, wallet, exitOf, say, sleep, call } from '../../lib/cluster.mjs';
import { send, openEscrow } from '../../lib/revoke.mjs';
import { slowDisks, overrule, loseLeader, steps, rules } from '../../lib/overruled.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 3, epoch: '60s' }), [node] = c.nodes, carol = wallet(0);
  slowDisks(c); await c.up(); await openEscrow(c); await c.enact('max_outflow=1000');
  await send(node, sign(c.chain, carol, { address: exitOf(carol.address) }, 500000), 'final');
  const claim = async () => call(c.anchor.api + '/v1/claims', { body: (await call(`${node.api}/v1/accounts/${carol.address}/exit`)).json, ms: 1000 });
  const claimed = async () => +(await call(c.anchor.api + '/v1/escrow')).json.claimed;
  await claim(); await sleep(1500);
  if (await claimed() !== 1000) throw new Error('the first claim failed');
  say('Carol has withdrawn 500,000. The cap of 1,000 an hour is used up, and her client keeps repeating the claim');
  const date = await overrule(c, 'max_outflow=1000000', 'max_outflow=1000'), timer = setInterval(claim, 20);
  await loseLeader(c, date); await sleep(7000); clearInterval(timer);
  const total = await claimed();
  if (!total) throw new Error('the anchor did not come back');
  say(`the log: ${await steps(c, date)}. max_outflow is ${(await rules(c)).in_force.max_outflow}, and claims have taken ${total}`);
  if (total > 1000) return `claims took ${total} in a minute, by a cap that had been overruled before its date`;
});
