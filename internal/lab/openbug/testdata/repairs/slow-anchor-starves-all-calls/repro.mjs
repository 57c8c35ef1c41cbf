import { repro, cluster, control, say, sleep, until } from '../../lib/cluster.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, members: 1, epoch: '60s' }), dead = c.nodes.slice(2);
  c.members[0].slow = control ? 0 : +(process.env.SYNC_MS ?? 1100);
  [...c.members, ...c.nodes].forEach(c.start);
  await until('a final block', 150, async () => (await c.status(c.nodes[0])).final_height > 0);
  await Promise.all(dead.map(n => c.stop(n))); await sleep(8000);
  const posted = async () => (await c.status(c.anchor)).registrations?.posted;
  for (const n of dead) {
    const began = Date.now(), run = await c.cli('remove', n.key, '--fragile', ...c.operator);
    say(`the removal of node ${n.i} exits ${run.code} after ${Math.round((Date.now() - began) / 1000)} s, with ${await posted()} logged: ${run.text.trim().split('\n').at(-1).slice(0, 300)}`);
    const logged = /Registration \d+ takes/.test(run.text);
    if (!logged && n === dead[0]) throw new Error('the first removal failed');
    if (!logged) return 'with one registration waiting, the anchor takes no other';
  }
});
