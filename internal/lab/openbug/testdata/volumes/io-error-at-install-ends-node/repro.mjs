// A validator's base has a bad inode, so it can be neither opened nor deleted. Its peers have a sound snapshot. With --control the file can be deleted.
import fs from 'node:fs';
import { books, control, lastLine, logOf, main, pays, say, scratch, sleep, start, status, stop, testnet, until, voting, wipe, within } from '../../lib/net.mjs';

await main(async () => {
  const net = await testnet(4, 0, '--epoch', '10m', '--block-interval', '100ms', '--snapshot-every', 64), [a, , , d] = net.nodes, snapshots = n => books(n, /^snapshot-[-\d]+$/);
  [net.anchor, ...net.nodes].forEach(start);
  await voting(net.nodes);
  const base = await until('a base', 60, () => snapshots(d)[0]);
  await stop(d, 'SIGTERM');
  wipe(d, 'accounts.csv'); // as on a pruned chain, it can't replay from genesis
  await until('newer snapshots', 90, async () => (await status(a)).height > 140);
  const calls = control ? 'openat' : 'openat,unlinkat';
  d.under = ['strace', '-D', '-f', '-qq', '--seccomp-bpf', '-o', scratch + '/trace', '-P', base, '-e', `trace=${calls}`, '-e', `inject=${calls}:error=EUCLEAN`];
  start(d);
  await within(40, async () => !d.child || (await status(d)).ready);
  if (!logOf(d).includes('fetching a snapshot')) throw new Error('it fetched nothing: ' + lastLine(d));
  if (d.child && await pays(net, d, 20, 'final')) return [false, 'the node is back, and takes payments'];
  say(lastLine(d));
  if (d.child) throw new Error('it runs, but takes no payment');
  return [true, 'the node exits, because it could not delete a damaged snapshot'];
});
