import fs from 'node:fs';
import { repro, cluster, control, sign, wallet, say, sleep, until, call } from '../../lib/cluster.mjs';
import { send, told, receipt } from '../../lib/revoke.mjs';
repro(async () => {
  const c = cluster({ nodes: 5, standby: 4, members: 1, epoch: '15s', onExit: (p, code) => say(p.i, 'exits with', code) }), [old, ...joiners] = c.nodes, [node] = joiners, [a] = c.members;
  await c.up();
  await c.stop(old, 'SIGTERM');
  fs.cpSync(old.home + '/data', old.home + '-backup', { recursive: true });
  if ((await c.register([...joiners.map(n => [n, 100]), [old, 0]])).code !== 200) throw new Error('a registration failed');
  await sleep((await c.status(a)).next_deadline - Date.now() - 1500); // the chain is halted, and no reset has come yet
  await c.faults({}); // any command, so that the stop counts from here
  await c.stop(a, 'SIGTERM');
  const first = { i: a.i, home: a.home }; // each i is a machine, with its own /dev/shm and cache
  fs.cpSync(a.home, a.home + '-moved', { recursive: true });
  c.start(Object.assign(a, { i: 'b', home: a.home + '-moved' })); c.start(old);
  say('four joiners are registered in the place of the founder, and the anchor has moved to a second machine');
  await sleep(5000);
  await send(node, sign(c.chain, wallet(1), wallet(3), 5), 'final');
  await c.stop(old, 'SIGTERM');
  const paid = sign(c.chain, wallet(2), wallet(3), 5), r = await send(node, paid, 'final');
  say('the joiners make a payment final at height', r.height);
  if (!control) fs.rmSync(old.home + '/data', { recursive: true });
  if (!control && process.env.BACKUP) fs.renameSync(old.home + '-backup', old.home + '/data');
  await Promise.all([a, ...joiners].map(p => c.stop(p)));
  c.start(Object.assign(a, first)); c.start(old);
  say('the second machine is lost and the joiners are down. The anchor starts on its first machine, and the retired founder runs');
  await sleep(10000);
  const s = await c.status(a);
  say('the anchor', s.waiting ? 'waits' : 'SIGNS', 'at height', s.checkpoint.height);
  joiners.forEach(c.start);
  const back = await until('', 20, async () => { const s = await c.status(a); return !s.waiting && s.checkpoint?.height > r.height && (await c.status(node)).final_height > r.height + 3; }).catch(() => false);
  say('with the joiners back, the payment is', told(await receipt(node, paid)), JSON.stringify((await c.status(a)).checkpoint?.height));
  if (back) return;
  for (const i of [a.i, node.i]) console.log(fs.readFileSync(`${c.dir}/${i}.log`, 'utf8').split('\n').slice(-4).join('\n'));
  if (s.waiting) throw new Error('the chain did not go on');
  return 'the anchor signed a second history, without waiting for the set that its own log had registered';
});
