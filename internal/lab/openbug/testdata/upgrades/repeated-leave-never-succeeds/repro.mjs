import { all, bug, call, cli, control, copy, cut, exec, fs, heal, main, must, right, say, sleep, testnet, until, use, wipe, within, WORK } from '../../lib/machines.mjs';
import { Load, changeRules, operator, wallet } from '../../lib/ops.mjs';
// --control lowers the stake to 1, and not to 0.
main(async () => {
  const net = await testnet({ members: 1, flags: ['--epoch', '12s'] });
  await net.start();
  await all(net.nodes.slice(2), n => n.stop());
  const leave = () => cli('register', '--home', net.nodes[3].home, '--stake', control ? 1 : 0, '--token', net.token, '--fragile');
  let r = await leave();
  say(r.code, r.text);
  if (r.code === 0) throw new Error('the first run succeeded');
  net.nodes[2].start();
  await until('the registration is anchored', 90, async () => (await net.members[0].get('/v1/status')).registrations?.anchored > 0);
  for (let i = 0; i < 3; i++, await sleep(1)) { r = await leave(); say(r.code, r.text); if (r.code === 0) return right('the repeat succeeds'); }
  return bug('the leave is anchored, and the advised repeat fails: ' + r.text);
});
