import { repro, cluster, control, call, sleep, until, say } from '../../lib/cluster.mjs';
repro(async () => {
  // The trigger: a block interval under a second.
  const c = cluster({ nodes: 4, members: 1, epoch: '3s', flags: ['--no-relay', '--block-interval', control ? '1s' : '200ms'] }), [good, , , late] = c.nodes;
  await c.up();
  await c.faults({ hold_proofs: true });
  if ((await c.register([[good, good.stake + 1]])).code !== 200) throw new Error('a registration failed');
  await sleep(1500); c.cutAnchor([late]);
  await until('a reset', 30, async () => (await c.status(good)).fork === 1);
  const base = (await c.status(c.anchor)).checkpoint.height; let worst = 0;
  await c.faults({});
  for (const end = Date.now() + 16000; Date.now() < end; await sleep(100)) {
    const behind = (await c.status(good)).height - base, r = await call(late.api + '/v1/blocks/latest');
    if (r.code === 200 && r.cov.fork === 0 && !r.cov.cut) worst = Math.max(worst, behind);
  }
  say(`the node that missed the reset answered 200 from the old fork, with cut_off=false, until it was ${worst} blocks behind`);
  if (worst > 16) return `a node answered from a discarded fork while ${worst} blocks behind, and the bound is 8`;
});
