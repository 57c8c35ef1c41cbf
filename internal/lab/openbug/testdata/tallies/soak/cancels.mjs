// cancels.mjs [SECONDS] : P7 and P8 under faults. Payments wait behind a gap, and get a void or a newer rival while all is well.
// Seconds later come the faults, and each gap closes at a random moment. The loser must not pay, nor the account stick.
import fs from 'node:fs';
import { repro, cluster, sign, wallet, say, sleep, call, until } from '../../lib/cluster.mjs';
import { post, receipt, ready, told } from '../../lib/revoke.mjs';
const env = process.env, R = Math.random, pick = a => a[Math.floor(R() * a.length)], shuffled = a => [...a].sort(() => R() - .5);
repro(async () => {
  const F = +(env.FOLLOWERS ?? 3), c = cluster({ nodes: 4 + F, standby: F, members: 1, epoch: '3s', wallets: 6000, flags: ['--block-interval', '500ms', ...env.FLAGS?.split(' ') ?? []] });
  const { nodes } = c, set = () => nodes.filter(n => n.stake); await c.up();
  if (env.BALLAST) c.cli('load', '--cluster', c.dir + '/net', '--wallets', 64, '--rate', env.BALLAST, '--for', '900s', '--no-judge', '--out', c.dir + '/load.rec');
  let next = 64, wrong = 0, cases = 0, log, t0;
  const note = x => log.push(`${((Date.now() - t0) / 1000).toFixed(1)} ${x}`), restart = async (n, ms = 0, reboot) => { note(`${reboot ? 'reboot' : 'kill'} ${n.i}`); await c.stop(n); if (reboot) c.forget(n); await sleep(ms); c.start(n); };
  const reset = async changes => { const { fork } = await c.status(c.anchor); await c.faults({ hold_proofs: true }); await c.register(changes); await until('a reset', 30, async () => (await c.status(c.anchor)).fork > fork); note('reset'); await c.faults({}); };
  const swap = () => { const old = set(), others = shuffled(nodes.filter(n => !n.stake)).slice(0, 4); note(`set becomes ${others.map(n => n.i)}`); return [...others.map(n => [n, old[0].stake]), ...old.slice(4 - others.length).map(n => [n, 0])]; };
  const episodes = {
    async rolling() { for (const n of shuffled(set())) { await restart(n); await ready(n); } },
    async all() { await Promise.all(set().map(n => restart(n, R() * 1500))); },
    async three() { await Promise.all(shuffled(set()).slice(1).map(n => restart(n, R() * 1500))); },
    async one() { await restart(pick(set()), R() * 6000, R() < .3); },
    async pause() { const n = pick(nodes); note(`pause ${n.i}`); c.pause(n); await sleep(6000); c.resume(n); },
    async cut() { const n = pick(nodes), heal = c.cut([n], nodes.filter(m => m !== n)); note(`cut ${n.i}`); await sleep(6000); heal(); },
    async reset() { const n = set()[0]; await reset([[n, n.stake + 1]]); },
    async turnover() { await c.register(swap()); await sleep(9000); },
    async joiner() { const n = pick(nodes.filter(n => !n.stake)), old = pick(set()); note(`${n.i} replaces ${old.i}`); await c.register([[n, old.stake], [old, 0]]); await sleep(9000); },
  };
  while (process.uptime() < +(process.argv[2] ?? 200)) {
    await Promise.all(nodes.map(ready));
    const was = set().map(n => n.i), all = Array.from({ length: 150 }, () => { const w = wallet(next++), x = pick(nodes), isVoid = R() < .7; return { w, x, isVoid, inc: x.inc, y: isVoid ? pick(nodes) : x, voidFirst: isVoid && R() < .3, gap: sign(c.chain, w, wallet(0), 1), loser: sign(c.chain, w, wallet(1), 7, { nonce: 1 }), winner: sign(c.chain, w, isVoid ? w : wallet(2), isVoid ? 0 : 8, { nonce: 1 }) }; });
    await Promise.all(all.map(async k => { const steps = [[k.x, k.loser], [k.y, k.winner]]; for (const [n, p] of k.voidFirst ? steps.reverse() : steps) { await post(n, p); await sleep(R() * 1500); } }));
    await sleep(3000); log = []; t0 = Date.now();
    const name = pick(env.EPISODES?.split(',') ?? Object.keys(episodes)), closing = all.map(async k => { await sleep(R() * 12000); k.at = (Date.now() - t0) / 1000; await until('a gap', 60, async () => (await call(pick(nodes).api + '/v1/payments?wait=committed&timeout=3s', { body: k.gap.body })).json.height); });
    await Promise.all([episodes[name](), ...closing]); await Promise.all(nodes.map(ready));
    for (let i = 0; i < 8 && all.some(k => !k.user); i++, await sleep(1000)) for (const k of all) k.user ??= (await call(`${set()[0].api}/v1/accounts/${k.w.address}/nonces/1`)).json.receipt?.id;
    const bad = [];
    for (const k of all) {
      const kept = k.x.inc === k.inc, what = k.user === k.loser.id ? (k.isVoid ? 'CANCELLED PAID' : kept && 'OLDER RIVAL PAID') : !k.user && kept && told(await receipt(k.x, k.loser)) === 'pending' && 'STUCK';
      if (what) bad.push(`${what}: loser at ${k.x.i}, ${k.isVoid ? 'void' : 'rival'} at ${k.y.i}${k.voidFirst ? ' first' : ''}, gap closed at ${k.at}`);
    }
    say(name, `set ${was}:`, log.join(', '), '=>', bad.length); bad.slice(0, 8).forEach(b => say('    ', b)); wrong += bad.length; cases += all.length;
  }
  say(cases, 'cases');
  if (env.TALLY) fs.appendFileSync(env.TALLY, JSON.stringify({ summary: {}, counts: { 'P7 P8 a void or a newer rival wins': cases }, broken: wrong ? { 'P7 P8 cancels': wrong } : {} }) + '\n');
  if (wrong) return `${wrong} cases went wrong`;
});
