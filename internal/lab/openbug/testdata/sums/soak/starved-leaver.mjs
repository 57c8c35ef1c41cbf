// The only holder of a blocked payment restarts on a starved core, and must never say may_stop. STARTS and NICE vary that.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep, call, control } from '../../lib/cluster.mjs';
import { revoke, send, becomes, receipt, ready } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '3s', flags: ['--block-interval', '300ms'] }), [old, ...set] = c.nodes, [node] = set;
  const friend = wallet(0), payer = wallet(1), shop = wallet(2); await c.up();
  const blocked = sign(c.chain, payer, shop, 100, { nonce: 1 }), marker = sign(c.chain, friend, shop, 1);
  await revoke(c, [old], set, async () => { for (const p of [sign(c.chain, payer, shop, 1, { life: 3 }), blocked, marker]) await send(old, p, 'committed'); });
  c.start(old); await becomes(node, marker, 'final'); await ready(old); await sleep(2000);
  const core = /Cpus_allowed_list:.*?(\d+)\n/.exec(fs.readFileSync('/proc/self/status', 'utf8'))[1];
  fs.writeFileSync(old.binary = c.dir + '/starved', `#!/bin/sh\nexec taskset -c ${core} nice -n ${process.env.NICE ?? 12} ${c.binary} "$@"\n`, { mode: 0o755 }); old.env = { GOMAXPROCS: '8' };
  const hog = control ? null : spawn('timeout', ['170', 'taskset', '-c', core, 'sh', '-c', 'while :; do :; done'], { stdio: 'ignore' }); process.on('exit', () => hog?.kill());
  let starts = 0;
  for (let i = 0; i < +(process.env.STARTS ?? 8); i++) {
    await c.stop(old); c.start(old);
    let readies = 0, said = false, needed = false, isReady = false;
    for (const end = Date.now() + 15000; Date.now() < end && !isReady; await sleep(2)) { const { json } = await call(old.api + '/v1/overview', { ms: 1000 }); said ||= json.may_stop; isReady = json.ready && ++readies > 10; needed = json.still_needed ?? needed; }
    say('after a start it', said ? 'said may_stop' : 'never said may_stop', 'and ends with still_needed', needed); starts += +!!said;
  }
  hog?.kill(); await ready(old);
  if ((await receipt(old, blocked)).status !== 'reverted') throw new Error('the payment is not blocked');
  if (starts) return `in ${starts} of 8 starts, the only holder of a blocked payment said that it is free to stop`;
});
