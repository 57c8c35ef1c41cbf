// A joiner with accounts.csv fetches 9 million accounts over a link that stalls, so that it reads the opening meanwhile.
import * as k from '../../../lib/net.mjs';
await k.main(async () => {
  const net = await k.testnet(2, 1, '--epoch', '30m', '--block-interval', '300ms', '--wallets', 9e6, '--snapshot-every', 32), [a, b] = net.nodes;
  [net.anchor, a].forEach(k.start);
  await k.voting([a], 120);
  await k.cli('load', '--cluster', net.dir, '--nodes', a.api, '--wallets', 800, '--rate', 20000, '--for', '20s', '--no-judge', '--out', k.scratch + '/load.rec');
  k.sh('tc', 'qdisc', 'add', 'dev', 'lo', 'root', 'tbf', 'rate', '70mbit', 'burst', '256k', 'latency', '50ms');
  k.start(b);
  const read = await k.within(50, () => k.logOf(b).includes('opening balances'));
  k.sh('tc', 'qdisc', 'del', 'dev', 'lo', 'root');
  const ok = await k.within(60, async () => (await k.status(b)).ready) && await k.pays(net, b, 20, 'final');
  k.say(k.logOf(b), k.listing(b, /snap/), k.sh('grep', 'VmHWM', `/proc/${b.child.pid}/status`, `/proc/${a.child.pid}/status`));
  return [!ok, `ready: ${ok}, read the opening: ${read}`];
});
