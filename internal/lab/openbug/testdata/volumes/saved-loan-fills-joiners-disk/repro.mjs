// A reset seats a joiner that borrows the state. Its disk is as large as those of the old validators, and over the documented size.
// With --control its disk is large.
import { books, cli, control, get, listing, logOf, main, must, pays, resize, room, say, scratch, sleep, start, status, stop, testnet, until, volume, voting, warnings, wipe, within } from '../../lib/net.mjs';
const { DISK = 62e6, ORPHANS = 18000, EVERY = 16, STAKE = 150, BARE } = process.env;

await main(async () => {
  const net = await testnet(3, 1, '--epoch', '5s', '--block-interval', '300ms', '--wallets', 530000, '--snapshot-every', EVERY), [a, b, joiner] = net.nodes;
  for (const n of net.nodes) volume(n.home + '/data', control && n === joiner ? 400e6 : DISK); // a snapshot takes 25.4 MB
  if (BARE) wipe(joiner, 'accounts.csv');
  [net.anchor, a, b].forEach(start);
  await voting([a, b]);
  if (!await pays(net, a, 20, 'final')) throw new Error('no first payment');
  if (EVERY < 100) await until('a base', 60, () => books(a, /^snapshot/).length);
  await net.faults({ hold_proofs: true });
  await cli('load', '--cluster', net.dir, '--nodes', a.api, '--wallets', 800, '--rate', 6000, '--for', `${ORPHANS / 6000}s`, '--drain', '2s', '--no-judge', '--out', scratch + '/load.rec');
  const old = await get(a, '/v1/overview');
  say(`an old validator has ${old.unanchored_payments} unanchored payments, and the disk`, JSON.stringify(old.disk));
  await net.register(joiner, STAKE, '--fragile', '--unready');
  await until('a reset', 40, async () => (await get(a, '/v1/overview')).fork > 0 || /reset/.test(logOf(a)));
  start(joiner);
  await net.faults({});
  await until('a loan', 30, () => logOf(joiner).includes('took the state at the carried tip'));
  const works = seconds => within(seconds, async () => await pays(net, a, 10, 'final') && (await status(joiner)).ready);
  const tell = async () => { for (const n of [a, joiner]) { const o = await get(n, '/v1/overview'); say(`node ${n.i}: height ${o.height}, final ${o.final_height}`, JSON.stringify(o.disk), await warnings(n), listing(n, /snapshot|head/)); } };
  let well = await works(125);
  await tell();
  if (well) return [false, 'the joiner is ready, and new payments become final'];
  say('a new payment at an old validator becomes final:', !!await pays(net, a, 10, 'final'));
  await stop(joiner, 'SIGTERM');
  start(joiner);
  say('a restart helps:', !!await works(20));
  resize(joiner.home + '/data', 400e6);
  say('a larger disk helps:', !!await works(20));
  return [true, 'the joiner is stuck, with its saved head in the room that the orphans need'];
});
