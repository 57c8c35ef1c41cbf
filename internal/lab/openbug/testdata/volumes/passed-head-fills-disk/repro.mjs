// Proofs are held up while payments go on, so a validator saves its head state. Then all becomes final.
// With --control the same payments are made, but no proof is held up.
import fs from 'node:fs';
import { books, cli, control, get, listing, main, pays, say, scratch, start, status, stop, testnet, until, volume, voting, warnings } from '../../lib/net.mjs';
const { DISK = 72e6, COUNT = 180000, EVERY = 1024 } = process.env;

await main(async () => {
  const net = await testnet(4, 0, '--epoch', '10m', '--block-interval', '300ms', '--wallets', 530000, '--snapshot-every', EVERY), [a, , , d] = net.nodes;
  volume(d.home + '/data', DISK); // a snapshot takes 25.4 MB
  [net.anchor, ...net.nodes].forEach(start);
  await voting(net.nodes);
  if (!await pays(net, d, 20, 'final')) throw new Error('no first payment');
  if (EVERY < 100) await until('a base', 60, () => books(d, /^snapshot/).length);
  if (!control) await net.faults({ hold_proofs: true });
  await cli('load', '--cluster', net.dir, '--nodes', a.api, '--senders', 800, '--rate', 6000, '--for', `${COUNT / 6000}s`, '--drain', '12s', '--no-judge', '--out', scratch + '/load.rec');
  const tell = async () => { for (const n of [a, d]) { const o = await get(n, '/v1/overview'); say(`node ${n.i}: height ${o.height}, final ${o.final_height}, ${o.unanchored_payments} unanchored`, JSON.stringify(o.disk), await warnings(n), listing(n, /snapshot|head/)); } };
  await tell();
  await net.faults({});
  const works = seconds => pays(net, d, seconds, 'final');
  const well = await works(70);
  await tell();
  if (well) return [false, 'the validator takes payments again'];
  await stop(d, 'SIGTERM');
  start(d);
  say('a restart helps:', !!await works(20));
  await stop(d, 'SIGTERM');
  books(d, /^head-/).forEach(f => fs.rmSync(f));
  start(d);
  say('deleting the saved head helps:', !!await works(30));
  return [true, 'proofs have landed for 70 s, and the validator is still full'];
});
