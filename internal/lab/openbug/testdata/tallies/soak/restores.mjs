// restores.mjs SECONDS SEED : restores the anchor again and again under load at the default pace, and exits 10 if a final block or receipt is lost.
// MEMBERS is the anchor's size (1), VALIDATORS the set's (4) and RATE the payments a second (150). SIGNERS=1 gives each validator a signer, and the first a standby.
import fs from 'node:fs';
import crypto from 'node:crypto';
import { cluster, repro, call, sleep, sign, wallet, until, say, draws, blockHash } from '../../lib/cluster.mjs';
const env = process.env, [seconds, seed] = process.argv.slice(2).map(Number), size = +(env.MEMBERS ?? 1), count = +(env.VALIDATORS ?? 4), rate = +(env.RATE ?? 150);
const draw = draws(seed), pick = a => a[Math.floor(draw() * a.length)], upTo = ms => sleep(draw() * ms), shuffled = a => a.map(x => [draw(), x]).sort((x, y) => x[0] - y[0]).map(x => x[1]);

await repro(async () => {
  const wrong = [], counts = {}, tally = (what, n = 1) => counts[what] = (counts[what] ?? 0) + n, fail = what => { say('WRONG', what); wrong.push(what); };
  const signers = env.SIGNERS ? { nodes: count + 1, standby: 1, signed: [...Array(count).keys()], twins: { [count]: 0 } } : { nodes: count };
  const c = cluster({ ...signers, members: size, epoch: '3s', onExit: (p, code) => fail(`${p.i} exited with ${code}`) }), { nodes, members, anchor } = c, validators = nodes.slice(0, count);
  await c.up();
  let going = true, top = 0, faults = {};
  const every = (ms, f) => (async () => { for (; going; await sleep(ms)) await f(); })(), anyNode = () => nodes[Math.floor(Math.random() * nodes.length)];

  // ---- All that anyone calls final. The anchor's own readers hear of blocks that no node has heard of yet.
  const blocks = new Map(), receipts = new Map(), payers = Array.from({ length: 30 }, (_, i) => ({ ...wallet(i), open: new Map() }));
  const sawFinal = (height, hash) => { if ((blocks.get(height) ?? hash) !== hash) fail(`two final blocks at height ${height}`); blocks.set(height, hash); top = Math.max(top, height); };
  for (const m of members) {
    let from;
    every(0, async () => {
      from ??= (await c.status(m)).entries;
      const r = from && await call(`${m.api}/v1/log?from=${from}&wait=1s`, { ms: 1500 });
      if (!r?.json?.entries?.length) { from = undefined; return sleep(50); }
      for (const e of r.json.entries) { from = e.index + 1; if (e.proof) sawFinal(e.proof.height, blockHash(e.proof)); }
    });
  }
  const terms = () => call(`${anchor.api}/v1/terms?challenge=${crypto.randomBytes(32).toString('hex')}`, { ms: 1000 });
  every(30, async () => {
    const known = top, r = await terms();
    if (r.code !== 200) return;
    tally('terms'); sawFinal(r.json.checkpoint.height, blockHash(r.json.checkpoint));
    if (r.json.checkpoint.height < known) { fail(`the anchor signed terms at height ${r.json.checkpoint.height}, after ${known} was final`); await sleep(2000); }
  });
  const sawReceipt = x => {
    if (x.status !== 'final') return;
    const place = `${x.fork}/${x.height}/${x.batch}/${x.index}`;
    if ((receipts.get(x.id) ?? place) !== place) fail(`payment ${x.id} was final in two places`);
    receipts.set(x.id, place);
  };
  let paying = true;
  every(50, () => {
    const w = payers[Math.floor(Math.random() ** 2 * payers.length)];
    if (!paying || w.open.size > 300) return;
    const ps = Array.from({ length: Math.ceil(rate / 20) }, () => sign(c.chain, w, payers[0], 1));
    for (const p of ps) w.open.set(p.id, p);
    (async () => {
      for (; going && ps.some(p => w.open.has(p.id)); await sleep(1000)) {
        const n = anyNode(), post = () => call(n.api + '/v1/payments', { body: ps.map(p => p.body) });
        if ((await post()).code !== 200 || (await call(`${n.api}/v1/payments/${ps.at(-1).id}?wait=final&timeout=8s`, { ms: 9000 })).json.status !== 'final') continue;
        const r = await post();
        if (r.code === 200) for (const x of r.json) { sawReceipt(x); if (x.status === 'final') w.open.delete(x.id); }
      }
    })();
  });
  // A restart clears the anchor's faults.
  every(40, () => c.faults(faults));

  const backups = [], swap = (p, from) => { fs.rmSync(p.home + '/data', { recursive: true, force: true }); if (from) fs.cpSync(from + '/data', p.home + '/data', { recursive: true }); };
  async function backUp() {
    const to = members.map(m => `${c.dir}/backup-${backups.length}-${m.i}`), results = await Promise.all(members.map((m, i) => c.cli('group', 'backup', '--home', m.home, '--to', to[i])));
    if (results.every(r => !r.code)) backups.push(to); else to.forEach(d => fs.rmSync(d, { recursive: true, force: true }));
  }
  const rises = async (what, blocks) => { const from = top; await until(what, 90, () => top >= from + blocks); };
  const register = () => { const n = pick(validators); return until('a registration', 30, async () => (await c.register([[n, n.stake + 1]])).code === 200); };
  const isVoting = async n => (await call(n.api + '/metrics', { raw: true, ms: 1500 })).json.includes?.('\nkestrel_voting 1');
  async function round() {
    // Nodes that read the log late acknowledge commits, and never hear that those became final.
    const lag = pick([0, 1500, 3000]); faults = { lag: lag ? Object.fromEntries(nodes.map(n => [n.key, lag + 'ms'])) : {} };
    if (!backups.length || draw() < .5) await backUp();
    // Node 1 keeps its disk, since a wiped node may skip to a snapshot, and some node must have every block at the end.
    const few = Math.floor((count - 1) / 3), order = shuffled(validators), behind = order.splice(0, draw() < .5 ? few : 0), wiped = order.splice(0, draw() < .5 ? few : 0).filter(n => n.i !== 1), away = order.splice(0, draw() < .5 ? few : 0);
    const both = g => g.flatMap(n => n.twin ? [n, n.twin] : [n]), heal = c.cut(both(behind), [...nodes.filter(n => !both(behind).includes(n)), ...members]);
    if (draw() < .3) { await register(); tally('registrations just before'); await upTo(600); } else { await rises('blocks before the restore', 5); await upTo(500); }

    const killed = [...new Set([...both(wiped), ...draw() < .3 ? nodes : nodes.filter(() => draw() < .25)])], how = pick(['newest', 'newest', 'any', 'mixed', 'empty', 'restart']), known = top;
    await Promise.all([...members, ...killed].map(p => c.stop(p)));
    const hide = c.cut(both(away), [...nodes.filter(n => !both(away).includes(n)), ...members]), old = pick(backups); heal();
    if (how !== 'restart') members.forEach((m, i) => swap(m, { newest: backups.at(-1), any: old, mixed: pick([...backups, undefined]) }[how]?.[i]));
    if (draw() < .5) for (const m of members) { c.forget(m); fs.rmSync(`${c.dir}/cache-${m.i}`, { recursive: true, force: true }); }
    both(wiped).forEach(n => swap(n));
    // Held proofs keep provers from mending a loss unseen.
    const holds = draw() < .7; faults = { hold_proofs: holds };
    say(how, JSON.stringify({ known, lag, holds, behind: behind.map(n => n.i), wiped: wiped.map(n => n.i), away: away.map(n => n.i), killed: killed.map(n => n.i) }));
    for (const p of shuffled([...members, ...killed])) { c.start(p); await upTo(100); }
    if (draw() < .2) { await upTo(4500); await Promise.all(members.map(m => c.stop(m))); members.forEach(c.start); tally('kills in the roll call'); }

    // A wiped node may be unable to answer, and the one that is away is then needed.
    const signs = async () => (await terms()).code === 200;
    await until('terms', 12, signs).catch(() => { tally('waits for the absent'); hide(); return until('terms after a restore', 90, signs); });
    if (holds && draw() < .4) { const { fork } = await until('a status', 30, async () => { const s = await c.status(anchor); return s.checkpoint && s; }); await register(); await until('a reset', 40, async () => (await c.status(anchor)).fork > fork); tally('resets just after'); }
    await sleep(300); faults = {}; hide();
    await rises('blocks after the restore', 3);
    for (const n of validators) await until(`node ${n.i} voting`, 90, async () => await isVoting(n) || n.twin && await isVoting(n.twin));
    tally(how === 'restart' ? 'restarts' : 'restores'); tally('validators killed', killed.length); tally('validators wiped', wiped.length);
  }
  try {
    while (process.uptime() < seconds && !wrong.length) await round();
    paying = false; await until('every payment is final', 90, () => payers.every(w => !w.open.size));
  } catch (e) {
    fail(e.message); for (const p of [...members, ...nodes]) say(p.i, JSON.stringify((await call(p.api + '/readyz')).json));
  }
  going = false; await sleep(1500);

  // ---- Each node that has a block or a receipt has the one that was called final, and some node has each.
  const ask = (route, f) => Promise.all(nodes.map(n => call(n.api + route))).then(rs => rs.filter(r => r.code === 200).map(r => f(r.json)));
  const holds = (what, got, want) => { if (!got.length || got.some(x => x !== want)) wrong.push(`${what} was ${want}, and is now ${got}`); };
  for (const [height, hash] of blocks) holds(`final block ${height}`, await ask(`/v1/blocks/${height}`, b => b.hash), hash);
  const all = [...receipts];
  await Promise.all(Array.from({ length: 8 }, async () => { for (let r; r = all.pop();) holds(`receipt ${r[0]}`, await ask(`/v1/payments/${r[0]}`, x => `${x.status} ${x.fork}/${x.height}/${x.batch}/${x.index}`), 'final ' + r[1]); }));
  holds('the evidence', await ask('/v1/evidence', x => x.evidence.length), 0);
  console.log(JSON.stringify({ ...counts, 'final blocks': blocks.size, 'final receipts': receipts.size }));
  return wrong.length && `${wrong.length} wrong, such as: ${wrong[0]}`;
});
