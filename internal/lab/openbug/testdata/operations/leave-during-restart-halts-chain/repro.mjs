import { bug, control, main, right, say, sleep, testnet } from '../../lib/machines.mjs';
import { register } from '../../lib/ops.mjs';
main(async () => {
  const net = await testnet({ members: 1, nodes: 7, flags: ['--epoch', '10s'] }), leaver = net.nodes[4];
  await net.start();
  for (const n of net.nodes.slice(5)) await n.kill();
  await sleep(12);
  if (!await net.finalizes(20)) throw new Error('five of seven make nothing final');
  say('two of seven are down, and the chain goes on');
  if (!control) await leaver.stop(); // the command comes during a restart
  const answer = await register(net, leaver, 0).catch(e => e);
  if (!control) leaver.start();
  if (answer instanceof Error) { if (/--fragile/.test(answer.message)) return right(answer.message); throw answer; }
  say(answer);
  await sleep(30);
  return await net.finalizes(45) ? right('the chain goes on') : bug('register exited 0 without --fragile, and the chain has halted: ' + (await net.nodes[0].warnings()).map(w => w.message).join(' '));
});
