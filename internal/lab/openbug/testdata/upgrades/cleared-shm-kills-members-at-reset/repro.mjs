import { all, bug, call, cli, control, copy, cut, exec, fs, heal, main, must, right, say, sleep, testnet, until, use, wipe, within, WORK } from '../../lib/machines.mjs';
import { Load, changeRules, operator, wallet } from '../../lib/ops.mjs';
main(async () => {
  const net = await testnet({ flags: ['--epoch', '4s'] });
  await net.start();
  // What systemd-logind does (RemoveIPC=yes, its default) when an ordinary user's last session ends. The nodes' memory is left alone.
  if (!control) for (const m of net.members) for (const f of fs.readdirSync(m.memory)) wipe(`${m.memory}/${f}`);
  await net.faults({ hold_proofs: true });
  await must(cli('register', '--home', net.nodes[0].home, '--stake', 101, '--token', net.token, '--unready', '--fragile'));
  await until('a reset, or an exit', 60, async () => net.running().length < 3 || (await net.members[0].get('/v1/status')).fork > 0);
  await sleep(5);
  const dead = net.members.filter(m => !m.up);
  if (dead.length) return bug(`${dead.length} of 3 members exited at the reset: ${dead[0].tail(1)}`);
  await net.faults({});
  await until('finality', 60, () => net.finalizes(10));
  return right('every member outlived the reset');
});
