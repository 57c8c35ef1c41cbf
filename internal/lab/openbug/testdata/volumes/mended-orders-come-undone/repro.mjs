// One bit flips among the orders in the base of a large ledger. The node mends that, runs on, and is restarted cleanly.
// With --control the bit is among the accounts. It needs about 6 GB of memory, and some minutes.
import fs from 'node:fs';
import { binary, books, control, edit, flip, get, helper, logOf, main, resize, room, say, scratch, sleep, start, status, stop, testnet, until, volume, voting, wallet, warnings, within } from '../../lib/net.mjs';

await main(async () => {
  const accounts = 38.25e6, net = await testnet(1, 0, '--epoch', '30m', '--block-interval', '300ms', '--wallets', accounts, '--snapshot-every', 4), [node] = net.nodes, data = node.home + '/data';
  const snapshots = () => books(node, /^snapshot-[-\d]+$/), balance = async () => (await get(node, `/v1/accounts/${wallet(0).address}`)).final?.balance;
  const mends = () => logOf(node).split('\n').filter(line => line.includes('written again')), size = f => fs.statSync(f, { throwIfNoEntry: false })?.size;
  const load = (...flags) => helper(binary, 'load', '--cluster', net.dir, '--wallets', 400, '--for', '10m', '--no-judge', '--out', scratch + '/load.rec', ...flags);
  volume(data, 4.4e9); // a base takes 1.84 GB
  edit(node, text => text.replace("retain = '2GiB'", "retain = '0'"));
  [net.anchor, node].forEach(start);
  await voting([node], 400);
  const first = await until('a base', 120, () => snapshots()[0]), oldest = books(node, /^batches-.*log/)[0], sender = load('--orders', 5, '--rate', 50000);
  await until('it prunes', 120, () => !fs.existsSync(oldest));
  sender.kill('SIGKILL');
  await sleep(6000);
  // Any joiner's base has orders. To get such a base, the node is made to write its first anew.
  flip(first, size(first) - 40);
  await until('a new base', 60, () => mends().length);
  resize(data, 3.55e9);
  const [base] = snapshots();
  if (size(base) < accounts * 48 + 100000) throw new Error('the base has no orders');
  await sleep(5000);

  flip(base, accounts * 48 + (control ? -100 : 100));
  say('flipped a bit;', room(data).free, 'bytes free; warnings', await warnings(node));
  await until('it mends', 60, () => mends().length > 1);
  // The node is stopped once the mending file has gone in the usual way, 32 snapshots later.
  for (let count = 0; count !== mends().length;) {
    count = mends().length;
    if (count > 8) throw new Error('each time it found the damage again at once');
    say(mends().at(-1).replace(/\[.*\]/, '[...]'));
    const patch = base.replace(/snapshot-[-\d]+$/, mends().at(-1).match(/snapshot-[-\d]+/)[0]);
    await until('the mending file goes', 300, () => !fs.existsSync(patch));
  }
  const before = await balance(), seen = await warnings(node);
  await stop(node, 'SIGTERM');
  say(`stopped after ${mends().length} mends of that one bit, with the warnings`, seen);
  const from = logOf(node).length, lost = () => logOf(node).slice(from).includes('no snapshot is sound');
  start(node);
  await until('a verdict', 300, async () => lost() || ((await status(node)).ready && await balance() === before));
  say(logOf(node).slice(from).split('\n').filter(line => line.includes('repaired')).map(line => line.replace(/\[.*\]/, '[...]')).join('\n'));
  return [lost(), lost() ? 'the node said that it had mended the damage, and a clean restart loses the only ledger' : 'the final balances outlast the restart'];
});
