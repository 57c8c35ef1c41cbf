import { all, bug, call, cli, control, copy, cut, exec, fs, heal, main, must, right, say, sleep, testnet, until, use, wipe, within, WORK } from '../../lib/machines.mjs';
import { Load, changeRules, operator, wallet } from '../../lib/ops.mjs';
import { restartWithClock } from '../../lib/clock.mjs';
// --control gives the member the right time.
main(async () => {
  const net = await testnet(), [first, odd, third] = net.members, key = WORK + '/alice.toml';
  await net.start();
  await changeRules(net, 'escrow=true', 'max_outflow=1000');
  await until('the escrow opens', 60, async () => (await first.get('/v1/escrow')).on);
  await must(cli('wallet', 'new', '--key', key, '--test-wallet', 0));
  const alice = await must(cli('wallet', 'address', '--key', key));
  await restartWithClock(odd, control ? 0 : 15);
  await sleep(5);
  const check = await net.group('status', '--check');
  say(check.code, check.text, JSON.stringify(await net.nodes[0].warnings()));
  if (check.code !== 0 && /clock/i.test(check.text)) return right('the check names the clock');
  await must(check);
  await third.stop();
  await sleep(5); // its last hello counts for a moment
  await until('finality', 60, () => net.finalizes(10));
  const r = await exec('timeout', 40, process.env.KESTREL, 'deposit', alice, 5, '--id', 1, ...operator(net));
  return r.code === 0 ? right('the deposit is taken') : bug(`the check said that one more member can fail, and then no deposit is taken (${r.code}): ${r.text}`);
});
