import { all, bug, call, cli, control, copy, cut, exec, fs, heal, main, must, right, say, sleep, testnet, until, use, wipe, within, WORK } from '../../lib/machines.mjs';
import { Load, changeRules, operator, wallet } from '../../lib/ops.mjs';
// strace gives one file the errors of a damaged inode or extent on ext4 and XFS. --control injects none.
main(async () => {
  const net = await testnet({ members: 1, nodes: 1, flags: ['--block-interval', '100ms'] }), [n] = net.nodes, books = n.home + '/data/books/';
  const snapshots = () => fs.readdirSync(books).filter(x => /^snapshot-[-\d]+$/.test(x)).sort();
  n.set('snapshot_every', 16);
  await net.start();
  await new Load(net).start();
  await until('three snapshots', 90, () => snapshots().length >= 3);
  await n.stop();
  const file = books + snapshots().pop(), stopped = [];
  await copy(n.home + '/data', WORK + '/data');
  for (const fault of ['pread64:error=EUCLEAN', 'pread64:error=EBADMSG', 'openat:error=EIO']) {
    wipe(n.home + '/data'); await copy(WORK + '/data', n.home + '/data');
    const r = await exec('strace', '-f', '-qq', '-o', '/dev/null', '-P', file, ...control ? [] : ['-e', 'inject=' + fault], 'timeout', 8, process.env.KESTREL, 'node', '--home', n.home);
    if (/node loaded/.test(r.text)) continue;
    if (!/^kestrel: .*snapshot-/m.test(r.text)) throw new Error(r.text);
    say(fault, r.text.split('\n').pop()); stopped.push(fault);
  }
  return stopped.length ? bug('one unreadable snapshot stops the start: ' + stopped) : right('the node loads');
});
