// A single anchor restarts every so many ms while a registration is due. The reset must come after about 30 s of uptime.
import { repro, cluster, say, sleep } from '../../lib/cluster.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 1, epoch: '8s' }), [a] = c.members;
  await c.up(); c.cut(c.nodes.slice(0, 2), c.nodes.slice(2)); await sleep(1000); await c.register([[c.nodes[0], 101]]);
  for (const end = Date.now() + 110000; Date.now() < end;) { await sleep(+process.argv[2]); if ((await c.status(a)).fork > 0) return say('reset'); await c.stop(a); c.start(a); }
  return 'no reset';
});
