// A lone validator starts with one failed read or opening of each of its files in turn, and then with none. It must lose nothing.
import fs from 'node:fs';
import * as k from '../../../lib/net.mjs';
await k.main(async () => {
  const net = await k.testnet(1, 0, '--epoch', '30m', '--block-interval', '200ms', '--wallets', 40000, '--snapshot-every', 32), [node] = net.nodes;
  k.volume(node.home + '/data', 400e6);
  [net.anchor, node].forEach(k.start);
  await k.voting([node]);
  await k.cli('load', '--cluster', net.dir, '--rate', 6000, '--for', '15s', '--senders', 500, '--no-judge', '--out', k.scratch + '/load.rec');
  await net.faults({ hold_proofs: true });
  const kinds = new Map();
  for (const f of k.sh('find', node.home + '/data', node.home + '/signer', '-type', 'f').trim().split('\n').sort()) { const kind = f.replace(/\d+/g, ''); kinds.set(kind, [kinds.get(kind)?.[0] ?? f, f]); }
  const payer = k.wallet(39999);
  for (const file of new Set([...kinds.values()].flat())) for (const fault of ['pread64,read:when=1', 'pread64,read:when=2+', 'openat:when=1+']) {
    const p = k.sign(net.chain, payer, k.wallet(0), 1);
    if (!await k.reaches(node, p, 20, 'committed', 'final')) return [true, 'it takes no payment'];
    await k.stop(node, 'SIGTERM');
    node.under = ['strace', '-D', '-f', '-qq', '--seccomp-bpf', '-o', k.scratch + '/trace', '-P', file, '-e', 'trace=' + fault.split(':')[0], '-e', `inject=${fault}:error=EIO`];
    k.start(node);
    await k.within(6, async () => !node.child || (await k.status(node)).ready);
    k.say(file.slice(node.home.length), fault, fs.readFileSync(k.scratch + '/trace', 'utf8').split('INJECTED').length - 1, node.child ? await k.receipt(node, p) : 'exits');
    await k.stop(node, 'SIGTERM');
    node.under = undefined;
    k.start(node);
    if (!await k.within(20, async () => k.paid(await k.receipt(node, p)))) return [true, `then ${await k.receipt(node, p)}: ${k.lastLine(node)}`];
  }
  return [false, 'nothing was lost'];
});
