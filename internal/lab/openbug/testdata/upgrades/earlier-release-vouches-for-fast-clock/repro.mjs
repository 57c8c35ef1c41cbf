import { all, bug, call, cli, control, copy, cut, exec, fs, heal, main, must, right, say, sleep, testnet, until, use, wipe, within, WORK } from '../../lib/machines.mjs';
import { Load, changeRules, operator, wallet } from '../../lib/ops.mjs';
import { restartWithClock } from '../../lib/clock.mjs';
// Two of three members are upgraded, and one of those has a fast clock. --control upgrades all three.
main(async () => {
  const { OLD, KESTREL } = process.env;
  use(OLD);
  const net = await testnet(), [last, sound, fast] = net.members, key = WORK + '/alice.toml';
  const restart = async m => { await m.stop(); use(m === last && !control ? OLD : KESTREL); m.start(); use(KESTREL); await until('the member votes', 60, () => m.ready()); };
  await net.start();
  await changeRules(net, 'escrow=true', 'max_outflow=1000');
  await until('the escrow opens', 60, async () => (await last.get('/v1/escrow')).on);
  await restart(sound); await restart(last);
  await must(cli('wallet', 'new', '--key', key, '--test-wallet', 0));
  const alice = await must(cli('wallet', 'address', '--key', key)), claim = () => cli('wallet', 'claim', alice, '--timeout', '10s', '--devnet', net.dir);
  const claimed = () => until('the books', 30, async () => (await sound.get('/v1/escrow')).claimed);
  await must(cli('wallet', 'withdraw', 5000, '--key', key, '--id', 'out-1', '--no-claim', '--devnet', net.dir));
  await claim();
  if (await claimed() !== '1000') throw new Error('the first claim did not pay the cap');
  await restartWithClock(fast, 7200);
  for (let i = 0, leader; i < 12 && (await sleep(1.5), leader = await net.leader()) !== fast; i++) { if (i % 2) { await leader.kill(); await sleep(2); } await restart(leader); }
  say('the leader is', (await net.leader()).name, (await claim()).text);
  const total = await claimed();
  return total === '1000' ? right('the cap holds') : bug(`claims took ${total} within minutes, with a max_outflow of 1000 an hour`);
});
