// A validator leaves, its machine reboots, and it registers again. The anchor dies just after that. With --control it dies once the node votes.
import fs from 'node:fs';
import tcp from 'node:net';
import { control, edit, get, main, pays, say, sleep, start, stop, testnet, until, voting } from '../../lib/net.mjs';

await main(async () => {
  const net = await testnet(5, 0, '--epoch', '10m', '--block-interval', '200ms'), [a, b] = net.nodes, back = net.nodes[4];
  // Its calls take 2 s to reach the anchor, within the 4 s by which a node may lag. That decides a race.
  tcp.createServer(near => {
    const far = tcp.connect(7100, '127.0.0.1');
    near.on('data', bytes => setTimeout(() => far.destroyed || far.write(bytes), 2000)).on('error', () => {}).on('close', () => far.destroy());
    far.on('error', () => {}).on('close', () => near.destroy()).pipe(near);
  }).listen(7199, '127.0.0.1');
  start(back);
  const memory = `/dev/shm/kestrel-${process.getuid()}`, witness = await until('a witness', 20, () => fs.existsSync(memory) && fs.readdirSync(memory)[0]);
  [net.anchor, ...net.nodes.slice(0, 4)].forEach(start);
  await voting(net.nodes);

  await net.register(back, 0);
  await until('it has left', 30, async () => (await get(b, '/v1/overview')).validators === 4);
  if (!await pays(net, b, 20, 'final')) throw new Error('no payment after the leave');
  await stop(back, 'SIGTERM');
  fs.rmSync(`${memory}/${witness}`); // as a reboot does
  edit(back, text => text.replace(':7100', ':7199'));
  start(back);
  await net.ready([back]);
  edit(back, text => text.replace(':7199', ':7100')); // for the command only
  await sleep(5000);

  await net.register(back, 100); // with no flag, so the command finds it fit to vote
  if (control) await voting([back]);
  await stop(net.anchor);
  await sleep(8000);
  if (!await pays(net, b, 15, 'committed')) throw new Error('no payment commits while the anchor is down');
  const seen = await get(back, '/v1/overview');
  say(`the anchor is down; the set has ${seen.validators} validators; the one that came back has the stake ${seen.stake}, and`, seen.voting ? 'votes' : `waits for ${seen.waiting}`);
  await stop(a);
  const goesOn = await pays(net, b, 25, 'committed');
  say('with one of the other four stopped, a payment', goesOn ? 'commits' : 'does not commit');
  if (!goesOn) return [true, 'a returning validator got its seat before it could vote, so one stopped validator of five halts the chain while the anchor is down'];
  [net.anchor, a].forEach(start);
  await voting(net.nodes, 60);
  return [false, 'the chain went on without one validator, and all five vote once the anchor is back'];
});
