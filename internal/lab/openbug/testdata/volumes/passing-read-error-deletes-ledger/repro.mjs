// A validator on a small disk can't read its base during one start. No byte is damaged, and the next start has no fault.
// With --control the disk is made large before that start. With --no-fault the disk stays small and every read works.
import fs from 'node:fs';
import { binary, books, control, get, helper, listing, logOf, main, resize, room, say, scratch, sleep, start, status, stop, testnet, until, volume, voting, wallet, warnings, within } from '../../lib/net.mjs';

await main(async () => {
  const net = await testnet(1, 0, '--epoch', '10m', '--block-interval', '200ms', '--wallets', 200000), [node] = net.nodes, data = node.home + '/data';
  const snapshots = () => books(node, /^snapshot-[-\d]+$/), balance = async () => (await get(node, `/v1/accounts/${wallet(0).address}`)).final?.balance;
  volume(data, 36e6); // 135 bytes for each account, beside two margins
  [net.anchor, node].forEach(start);
  await voting([node]);
  const load = helper(binary, 'load', '--cluster', net.dir, '--rate', 6000, '--for', '10m', '--no-judge', '--out', scratch + '/load.rec');
  const oldest = await until('a batch', 40, () => books(node, /^batches-/)[0]);
  await until('it prunes', 120, () => !fs.existsSync(oldest));
  await sleep(3000);
  load.kill('SIGKILL');
  await sleep(2000);
  const before = await balance();
  say(`final balance ${before}, ${room(data).free} bytes free, warnings`, await warnings(node));
  await stop(node, 'SIGTERM');
  say('before:', listing(node, /snapshot/));

  if (control) resize(data, 400e6);
  const base = snapshots()[0], from = logOf(node).length;
  if (!process.argv.includes('--no-fault')) node.under = ['strace', '-D', '-f', '-qq', '--seccomp-bpf', '-o', scratch + '/trace', '-P', base, '-e', 'trace=pread64', '-e', 'inject=pread64:error=EIO:when=1'];
  start(node);
  await sleep(12000);
  say('warnings', await warnings(node));
  await stop(node, 'SIGTERM');
  if (node.under) say('reads that failed:', fs.readFileSync(scratch + '/trace', 'utf8').split('INJECTED').length - 1);
  say(logOf(node).slice(from).split('\n').filter(l => /WARN|ERROR/.test(l)).slice(0, 8).join('\n'));
  say('after:', listing(node, /snapshot/) || 'no snapshot');
  node.under = undefined;
  start(node);
  const kept = await within(25, async () => (await status(node)).ready && await balance());
  if (!kept && fs.existsSync(base)) throw new Error('it has its base, but is not ready');
  return [!kept, kept ? 'the ledger outlasts the read error' : 'the node deleted its sound snapshots, and the final ledger is gone for good'];
});
