// The only holder returns with damage in records that hold no revoked payment. Arguments: batches between snapshots, and the records, counted from the first revoked payment's or "last".
import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep, until } from '../../lib/cluster.mjs';
import { send, receipt, revoke, told, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 3, standby: 2, members: 1, epoch: '3s', flags: ['--snapshot-every', process.argv[2]] }), [holder, ...joiners] = c.nodes, ps = [];
  await c.up();
  for (let i = 0; i < 9; i++) await send(holder, sign(c.chain, wallet(30 + i), wallet(20), 1), 'final');
  await revoke(c, [holder], joiners, async () => { for (let i = 0; i < 4; i++) { ps.push(sign(c.chain, wallet(i), wallet(20), 1)); await send(holder, ps[i], 'committed'); } await sleep(2500); });
  const file = holder.home + '/data/books/batches-000001.log', data = fs.readFileSync(file), at = [];
  for (let i = 28; i < data.length; i += 8 + data.readUInt32BE(i)) at.push(i);
  const first = at.findLastIndex(i => i < data.indexOf(Buffer.from(ps[0].body.signature, 'hex')));
  for (const w of process.argv[3].split(',')) data[(w == 'last' ? at.at(-1) : at[first - w]) + 2] ^= 1;
  fs.writeFileSync(file, data); c.start(holder);
  const states = async n => (await Promise.all(ps.map(p => receipt(n, p)))).map(told).join();
  await until('back', 70, async () => await states(joiners[0]) + await states(holder) == 'final,final,final,final'.repeat(2)).catch(() => {});
  say(process.argv.slice(2).join(' '), await states(holder), await states(joiners[0]));
});
