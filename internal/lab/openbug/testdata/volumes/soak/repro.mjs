// Five validators on disks of several sizes, under load, with kills, pauses, cuts, wipes, damage, filled disks and resets. Usage: repro SECONDS. $OLD is a release to begin with.
import fs from 'node:fs';
import * as k from '../../lib/net.mjs';
const { say, sleep, get } = k, pick = a => a[Math.floor(Math.random() * a.length)];
await k.main(async () => {
  const net = await k.testnet(5, 0, '--epoch', '6s', '--block-interval', '300ms', '--wallets', 100000, '--snapshot-every', 32, '--order-table', 65536), { nodes } = net;
  const sizes = [22e6, 24e6, 28e6, 45e6, 200e6];
  nodes.forEach((n, i) => k.volume(n.home + '/data', sizes[i]));
  if (process.env.OLD) for (const n of nodes) n.under = ['bash', '-c', 'exec "$OLD" "$@"'];
  [net.anchor, ...nodes].forEach(k.start);
  for (const n of nodes) n.under = undefined;
  await k.voting(nodes);
  const load = k.helper(k.binary, 'load', '--cluster', net.dir, '--rate', 2000, '--for', '30m', '--orders', 8, '--senders', 90000, '--no-judge', '--out', k.scratch + '/load.rec');
  // The record: one payer pays 1 to a fresh account, so each final balance and receipt can be checked against all others.
  const payer = k.wallet(99999), payee = k.wallet(7e6), wrong = [], atHeight = new Map(); let finals = 0, going = true;
  const paying = (async () => { while (going) { const p = k.sign(net.chain, payer, payee, 1); while (going) if (await k.reaches(pick(nodes), p, 2, 'final')) { finals++; break; } } })();
  (async () => { for (;; await sleep(50)) { const n = pick(nodes), f = (await get(n, `/v1/accounts/${payee.address}`)).final; if (!f) continue;
    if (+f.balance > payer.nonce || (atHeight.get(f.height) ?? f.balance) !== f.balance) wrong.push(`node ${n.i} says ${JSON.stringify(f)}`); atHeight.set(f.height, f.balance); } })();
  const harm = n => { const f = pick([k.books(n, /^snapshot-[-\d]+$/)[0], pick(k.books(n, /snapshot-[-\d]+$|^head-\d+$/))]), how = pick(['body', 'body', 'manifest', 'cut', 'delete']);
    try { const size = fs.statSync(f).size; how == 'delete' ? fs.rmSync(f) : how == 'cut' ? fs.truncateSync(f, size >> 1) : k.flip(f, how == 'body' ? Math.floor(Math.random() * size) : size - 30); say(' ', how, f.split('/').at(-1), size); } catch {} };
  const faults = {
    kill: async n => { await k.stop(n); await sleep(Math.random() * 12000); k.start(n); },
    killInSave: async n => { await new Promise(done => { const w = fs.watch(n.home + '/data/books', (_, f) => /snapshot.*tmp/.test(f) && (w.close(), done())); setTimeout(done, 8000); }); await k.stop(n); k.start(n); },
    pause: async n => { n.child?.kill('SIGSTOP'); await sleep(6000); n.child?.kill('SIGCONT'); },
    cut: async n => { k.cut([n], nodes.filter(m => m !== n)); await sleep(6000); k.heal(); },
    harm, harmAgain: harm,
    harmStopped: async n => { if (n.i == 4) return; await k.stop(n); harm(n); k.start(n); await faults.killInSave(n); },
    wipe: async n => { if (n.i == 4) return; await k.stop(n); k.wipe(n, ...fs.readdirSync(n.home + '/data').map(f => 'data/' + f), ...n.i % 2 ? ['accounts.csv'] : []); k.start(n); },
    fill: async n => { const f = n.home + '/data/other'; try { fs.writeFileSync(f, Buffer.alloc(Math.max(0, k.room(n.home + '/data').free - pick([0, 3e5, 2e6])))); } catch {} await sleep(5000); fs.rmSync(f); },
    reset: async () => { say((await net.faults({ hold_proofs: true })).code); k.cli('register', '--home', nodes[4].home, '--stake', nodes[4].stake + 1 + Math.floor(Math.random() * 9), '--token', net.anchor.token, '--fragile'); await sleep(14000); await net.faults({}); },
  };
  await sleep(process.env.OLD ? 40000 : 15000);
  if (process.env.OLD) for (const n of nodes) { await k.stop(n); k.start(n); await sleep(2000); }
  const tell = async () => say((await Promise.all(nodes.map(async n => { const o = await get(n, '/v1/overview'); return `${o.fork}/${o.height} ${(o.warnings ?? []).map(w => w.code)}`; }))).join(' | '));
  for (const end = Date.now() + 1000 * (process.argv[2] ?? 200); Date.now() < end; await sleep(3000)) {
    const name = pick(Object.keys(faults)), n = pick(nodes);
    say(name, n.i); await faults[name](n);
    for (const m of nodes) if (m.died !== undefined) { wrong.push(`node ${m.i} exited: ${k.lastLine(m)}`); say(wrong.at(-1)); k.start(m); }
    if (Math.random() < .3) await tell();
  }
  load.kill('SIGKILL'); going = false; await paying;
  await Promise.all(nodes.map(async n => { if (!await k.within(70, async () => { const o = await get(n, '/v1/overview'), s = await k.status(n); return s.ready && s.voting && !o.disk?.paused && !o.disk?.damaged && +(await get(n, `/v1/accounts/${payee.address}`)).final?.balance >= finals; }))
    wrong.push(`node ${n.i} is stuck: ${JSON.stringify((await get(n, '/v1/overview')).disk)} ${k.listing(n)} ${k.sh('du', '-k', n.home + '/data')} ${k.lastLine(n)}`); }));
  await tell();
  return [wrong.length, `${finals} final payments checked. ${wrong.slice(0, 9).join('\n')}`];
});
