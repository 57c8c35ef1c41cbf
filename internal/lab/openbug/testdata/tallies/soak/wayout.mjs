// wayout.mjs SEED : tries to halt a sound chain, to steal and to be paid twice, by forced withdrawals and a closing. It uses the commands, as docs/forcing.md and docs/closing.md give them.
import fs from 'node:fs';
import http from 'node:http';
import { cluster, repro, call, sleep, sign, wallet, until, say, draws } from '../../lib/cluster.mjs';
const draw = draws(+process.argv[2]), pick = a => a[Math.floor(draw() * a.length)], WALLETS = 10, START = 10n ** 12n;

await repro(async () => {
  const wrong = [], must = (holds, what) => { say(holds ? 'ok' : 'WRONG', holds ? what.split('\n')[0] : what); if (!holds) wrong.push(what); };
  const c = cluster({ nodes: 4, epoch: '2s', wallets: WALLETS, onExit: (p, code) => must(false, `${p.i} exited with ${code}`) }), { nodes, members, anchor } = c;
  await c.up();
  // The wallets reach the anchor through a proxy, which keeps each forced withdrawal and claim for a thief.
  const overheard = [], proxy = http.createServer((req, res) => {
    const parts = [];
    req.on('data', d => parts.push(d)).on('end', async () => {
      const body = parts.length ? Buffer.concat(parts) : undefined;
      if (/withdrawals|claims/.test(req.url)) overheard.push({ route: req.url, body: JSON.parse(body) });
      const r = await call(anchor.api + req.url, { method: req.method, body, raw: true, ms: 20000 });
      r.code ? res.writeHead(r.code, { 'content-type': 'application/json' }).end(r.json) : res.destroy();
    });
  }).listen(7000, '127.0.3.1');
  const chain = ['--genesis', 'net/genesis.toml', '--anchor', 'http://127.0.3.1:7000'], reach = [...chain, '--node', nodes.map(n => n.api).join()];
  const run = (key, ...args) => c.cli('wallet', ...args, '--key', key + '.toml', ...reach, '--timeout', '90s'), address = {};
  const done = async (...args) => { const r = await run(...args); if (r.code) throw new Error(`${args}: ${r.text}`); return r; };
  const refused = async (what, ...args) => { const r = await run(...args); must(r.code === 1, `${what} is refused: ${r.text.trim().split('\n').at(-1).slice(0, 200)}`); };
  for (const name of [...Array(WALLETS).keys(), 'heir', 'hot', 'shop', 'thief']) address[name] = /\b[0-9a-f]{64}\b/i.exec((await c.cli('wallet', 'new', '--key', name + '.toml', ...name >= 0 ? ['--test-wallet', name] : [])).text)[0];
  const raw = name => address[name].toLowerCase(), books = () => until('the books', 60, async () => { const r = await call(anchor.api + '/v1/escrow'); return r.code === 200 && r.json; });

  // ---- The payer of real money, by the two rules of docs/closing.md
  const paid = new Map(); let going = true, closing, next = 0, cursor = '';
  const act = (id, to, amount) => { if (paid.has(id) && paid.get(id).amount !== BigInt(amount)) must(false, `${id} has two amounts`); if (!paid.has(id)) paid.set(id, { to, amount: BigInt(amount) }); };
  const paidTo = name => [...paid.values()].reduce((sum, p) => sum + (name === undefined || p.to === raw(name) ? p.amount : 0n), 0n);
  const payOut = async () => {
    const closed = closing ?? (await call(anchor.api + '/v1/escrow')).json.closed?.id;
    for (let r; !closing && (r = await call(`${anchor.api}/v1/movements?from=${next}`)).code === 200;) {
      for (const m of r.json.movements) { next = m.number + 1; if (m.kind === 'claim') act('claim ' + m.number, m.to, m.amount); }
      if (!r.json.movements.length) { closing = closed; break; }
    }
    const r = closing && await call(`${anchor.api}/v1/payouts?after=${cursor}`);
    if (r?.code !== 200) return;
    if (r.json.closing !== closing) return must(false, 'the anchor shows a second closing');
    cursor = r.json.next; for (const p of r.json.payouts) act(p.id, p.to, p.amount);
  };
  (async () => { for (; going; await sleep(200)) await payOut(); })();
  let deposited = 0n, deposits = 0;
  const deposit = async (tries = 200) => {
    const body = { id: 'd' + (1000 + deposits++), to: raw(9), amount: '5000' };
    while (tries--) if ((await call(anchor.api + '/v1/deposits?as_read=true', { body, headers: c.auth })).code === 200) return deposited += 5000n; else await sleep(300);
    return body;
  };
  const replay = () => Promise.all(overheard.map(({ route, body }) => call(anchor.api + route, { body, ms: 15000 })));
  const backUp = name => Promise.all(members.map(m => c.cli('group', 'backup', '--home', m.home, '--to', `${name}-${m.i}`)));
  async function restore(name) {
    await Promise.all(members.map(m => c.stop(m)));
    for (const m of members) if (name) { fs.rmSync(m.home + '/data', { recursive: true }); fs.cpSync(`${c.dir}/${name}-${m.i}/data`, m.home + '/data', { recursive: true }); }
    members.forEach(c.start);
  }
  const settled = () => until('settling', 90, async () => { const b = await books(); return b.on && b.settled === b.supply.movements && !b.unconfirmed; });
  await c.enact('escrow=true', 'max_outflow=1000000', 'opening_fee=3', 'close_after=10s'); await settled(); await backUp('early');

  // ---- Keys that have no right
  const soon = new Date(Date.now() + 864e5).toISOString().replace(/\.\d+/, ''), out = ['--to', address.thief, '--id', 'theft', '--force'];
  await Promise.all([
    done(1, 'grant', 'make', 'hot', '--signers', address.hot, '--limit', 1000, '--period', '1d').then(() => done(1, 'control', '--signers', address.heir, '--need', 1, '--cosigner', 'heir.toml')),
    done(2, 'grant', 'make', 'ride', '--hold', 700, '--payee', address.shop, '--until', soon),
    done(3, 'withdraw', 400, '--id', 'left', '--no-claim'),
  ]);
  await refused('a replaced key', 1, 'withdraw', 50, ...out);
  await refused('a hot key', 'hot', 'withdraw', 50, '--account', address[1], ...out);
  await refused('reserved money', 2, 'withdraw', START - 300n, ...out);
  await refused('an amount that wraps with its fee', 2, 'withdraw', 2n ** 64n - 1n, ...out);
  const plain = sign(c.chain, wallet(4), wallet(5), 9); await call(nodes[0].api + '/v1/payments?wait=final', { body: plain.body });

  // ---- Forced and ordinary withdrawals race under one ID, amid faults, while a thief posts every call again.
  const reset = async () => {
    const { fork } = await until('a status', 60, async () => { const s = await c.status(anchor); return s.checkpoint && s; });
    await c.faults({ hold_proofs: true }); await sleep(1000); await c.register([[nodes[1], nodes[1].stake + 1]]);
    await until('a reset', 12, async () => (await c.status(anchor)).fork > fork).catch(() => {}); await until('proofs', 30, async () => (await c.faults({})).code === 200);
  };
  const bounce = async p => { await c.stop(p); await sleep(2000); c.start(p); }, faults = [reset, () => restore('early'), () => bounce(pick(members)), () => bounce(pick(nodes)), reset, () => restore()];
  let owed = 0n;
  for (const [i, fault] of faults.entries()) {
    const racers = [[5, true], [5, true], [5], [4, true], [4, true], [6, true], [6]].map(async ([key, force]) => {
      await sleep(draw() * 1500);
      const line = ['withdraw', 100 + key, '--to', address.shop, '--id', 'race' + i, '--no-record', ...force ? ['--force'] : [], ...key === 4 ? ['--unused-id'] : []];
      for (let tries = 0, r; (r = await run(key, ...line)).code; tries++) if (say('again:', r.text.trim().slice(-250)), tries > 2) throw new Error(r.text);
    });
    await Promise.all([...racers, deposit(), sleep(draw() * 1000).then(fault), sleep(1500).then(replay)]); await replay(); await settled(); await done('shop', 'claim'); await sleep(1000);
    must(paidTo('shop') === (owed += 315n), `race ${i} has paid ${paidTo('shop')} of ${owed}`);
  }
  const forced = overheard.find(x => x.route === '/v1/withdrawals').body, forgeries = [{ to: raw('thief') }, { amount: '99999' }, { account: raw(7) }, { expiry: forced.expiry + 1 }, { warrant: '' }];
  for (const change of forgeries) must((await call(anchor.api + '/v1/withdrawals', { body: { ...forced, ...change } })).code === 422, `a forced withdrawal with another ${Object.keys(change)} is refused`);
  for (const key of [4, 5]) { const r = await done(key, 'history', '--csv'), balance = (await call(`${nodes[0].api}/v1/accounts/${raw(key)}`)).json.final.balance; must(r.text.includes(`,${balance}`), `the statement of ${key} ends at its balance`); }
  must(!(await c.cli('escrow', ...reach)).code, 'the books balance');

  // ---- A sound chain stays open: idle, short of a validator, and through an outage of the anchor that is longer than all its waits.
  await c.stop(nodes[3]); await deposit(); await Promise.all(members.map(m => c.stop(m))); await sleep(45000); members.forEach(c.start); await sleep(50000);
  must(!(await books()).closed, 'a sound chain stays open');
  fs.cpSync(nodes[3].home, c.dir + '/stale', { recursive: true }); c.start(nodes[3]); await settled(); await backUp('late');

  // ---- The validators die, with a payment, a claim, a deposit and a forced withdrawal on their way.
  await c.faults({ hold_proofs: true }); await done(7, 'pay', address.thief, 777, '--wait', 'committed', '--as-read');
  const stranded = run(8, 'withdraw', 55, '--id', 'last', '--force'); await Promise.all([deposit(), done(3, 'claim')]); await sleep(1000);
  await Promise.all(nodes.map(n => c.stop(n))); await c.faults({});
  const unconfirmed = await deposit(1), closed = await until('the closing', 120, async () => (await books()).closed); await stranded;
  if ((await call(anchor.api + '/v1/deposits?as_read=true', { body: unconfirmed, headers: c.auth })).code === 200) deposited += 5000n;
  const proofs = home => c.cli('escrow', 'proofs', '--home', home, ...c.operator.slice(0, 2)), stale = await proofs('stale'), lines = (await proofs(nodes[0].home)).text.split('\n').filter(l => l[0] === '{');
  must(stale.code === 1, 'an old disk gives no proofs: ' + stale.text.trim().slice(-200)); fs.writeFileSync(c.dir + '/proofs', lines.join('\n') + '\n');
  const claim = (key, ...args) => c.cli('wallet', 'claim', ...args, '--key', key + '.toml', ...chain, '--proofs', 'proofs', '--timeout', '60s');
  for (const [key, account] of [[1, 1], ['hot', 1], ['shop', 2], ['thief', 7]]) must((await claim(key, '--account', address[account], '--to', address.thief)).code === 1, `${key} can't claim the account ${account}`);
  const claimAll = to => Promise.all([...Array(WALLETS).keys()].map(i => i === 1 ? claim('heir', '--account', address[1], ...to) : claim(i, ...to)));
  await Promise.all([claim(0), claim(0), claim(2), claim(2, '--to', address.heir), claim(3), claim(3)]); await sleep(1000);
  const heard = overheard.find(x => x.route === '/v1/payouts/claims' && x.body.warrant).body;
  must((await call(anchor.api + '/v1/payouts/claims', { body: { ...heard, to: raw('thief') } })).code === 422, 'a claim with another payee is refused');

  // ---- The anchor is restored from before the closing, and the validators come back with their later blocks.
  for (const name of ['late', 'early']) {
    await restore(name); nodes.forEach(c.start);
    must((await until('the closing again', 90, async () => (await books()).closed)).id === closed.id, `a restore to the ${name} backup keeps the closing`);
    await Promise.all([claimAll([]), claimAll(['--to', address.heir]), replay()]); await sleep(1500);
  }
  for (const n of nodes) must((await c.status(n)).final_height <= closed.block.height, `node ${n.i} calls nothing later final`);
  const worth = key => { const { records: { account } } = JSON.parse(lines.find(l => JSON.parse(l).account === key)); return BigInt(account.accounts[account.addresses.indexOf(key)].balance); };
  const fees = worth((await call(nodes[0].api + '/v1/genesis')).json.fee_account), all = BigInt(WALLETS) * START + deposited;
  must(paidTo() + fees === all, `the payer has paid ${paidTo()}, which with ${fees} of fees should be ${all}`); must(!paidTo('thief'), 'the thief has nothing');
  going = false; proxy.close();
  return wrong.length && `${wrong.length} wrong, such as: ${wrong[0]}`;
});
