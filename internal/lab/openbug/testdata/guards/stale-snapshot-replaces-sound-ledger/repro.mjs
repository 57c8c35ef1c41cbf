// A validator can't read its base during one start, and its only peer has been down for long. No byte is damaged.
// With --control that peer stays down. With --no-fault it comes back, and every read works.
import fs from 'node:fs';
import { binary, books, control, get, helper, listing, logOf, main, say, scratch, sleep, start, status, stop, testnet, until, volume, voting, wallet, warnings, within } from '../../lib/net.mjs';
const four = process.argv.includes('--four');

await main(async () => {
  const net = await testnet(four ? 4 : 2, four ? 0 : 1, '--epoch', '10m', '--block-interval', '200ms', '--wallets', 200000, '--snapshot-every', 16);
  const stale = net.nodes.at(-1), nodes = net.nodes.slice(0, -1), [node] = nodes;
  const snapshots = n => books(n, /^snapshot-[-\d]+$/), balance = async () => (await get(node, `/v1/accounts/${wallet(0).address}`)).final?.balance;
  nodes.forEach(n => volume(n.home + '/data', 34e6));
  [net.anchor, ...net.nodes].forEach(start);
  await voting(nodes);
  const load = helper(binary, 'load', '--cluster', net.dir, '--nodes', node.api, '--rate', 5000, '--for', '10m', '--no-judge', '--out', scratch + '/load.rec');
  await until('the peer has snapshots', 60, () => snapshots(stale).length > 2);
  await stop(stale, 'SIGTERM');
  await sleep(3000);
  const newest = nodes.map(n => books(n, /^batches-/).at(-1));
  await until('it prunes past the peer', 120, () => !newest.some(f => fs.existsSync(f)));
  await sleep(3000);
  load.kill('SIGKILL');
  await sleep(2000);
  say(`final height ${(await status(node)).final_height}, balance ${await balance()}`);
  await Promise.all(nodes.map(n => stop(n, 'SIGTERM')));
  say('before:', listing(node, /snapshot/), '\nthe peer:', listing(stale, /snapshot/));

  const bases = nodes.map(n => snapshots(n)[0]), last = snapshots(node).at(-1), from = logOf(node).length;
  if (!process.argv.includes('--no-fault')) nodes.forEach((n, i) => { n.under = ['strace', '-D', '-f', '-qq', '--seccomp-bpf', '-o', `${scratch}/trace${i}`, '-P', bases[i], '-P', bases[i].replace('snapshot-', 'copy-snapshot-'), '-e', 'trace=pread64', '-e', 'inject=pread64:error=EIO:when=1']; });
  nodes.forEach(start);
  if (!control) start(stale);
  await sleep(25000);
  say('warnings', await warnings(node));
  await Promise.all(nodes.map(n => stop(n, 'SIGTERM')));
  if (node.under) say('reads that failed:', fs.readFileSync(scratch + '/trace0', 'utf8').split('INJECTED').length - 1);
  say(logOf(node).slice(from).split('\n').filter(l => /snapshot/.test(l)).slice(0, 10).join('\n'));
  say('after:', listing(node, /snapshot/) || 'no snapshot');
  nodes.forEach(n => { n.under = undefined; start(n); });
  const kept = await within(30, async () => (await status(node)).ready && await balance());
  if (!kept) say(logOf(node).split('\n').slice(-8).join('\n'));
  if (!kept && fs.existsSync(last)) throw new Error('it has its snapshot, but is not ready');
  return [!kept, kept ? 'the ledger outlasts that start' : 'the node deleted its sound snapshots, and the final ledger is gone for good'];
});
