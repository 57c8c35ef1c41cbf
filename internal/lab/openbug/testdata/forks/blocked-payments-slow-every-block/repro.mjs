import fs from 'node:fs';
import { repro, cluster, control, sign, wallet, say, sleep, until, call, bytes, BULK } from '../../lib/cluster.mjs';
import { revoke, send, becomes } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 3, standby: 2, members: 1, epoch: '3s', wallets: 2000 }), [old, ...joiners] = c.nodes, [node] = joiners;
  await c.up();
  const shop = wallet(0), crowd = Array.from({ length: 500 }, (_, i) => wallet(1000 + i)), count = +(process.env.COUNT ?? 480000);
  const bulk = ps => until('a post', 30, async () => (await call(old.api + '/v1/payments', { body: bytes(ps), headers: BULK })).code === 200);
  let marker;
  await revoke(c, [old], joiners, async () => {
    await bulk(crowd.map(w => sign(c.chain, w, shop, 1, { life: control ? 1800 : 6 }))); // the trigger: each sender's first payment expires
    for (let i = 0; i < count; i += 4000) await bulk(crowd.flatMap(w => Array.from({ length: 8 }, () => sign(c.chain, w, shop, 1))));
    await send(old, sign(c.chain, crowd.at(-1), shop, 1), 'committed');
    await send(old, marker = sign(c.chain, wallet(4), shop, 1), 'committed');
  });
  c.start(old); await becomes(node, marker, 'final', 120);
  say('the last orphan has been read'); await sleep(10000);
  const cpu = () => fs.readFileSync(`/proc/${node.child.pid}/stat`, 'utf8').split(' ').slice(13, 15).reduce((sum, ticks) => sum + ticks / 100, 0);
  const began = Date.now(), used = cpu(), { height } = await c.status(node), waits = [];
  for (let i = 10; Date.now() < began + 30000; i++) { const t = Date.now(); await send(node, sign(c.chain, wallet(i), shop, 1), 'final', 30).catch(() => {}); waits.push(Date.now() - t); }
  const seconds = (Date.now() - began) / 1000, blocks = (await c.status(node)).height - height;
  if (Number.isNaN(blocks)) throw new Error('no status');
  say(`${blocks} blocks in ${seconds} s, for ${(cpu() - used).toFixed(1)} s of one validator's CPU. Lone payments waited ${waits.slice(0, 12)} ms`);
  if (blocks < seconds / 2) return `blocked payments slow an idle chain to ${blocks} blocks in ${seconds} s`;
});
