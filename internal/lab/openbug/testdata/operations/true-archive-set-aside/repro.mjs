import { WORK, all, bug, control, copy, fs, main, right, say, sleep, testnet, until, wipe, within } from '../../lib/machines.mjs';
import { Load, receipt, replaceKey, validators } from '../../lib/ops.mjs';
main(async () => {
  const net = await testnet({ members: 1, nodes: 5, flags: ['--standby', 1, '--snapshot-every', 8, '--block-interval', '300ms', '--epoch', '5s'] });
  const [anchor] = net.members, archive = net.nodes[4], backup = WORK + '/backup';
  archive.follower = true; archive.set('keep', true);
  for (const n of net.nodes) n.set('retain', "'64KiB'"); // stands for the default's 70 minutes
  await net.start();
  const load = await new Load(net, 30).start();
  await copy(anchor.home, backup);
  const old = await until('a final payment', 20, () => load.sent.find(p => p.receipt?.status === 'final'));
  await until('the validators prune it', 60, async () => (await all(validators(net), n => receipt(n, old))).every(r => r.code >= 400));
  load.paused = true;
  say('only the archive has the first payment:', (await receipt(archive, old)).json.status);
  await all(validators(net), n => n.kill());
  await sleep(1);
  const { epoch } = await archive.get('/v1/overview');
  await until("the archive reads the next epoch's entry", 30, async () => (await archive.get('/v1/overview')).epoch > epoch);
  await archive.kill(); await anchor.powerOff();
  wipe(anchor.home); await copy(backup, anchor.home);
  for (const p of [anchor, ...validators(net)]) p.start();
  await net.whole();
  if (!await net.finalizes(60)) throw new Error('no finality after the restore');
  say('after an outage, the anchor is restored and the validators are back');
  if (!control) { await replaceKey(net); say("the anchor's key is replaced, since its old disk has left the operator's hands"); }
  // The archive comes back during a restart of the anchor. What follows is a race, so it is tried from the same disk a few times.
  await copy(archive.home, WORK + '/disk');
  const isWhole = () => within(45, async () => (await receipt(archive, old)).json.status === 'final');
  for (let tries = 1; ; tries++) {
    await anchor.stop(); archive.start(); await sleep(2 + Math.random()); anchor.start();
    await until('the archive is ready', 200, () => archive.ready());
    if (!await isWhole()) { say('at try', tries); break; }
    if (tries === 8) return right('the archive kept the final payment in 8 tries');
    await archive.stop(); wipe(archive.home); await copy(WORK + '/disk', archive.home);
  }
  const r = await receipt(archive, old);
  say(archive.tail(99).split('\n').filter(l => /afresh|aside/.test(l)).join('\n'));
  return bug(`the archive answers ${r.code} (${r.headers['kestrel-covers'].slice(71)}), and archive/ holds ${fs.readdirSync(archive.home + '/archive').filter(f => /^retired/.test(f))}`);
});
