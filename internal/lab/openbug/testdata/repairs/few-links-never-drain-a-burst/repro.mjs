// A burst of load from few wallets, and then only resends. It prints how the backlog drains. --control keeps all links.
import { repro, cluster, control, call, say, sleep } from '../../lib/cluster.mjs';
repro(async () => {
  const { RATE = 30000, FOR = 20, DRAIN = 60 } = process.env;
  const c = cluster({ wallets: 256, nodes: 10, standby: 3, members: 1, epoch: '3s', flags: ['--uneven', '--block-interval', '500ms'] }), { nodes } = c;
  await c.up();
  if (!control) for (let i = 0; i < 7; i++) c.cut([nodes[i]], [nodes[(i + 3) % 7]]);
  await sleep(5000);
  let run;
  c.cli('load', '--cluster', c.dir + '/net', '--wallets', 64, '--rate', RATE, '--for', FOR + 's', '--no-judge', '--drain', DRAIN + 's', '--out', c.dir + '/load.rec').then(r => run = r);
  const names = ['height', 'extra_rounds_total', 'payments_total', 'chain_busy', 'pool_payments', 'pool_aside_payments', 'pool_owned_payments', 'pool_handed_again_payments_total'];
  say(...names);
  while (!run) {
    await sleep(5000);
    const text = `${(await call(nodes[5].api + '/metrics', { raw: true })).json}`;
    say(...names.map(name => new RegExp(`^kestrel_${name} (\\S+)`, 'm').exec(text)?.[1]));
  }
  say(run.text.slice(-700));
  const [, sent, final] = [...run.text.matchAll(/sent (\d+) +committed \d+ +final (\d+)/g)].at(-1);
  if (final < sent / 2) return `only ${final} of ${sent} payments are final`;
});
