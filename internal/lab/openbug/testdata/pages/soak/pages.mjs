#!/usr/bin/env node
// Pages through accounts in Go and TypeScript at mixes of honest nodes, under load, and compares with the archive's raw list.
// Nodes: p pruned, l pruned and 4 s behind the anchor, f keeps all, a archive, o the program in $OLD, d down, h paused.
import('../../lib/rig.mjs').then(({ repro, testnet, typescript, say, fs, wallet, sign, call, cli, sleep, brief, goTool, exec }) => repro(async () => {
  const cp = await import('node:child_process'), tool = await goTool('subscriber'), SECS = +process.env.SECS || 60;
  const ts = await typescript(), net = await testnet({ standby: 3, flags: ['--block-interval', '300ms', '--snapshot-every', 32] });
  const [p, l, f, q, a, o, h] = net.nodes;
  for (const node of [p, l, q, a]) node.set('retain', "'0B'");
  a.set('keep', 'true');
  await net.start([p, l, f, q, a, h]);
  if (process.env.OLD) { const c = cp.spawn(process.env.OLD, ['node', '--home', o.home], { stdio: 'ignore' }); process.on('exit', () => c.kill('SIGKILL')); } else o.start();
  const urls = { p: p.api, l: l.api, f: f.api, q: q.api, a: a.api, o: o.api, h: h.api, d: 'http://127.0.0.1:7098' };
  await net.faults({ lag: { [l.key]: '4s' } });
  const w = [0, 1, 2, 3].map(wallet), fresh = wallet(500), quiet = wallet(501), all = [...w, fresh], pick = x => x[Math.random() * x.length | 0];
  let amount = 1000, going = true; const genesis = p.home + '/genesis.toml';
  const c0 = (await a.get(`/v1/accounts/${fresh.address}/payments?status=final&version=2`)).next;
  await call(p.api + '/v1/payments', { body: [sign(net.chain, w[0], quiet, 77).body] });
  const subs = ['pd', 'dp', 'pl', 'lp', 'ph', 'hp', 'pq', 'ld', 'l', 'op', 'dhla'].map(async m => [m, await exec(tool, [genesis, net.anchor.api, [...m].map(x => urls[x]).join(), fresh.address, c0, SECS + 40])]);
  const load = (async () => { while (going) { await call(f.api + '/v1/payments', { body: Array.from({ length: 2 }, () => sign(net.chain, pick(w), pick(all), Math.random() < .1 ? 2n ** 62n : amount++, { reference: pick([0, 0, 7]) }).body) }); await sleep(150); } })();
  const t0 = Date.now(); await sleep(3000); h.child.kill('SIGSTOP'); await sleep(17000);
  say('old:', brief((await call(o.api + '/readyz')).text));
  const truth = async (x) => { let rows = [], page = { next: '', more: true }; while (page.more) { const r = await a.get(`/v1/accounts/${x.address}/payments?version=2&limit=1000&cursor=${page.next}`); if (!r.payments) { await sleep(100); continue; } page = r; rows.push(...page.payments); } return rows; };
  const stats = {}, end = Date.now() + SECS * 1000; let bad = 0;
  await Promise.all(Array.from({ length: 14 }, async () => { while (Date.now() < end) {
    const mix = pick(['a', 'ap', 'pa', 'pqa', 'ad', 'da', 'pd', 'pq', 'af', 'la', 'al', 'ld', 'lp', 'fp', 'ao', 'po', 'ah', 'hap', 'aa', 'dpa']), nodes = [...mix].map((x, i) => mix === 'aa' && i ? urls.a.replace('127.0.0.1', 'localhost') : urls[x]);
    const x = pick([w[1], fresh, quiet]), lang = pick(['go', 'go', 'ts']), newest = pick([true, false]), limit = pick([20, 50, 1000]), final = lang === 'ts' || pick([true, false]);
    const time = () => t0 + Math.random() * (Date.now() - t0) | 0, span = [0, 0].map(() => Math.floor(t0 + Math.random() * (Date.now() - t0))).sort();
    const [since, until, ref] = lang === 'go' ? [pick([0, 0, span[0]]), pick([0, 0, span[1]]), pick([0, 0, 7])] : [0, 0, 0], sent = lang === 'ts' && pick([false, false, true]);
    const want = r => (!ref || +r.payment.reference === ref) && (!sent || r.payment.from === x.address) && +new Date(r.receipt.time) >= since && (!until || +new Date(r.receipt.time) < until);
    const before = (await truth(x)).filter(r => want(r) && ['final', 'dropped'].includes(r.receipt.status));
    const what = JSON.stringify({ mix, lang, acct: x === fresh ? 'fresh' : x === quiet ? 'quiet' : 'w', newest, limit, final, since: !!since, until: !!until, ref, sent });
    const got = [], s = stats[mix] ??= { lists: 0, errors: 0, wrong: 0, slowest: 0 }; let from = 1, n = 0;
    try {
      const client = lang === 'ts' && new ts.Client({ genesis: ts.parseGenesis(fs.readFileSync(genesis, 'utf8')), anchor: net.anchor.api, nodes });
      for (let page = { more: true }; page.more; n++) {
        if (Date.now() > end + 10000) return;
        const t = Date.now();
        if (client) { page = await client.history(x.address, { cursor: page.next, newestFirst: newest, limit, sentOnly: sent }, { signal: AbortSignal.timeout(15000) }); got.push(...page.rows.map(r => r.payment.signature)); from = Math.max(from, Number(page.fromHeight)); }
        else {
          const r = await cli('wallet', 'history', x.address, '--json', '--limit', limit, '--genesis', genesis, '--anchor', net.anchor.api, '--node', nodes.join(), ...final ? ['--final'] : [], ...newest ? [] : ['--oldest'], ...page.next ? ['--cursor', page.next] : [], ...ref ? ['--reference', ref] : [], ...since ? ['--from', new Date(since).toISOString()] : [], ...until ? ['--to', new Date(until).toISOString()] : []);
          if (r.code) throw new Error(r.text);
          page = JSON.parse(r.out); got.push(...page.payments.map(r => r.payment.signature)); from = Math.max(from, page.from_height);
        }
        s.slowest = Math.max(s.slowest, Date.now() - t);
      }
      const after = (await truth(x)).filter(want).map(r => r.payment.signature); if (newest) got.reverse();
      const places = got.map(g => after.indexOf(g)), missing = before.filter(r => (/[af]/.test(mix) || r.receipt.height >= from) && !got.includes(r.payment.signature));
      s.lists++;
      if (missing.length || places.some((v, i) => v < 0 || v <= places[i - 1])) { s.wrong++; bad++; say('WRONG', what, `pages ${n} from ${from} got ${got.length} missing ${missing.length} at ${missing[0]?.receipt.height}..${missing.at(-1)?.receipt.height} of ${before.at(-1)?.receipt.height}, extra ${places.filter(v => v < 0).length}`); }
    } catch (e) { if (/[af]/.test(mix) || !/can't tell|name an archive|refused: gone/.test(e.message)) { s.errors++; say('ERROR', what, 'page', n, e.message.replace(/\s+/g, ' ').replace(/too few nodes.*?span|allow more.*?to 1/g, '…').slice(0, 330)); } }
  } }));
  going = false; await load;
  const done = await Promise.all(subs), paid = (await truth(fresh)).filter(r => r.receipt.status === 'final'), at = new Map(paid.map(r => [r.payment.amount, +new Date(r.receipt.time)]));
  for (const [m, r] of done) { const rows = [...r.out.matchAll(/paid (\d+) (\d+)/g)], ok = rows.map(x => x[1]).join() === paid.map(r => r.payment.amount).join(); bad += !ok; say('subscribe', m, ok, rows.length, paid.length, 'latest', Math.max(...rows.map(x => x[2] - at.get(x[1]))), ok ? '' : brief(r.out.slice(r.out.indexOf('end'))) + brief(r.err)); }
  console.table(stats);
  if (bad) return `${bad} lists differ`;
}));
