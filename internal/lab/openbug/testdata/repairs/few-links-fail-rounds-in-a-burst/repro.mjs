// A burst on a ring of seven. It finds the longest wait for a block. --control keeps all links.
import { repro, cluster, control, call, say, sleep } from '../../lib/cluster.mjs';
repro(async () => {
  const c = cluster({ wallets: 256, nodes: 10, standby: 3, members: 1, epoch: '3s', flags: ['--uneven', '--block-interval', '500ms'] }), { nodes } = c;
  await c.up();
  if (!control) for (let i = 0; i < 7; i++) c.cut([nodes[i]], [nodes[(i + 3) % 7]]);
  await sleep(5000);
  let run, height = 0, since = Date.now(), longest = 0;
  c.cli('load', '--cluster', c.dir + '/net', '--wallets', 64, '--rate', 30000, '--for', '20s', '--no-judge', '--drain', '60s', '--out', c.dir + '/load.rec').then(r => run = r);
  while (!run) {
    await sleep(250);
    const asked = Date.now(), statuses = await Promise.all(nodes.map(n => call(n.api + '/v1/status', { ms: 1000 })));
    const highest = Math.max(...statuses.map(s => s.json.height ?? 0));
    if (highest > height) [height, since] = [highest, Date.now()];
    else longest = Math.max(longest, asked - since);
  }
  say(run.text.slice(-130), `the longest wait for one of ${height} blocks was ${longest} ms`);
  if (longest > 10000) return `no block came for ${longest} ms`;
});
