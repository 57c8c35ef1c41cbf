// Makes a chain old enough for a summary. Its first 8,500 blocks are made while every process sees a clock that is
// three hours earlier (clock.c). That only spares a wait of 70 minutes: no program or file is changed.
import { WORK, all, exec, fs, must, say, testnet, until } from './machines.mjs';
import { changeRules } from './ops.mjs';
export async function earlyNet({ members = 1, nodes }) {
  const source = new URL('clock.c', import.meta.url).pathname;
  fs.writeFileSync(WORK + '/clock.map', 'LINUX_2.6 { global: __vdso_clock_gettime; local: *; };');
  await must(exec('cc', '-O2', '-shared', '-fPIC', '-nostdlib', '-fno-stack-protector', '-DOFFSET=-10800', `-Wl,--hash-style=both,--version-script=${WORK}/clock.map`, '-o', WORK + '/vdso.so', source));
  await must(exec('cc', '-O2', '-shared', '-fPIC', '-o', WORK + '/loader.so', source));
  fs.mkdirSync(WORK + '/net');
  await must(exec('mount', '-t', 'tmpfs', 'net', WORK + '/net')); // for quick blocks
  Object.assign(process.env, { LD_PRELOAD: WORK + '/loader.so', WRONG_CLOCK: WORK + '/vdso.so' });
  const net = await testnet({ members, nodes, flags: ['--standby', nodes - 1, '--block-interval', '0s', '--epoch', '6s'] });
  net.nodes.forEach((n, i) => { n.follower = i > 0; n.set('retain', "'64KiB'"); });
  net.expires = Math.floor(Date.now() / 1000) - 10800 + 3000;
  return net;
}
export async function age(net) {
  await until('8,500 blocks', 900, async () => (await all(net.nodes.filter(n => n.up), n => n.get('/v1/status'))).every(s => s.final_height > 8500));
  await changeRules(net, 'block_interval=300ms');
  const running = [...net.nodes, ...net.members].filter(p => p.up);
  await all(running, p => p.stop());
  delete process.env.LD_PRELOAD;
  for (const n of net.nodes) n.set('snapshot_every', 16); // so that they go on pruning at this slow pace
  for (const p of running) p.start();
  await net.whole();
  net.summary = await until('a summary', 60, async () => (await net.members[0].get('/v1/log?from=0&summary=0&limit=1')).summary?.last);
  if (!await net.finalizes(60)) throw new Error('the aged chain makes nothing final');
  say(`three hours on, the anchor's summary ends at block ${net.summary.proof.height}`);
}
