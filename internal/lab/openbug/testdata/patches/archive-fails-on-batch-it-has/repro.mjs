import { execFileSync } from 'node:child_process'; import fs from 'node:fs';
import { repro, cluster, control, sign, wallet, say, sleep, call, until, bytes, BULK } from '../../lib/cluster.mjs';
import { send, receipt, told, becomes } from '../../lib/revoke.mjs';
import { spoil, logOf } from '../../lib/damage.mjs';
repro(async () => {
  const c = cluster({ nodes: 2, standby: 1, members: 1, epoch: '128s', flags: ['--block-interval', '100ms', '--snapshot-every', 16], tune: (i, s) => i ? s.replace('keep = false', 'keep = true') : s.replace("'2GiB'", "'64KiB'") }), [n, archive] = c.nodes;
  fs.mkdirSync(n.home + '/data', { recursive: true }); execFileSync('mount', ['-t', 'tmpfs', '-o', 'size=64m,mode=700', 'x', n.home + '/data']); // for small files of batches
  process.prependListener('exit', () => execFileSync('umount', ['-l', n.home + '/data']));
  await c.up();
  const shop = wallet(20), p = sign(c.chain, wallet(0), shop, 1), payer = wallet(1);
  await send(n, p, 'final'); await becomes(archive, p, 'final');
  for (let i = 0; i < 8; i++) { await call(n.api + '/v1/payments', { body: bytes(Array.from({ length: 1000 }, () => sign(c.chain, payer, wallet(2), 1))), headers: BULK }); await sleep(500); }
  await until('the validator prunes the batch', 60, async () => (await receipt(n, p)).status !== 'final');
  if (!control) spoil(archive, p);
  const ask = async () => [told(await receipt(archive, p)), (await call(`${archive.api}/v1/accounts/${shop.address}/payments?version=2&status=final&cursor=start`)).code].join();
  if (await until('an answer', 90, async () => await ask() === 'final,200' || void await sleep(1000)).catch(() => false)) return;
  const before = await ask();
  say(logOf(c, archive).at(-1), JSON.stringify((await call(archive.api + '/v1/overview')).json.warnings));
  await c.stop(archive); fs.rmSync(archive.home + '/data', { recursive: true }); c.start(archive); await becomes(archive, p, 'final');
  return `for 90 s the archive answers ${before} for a final payment and its payee's page. With data/ emptied it answers ${await ask()}, so archive/ had the batch all along`;
});
