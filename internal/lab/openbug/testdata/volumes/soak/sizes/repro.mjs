// One validator's disk grows with its ledger, and always has just the documented room. Usage: repro WALLETS NEW% ORDERS% BYTES-PER-ACCOUNT SECONDS [testnet flags]
import fs from 'node:fs';
import { binary, get, helper, listing, logOf, main, resize, room, say, scratch, sh, sleep, start, testnet, volume, voting, within } from '../../../lib/net.mjs';
const [wallets, fresh, orders, per, seconds] = process.argv.slice(2).map(Number);
await main(async () => {
  const net = await testnet(1, 0, '--epoch', '10m', '--block-interval', '300ms', '--wallets', wallets, ...process.argv.slice(7)), [node] = net.nodes, data = node.home + '/data';
  volume(data, wallets * per / .75 + 1e5);
  [net.anchor, node].forEach(start);
  await voting([node]);
  const load = helper(binary, 'load', '--cluster', net.dir, '--phases', `5000:10m:new=${fresh}`, '--orders', orders, '--no-judge', '--out', scratch + '/load.rec');
  let count = 0, still = 0;
  for (let i = 0; i < seconds && still < 25; i++) {
    await sleep(1000);
    const o = await get(node, '/v1/overview'), now = o.counters?.payments ?? 0;
    still = now && now === count ? still + 1 : 0; count = now;
    const log = fs.readdirSync(data + '/chain').filter(f => f.startsWith('anchor')).reduce((s, f) => s + (fs.statSync(`${data}/chain/${f}`, { throwIfNoEntry: false })?.size ?? 0), 0);
    if (count) resize(data, ((wallets + count * fresh / 100) * per + 48 * Math.min(count * orders / 100, Number(process.argv[8] ?? 1e9)) + log) / .75);
    if (i % 20 == 0) say(count, JSON.stringify(o.disk), room(data));
  }
  load.kill('SIGKILL');
  const ok = await within(30, async () => (await get(node, '/v1/overview')).disk?.paused === false);
  say(count, (await get(node, '/v1/overview')).disk, room(data), listing(node), sh('du', '-k', data), logOf(node).split('\n').filter(l => /ERROR|damage/.test(l)).slice(0, 5));
  return [!ok, ok ? 'it takes payments' : 'it stays paused with the documented room'];
});
