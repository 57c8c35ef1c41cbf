import fs from 'node:fs';
import crypto from 'node:crypto';
import { repro, cluster, control, call, sign, wallet, sleep, until, say } from '../../lib/cluster.mjs';
import { becomes } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 1, epoch: '10m', flags: ['--no-relay'] }), [near, ...far] = c.nodes, [anchor] = c.members, [payer, shop] = [0, 1].map(wallet);
  const terms = () => until('terms', 30, async () => (await call(`${anchor.api}/v1/terms?challenge=${crypto.randomBytes(32).toString('hex')}`, { ms: 15000 })).json.checkpoint);
  const proven = async nodes => (await c.cli('wallet', 'balance', shop.address, '--genesis', near.home + '/genesis.toml', '--anchor', anchor.api, '--node', nodes.map(n => n.api).join())).text.trim().replace(/\s+/g, ' ');
  await c.up();
  fs.cpSync(anchor.home + '/data', c.dir + '/backup', { recursive: true });
  await c.faults({ lag: Object.fromEntries(far.map(n => [n.key, '1500ms'])) });
  const p = sign(c.chain, payer, shop, 777), { json: paid } = await call(near.api + '/v1/payments?wait=final&timeout=40s', { body: p.body, ms: 45000 });
  if (paid.status !== 'final') throw new Error('the payment is not final');
  await Promise.all([c.stop(anchor), c.stop(near)]);
  say(`a payment of 777 is final at height ${paid.height}. The anchor and the one node that has read that go down`);
  // The trigger: the anchor comes back from its backup.
  if (!control) { fs.rmSync(anchor.home + '/data', { recursive: true }); fs.cpSync(c.dir + '/backup', anchor.home + '/data', { recursive: true }); }
  c.forget(anchor); c.start(anchor);
  // The first terms are stale in any case. They stay so for as long as a validator that has answered the roll call is then out of reach.
  const asked = terms(); await sleep(2500); let heal = c.cutAnchor([far[2]]);
  const first = await Promise.race([asked, sleep(6000)]) ?? (heal(), await asked);
  say(`the roll call is over. The anchor's fresh, signed terms give the checkpoint as ${first.height}`);
  await sleep(3000);
  say(`3 s later: ${(await terms()).height}. kestrel wallet balance: ${await proven(far.slice(0, 2))}`);
  heal(); await becomes(far[0], p, 'final', 60); await becomes(far[1], p, 'final', 60);
  say(`with a quorum in reach: ${(await terms()).height}. kestrel wallet balance: ${await proven(far.slice(0, 2))}`);
  if (first.height < paid.height) return `the anchor signed, as current, checkpoint ${first.height}, after it had made block ${paid.height} final`;
});
