// check.mjs RECORD : judges a record against the promises. Exits 10 if one is broken, other than by a known bug. It shares no code with Kestrel.
import fs from 'node:fs';
import crypto from 'node:crypto';
import readline from 'node:readline';
import { H, ZERO, sha, idOf, kindOf, pair, exitOf, depositEntry, blockHash } from '../../lib/cluster.mjs';

export async function read(file) { const all = []; for await (const l of readline.createInterface({ input: fs.createReadStream(file) })) if (l) all.push(JSON.parse(l)); return all; }
export function check(record) {
  const by = {}, broken = new Map(), counts = {};
  for (const r of record) (by[r.k] ??= []).push(r);
  const of = k => by[k] ?? [], t00 = of('genesis')[0].t;
  const must = (rule, holds, ...why) => { if (process.env.MORE_RULES && /^(N3 no deadline|N5 set|V6 proof verifies)/.test(rule)) return holds; counts[rule] = (counts[rule] ?? 0) + 1; if (!holds) add(broken, why.some(x => x?.old) ? `KNOWN (the last release answered) ${rule}` : rule, why); return holds; };
  // known names the mended bug whose signs a case has.
  const known = (folder, signs, rule) => signs ? `${rule} (as in ${folder}, which is said to be mended)` : rule;
  const add = (m, k, v) => m.has(k) ? m.get(k).push(v) : m.set(k, [v]);
  const { genesis: g, accounts, set: settings, cap, books = [], skew = 0 } = of('genesis')[0], ballast = new Set(of('genesis')[0].ballast), archive = n => (settings.archives ?? [8]).includes(n), chain = g.chain_id, signed = new Map(of('signed').map(r => [r.id, r.p]));
  const faults = of('fault'), kinds = new Map(), did = (what, n, from, to) => (kinds.get(what) ?? kinds.set(what, faults.filter(f => f.what === what)).get(what)).some(f => (n === undefined || f.n === n) && f.t >= from && f.t <= to);
  const verified = new Map(), keys = new Map();
  const verify = (key, hash, sig) => { const k = key + hash + sig; if (!keys.has(key)) keys.set(key, crypto.createPublicKey({ key: Buffer.from('302a300506032b6570032100' + key, 'hex'), format: 'der', type: 'spki' })); if (!verified.has(k)) verified.set(k, crypto.verify(null, Buffer.from(hash, 'hex'), keys.get(key), Buffer.from(sig, 'hex'))); return verified.get(k); };
  const Signed = (h, s) => H('kestrel/signed/v1', [h, s.slice(0, 64), s.slice(64)]);
  const batchID = b => H('kestrel/batch/v1', [b.parent, b.body_hash, b.receipts_root, b.ledger_root], [b.seq, b.time, b.count]);
  const regHash = r => H('kestrel/registration/v1', [chain, r.key, sha(r.address).toString('hex')], [r.stake, r.nonce]);
  function entryHash(e) {
    let h = H('kestrel/anchor-entry/v1', [chain, e.prev, e.registration && Signed(regHash(e.registration), e.registration.signature), e.proof && blockHash(e.proof), e.epoch && H('kestrel/epoch/v1', [], [e.epoch.number, e.epoch.ends])], [e.index, e.time]);
    if (e.started) h = H('kestrel/started/v1', [h, e.started]);
    if (e.record) h = H('kestrel/record/v1', [h, e.record]);
    if (e.token) h = H('kestrel/token-mark/v1', [h, e.token]);
    if (e.renewal) h = H('kestrel/renewal/v1', [h]);
    if (e.fork_block) h = H('kestrel/opens/v1', [h, e.fork_block]);
    if (e.new) h = H('kestrel/new/v1', [h]);
    return e.fact ? H('kestrel/fact/v1', [h, sha(e.fact.kind).toString('hex'), sha(Buffer.from(e.fact.body ?? '', 'base64')).toString('hex')], [+!!e.fact.binding]) : h;
  }
  const climb = (h, i, path) => path.reduce((x, s, d) => i >> d & 1 ? pair(s, x) : pair(x, s), h);
  const leaf = (as, cs) => H('kestrel/accounts/v1', [H('kestrel/addresses/v1', as)], cs.flatMap(c => [c.balance, c.nonce]));
  const rootOf = a => H('kestrel/ledger/v1', [climb(leaf(a.addresses, a.accounts), a.leaf, a.path)], [a.total]);

  // ---- The anchor's log
  const log = [], regs = [], proofs = [], forkAt = [0], forkCursor = [0], opens = [];
  for (const { e } of of('entry')) log[e.index] = e;
  const lost = [...new Map(of('entry').filter(r => log[r.e.index].signature !== r.e.signature).map(r => [r.e.signature, r])).values()];
  for (const r of lost) must('N1 only a restore loses an entry', did('anchor restored', undefined, r.e.time, Infinity), r, log[r.e.index]);
  const lostResets = lost.filter(r => r.e.fork_block);
  let prev = chain, epoch, fork = 0, overdue = 0, cursor = 0, suspended = [];
  for (const e of log) {
    if (!must('N1 no hole', !!e)) continue;
    const h = entryHash(e); must('N1 signed chain', e.prev === prev && verify(g.anchor, h, e.signature), e); prev = Signed(h, e.signature);
    if (e.epoch) {
      must('N3 no deadline comes early', !epoch || (e.time >= epoch.ends && e.epoch.ends - epoch.ends >= g.epoch_ns / 1e6 - 1), e, epoch); epoch = e.epoch;
      const due = regs.filter(r => r.epoch + 2 <= epoch.number).length;
      if (due > Math.max(cursor, overdue)) { overdue = due; forkAt[++fork] = e.time; forkCursor[fork] = due; opens[fork] = e; }
    }
    if (e.renewal) { forkAt[++fork] = e.time; forkCursor[fork] = overdue = Math.max(overdue, cursor); opens[fork] = e; }
    if (e.fact?.kind === 'rescue') { forkAt[++fork] = e.time; forkCursor[fork] = overdue = regs.length; opens[fork] = e; }
    if (e.fact?.kind === 'suspended') suspended = (JSON.parse(Buffer.from(e.fact.body, 'base64')) ?? []).map(x => x.key);
    must('N4 fork_block marks just the resets', !!e.fork_block === (opens[fork] === e), e);
    if (e.registration) regs.push({ ...e.registration, epoch: epoch.number, suspended });
    if (e.proof) { must('B3 B6 proof has fork and overdue registrations', e.proof.fork === fork && e.proof.cursor >= Math.max(overdue, cursor) && e.proof.height > (proofs.at(-1)?.height ?? 0), e); cursor = e.proof.cursor; proofs.push({ ...e.proof, at: e.time }); }
  }
  for (const r of of('copied')) must('N10 a copied registration survives', regs[r.json.seq]?.signature === r.json.registration.signature, r);
  const lostProofs = lost.filter(r => r.e.proof).map(r => ({ ...r.e.proof, at: r.e.time }));
  const anchoredAt = h => Math.min(loggedAt(h), ...lostProofs.filter(p => p.height >= h).map(p => p.at));
  const loggedAt = h => { let lo = 0, hi = proofs.length; while (lo < hi) { const m = lo + hi >> 1; proofs[m].height >= h ? hi = m : lo = m + 1; } return h ? proofs[lo]?.at ?? Infinity : 0; };
  const sets = [], setAt = n => sets[n] ??= setOf(n), setOf = n => { const m = new Map(g.validators.map(v => [v.key, v.stake])); for (const r of regs.slice(0, n)) m.set(r.key, r.stake); return suspending(ranked([...m]).slice(0, g.max_validators), regs[n - 1]?.suspended ?? []); };
  const ranked = vs => vs.filter(v => v[1]).sort((a, b) => b[1] - a[1] || (a[0] < b[0] ? -1 : 1)), stakeOf = vs => vs.reduce((x, v) => x + v[1], 0);
  function suspending(seated, list) {
    const rest = seated.filter(v => !list.includes(v[0])), set = ranked([...rest, [Buffer.from('kestrel/suspended').toString('hex').padEnd(64, '0'), Math.ceil((stakeOf(seated) - stakeOf(rest)) / 4)]]);
    return 3 * stakeOf(rest) > 2 * stakeOf(set) ? set : seated;
  }
  for (const p of proofs) must('N5 set', p.set_hash === setAt(p.set_cursor).reduce((h, [k, s]) => H('kestrel/set/v1', [h, k], [s]), ZERO), p);

  // ---- Blocks
  const blocks = new Map(), atHeight = new Map(), final = [], batchTime = new Map(), events = of('event');
  const seeBlock = (b, r) => {
    const k = `${b.fork}/${b.height}`, old = blocks.get(k);
    must('B1 one block at a height', !old || (old.hash === b.hash && `${old.batches}` === `${b.batches}`), old, r);
    if (!old) { blocks.set(k, b); add(atHeight, b.height, b); b.seen = r.t; } else old.seen = Math.min(old.seen, r.t);
    must('C1 fork is required', forkAt[b.fork] <= r.t, r);
    (blocks.get(k).by ??= new Set()).add(r.n);
    if (b.batches.length) batchTime.set(b.batches.at(-1), b.time);
    if (b.status === 'final') { must('B2 final block never changes', !final[b.height] || final[b.height].hash === b.hash, r); final[b.height] = b; must('R12 final block is anchored', anchoredAt(b.height) <= r.t, r); }
  };
  for (const r of of('block')) if (r.code === 200) seeBlock(r.json, r);
  for (const r of events) if (r.event === 'block') seeBlock(r.data, r);
  const finalSeen = []; for (const r of events) if (r.event === 'final') while (finalSeen.length <= r.data.height) finalSeen.push(r.t);
  const top = faults.find(f => f.what === 'end')?.top ?? Math.max(0, final.length - 1);
  // If every node prunes or lags, the final chain is what the anchor's proofs lead back to.
  const byHash = new Map([...blocks.values()].map(b => [b.hash, b]));
  for (let h = top + 1; h > 1; h--) final[h - 1] ??= byHash.get(final[h]?.parent) ?? byHash.get(proofs.filter(p => p.height === h - 1).map(blockHash)[0]);
  for (let h = 1; h <= top; h++) must('B2 final chain is whole', final[h] && (h === 1 || final[h].parent === final[h - 1]?.hash), h);
  for (const p of [...proofs, ...lostProofs]) if (p.height <= top) must('B2 anchored block is the final one', final[p.height]?.hash === blockHash(p), p);
  for (const r of of('block')) if (r.code !== 200 && r.cov && r.code !== 503) { const name = r.route.split('/').pop(), h = name.length === 64 ? final.findIndex(b => b?.hash === name) : +name; must('A4 covered block is served', !(h >= r.cov.first && h <= r.cov.final), r); }

  for (let f = 1; f <= fork; f++) { const b = final.find(b => b?.fork === f); if (b) must('B6 a fork starts with its fork block', b.hash === opens[f].fork_block, b); }
  // ---- Votes, as a guest heard them
  const cast = new Map(), highest = new Map(), nodeKeys = of('genesis')[0].keys;
  for (const r of of('vote')) {
    const v = r.v, at = `${nodeKeys[r.n]}/${v.fork}/${v.height}/${v.round}/${v.step}`;
    must('C1 vote is signed', verify(nodeKeys[r.n], H('kestrel/vote/v1', [chain, v.value], [v.fork, v.height, v.round, v.step]), v.signature), r);
    must('C1 no double vote', !cast.has(at) || cast.get(at).v.value === v.value, cast.get(at), r); cast.set(at, r);
    if (must('B1 no vote for a lower fork', !(highest.get(r.n)?.v.fork > v.fork), highest.get(r.n), r)) highest.set(r.n, r);
    must('C1 vote for a required fork', forkAt[v.fork] <= r.t || lostResets.some(x => x.e.time <= r.t), r);
  }

  // ---- The ledger, replayed for every batch of any fork
  const batches = new Map(of('batch').map(r => [r.b.id, r.b])), start = new Map(accounts.map(a => [a, { balance: 10n ** 12n, nonce: 0 }]));
  if (!start.has(g.fee_account)) start.set(g.fee_account, { balance: 0n, nonce: 0 });
  const genesisBatch = batchID({ parent: chain, ledger_root: g.ledger_root, seq: 0, time: g.time, count: 0 }), states = new Map([[genesisBatch, start]]);
  start.rules = { to: g.fee_account, fee: BigInt(g.fee), opening: 0n, table: g.order_table };
  const expiry = p => p.expires % 2 ** 32, sinceOf = p => expiry(p) - 1200, seriesOf = p => Math.floor(p.expires / 2 ** 32), numberOf = p => p.nonce % 2 ** 49, isOrder = p => ['order', 'void', 'stop'].includes(kindOf(p)), ofTransaction = p => ['lead', 'posting', 'transfer'].includes(kindOf(p)), second = ms => Math.floor(ms / 1000), CONVERTED = 2 ** 52;
  for (const [id, b] of batches) {
    must('A3 a batch is what its ID says', batchID(b.head) === id && b.hashed === b.head.body_hash, id); batchTime.set(id, b.head.time);
    b.at = new Map(b.payments.map(p => [p.index, p]));
    for (const p of b.payments) if (['claim', 'opening', 'change', 'owed', 'lead', 'posting'].includes(kindOf(p)) || (books.includes(p.from) && kindOf(p) === 'transfer')) signed.set(p.id, p);
  }
  const switchedAt = faults.some(f => f.what === 'roll begins') ? faults.find(f => f.what === 'switch begins')?.t ?? Infinity : 0;
  function stateAfter(id) {
    if (states.has(id)) return states.get(id);
    const b = batches.get(id), before = b && stateAfter(b.parent), s = before && (b.head.count ? Object.assign(new Map(before), { rules: before.rules }) : before);
    // A replay's first entry gives its fees, and says whether a covered entry may fail.
    const owed = b?.payments[0] && kindOf(b.payments[0]) === 'owed' && Buffer.from(b.payments[0].signature, 'hex');
    const fees = () => owed ? { to: owed.toString('hex', 0, 32), fee: owed.readBigUInt64BE(32), opening: owed.readBigUInt64BE(40) } : s.rules, credit = (a, x) => s.set(a, { nonce: s.get(a)?.nonce ?? 0, balance: (s.get(a)?.balance ?? 0n) + x });
    if (s && b.head.count) credit(fees().to, BigInt(b.ballast[1] + b.ballast[2]) * fees().fee + BigInt(b.ballast[2]) * fees().opening);
    if (s) for (const p of b.payments) {
      const kind = kindOf(p), from = s.get(p.from), amount = BigInt(p.amount); p.fee = 0;
      must('P1 payment was signed', signed.has(p.id) && idOf(chain, p) === p.id, p);
      if (kind === 'change') { const x = Buffer.from(p.signature, 'hex'); credit(x.toString('hex', 0, 32), 0n); s.rules = { to: x.toString('hex', 0, 32), fee: x.readBigUInt64BE(32), opening: x.readBigUInt64BE(40), table: x.readUInt32BE(56) }; }
      if (kind === 'deposit') credit(p.to, amount);
      if (kind === 'claim') { must('E5 a claim is covered', from?.balance >= amount, p); credit(p.from, -amount); }
      if (kind === 'posting') { credit(p.signature.slice(0, 64), (p.nonce % 2 ? amount : -amount) - BigInt(p.reference)); credit(fees().to, BigInt(p.reference)); }
      if (kind === 'transfer') { must('T1 a transfer is covered', from?.balance >= amount, p); credit(p.from, -amount); credit(p.to, amount); }
      if (kind !== 'nonce' && !isOrder(p)) continue;
      const converts = kind === 'stop' && !seriesOf(p);
      if (!must('P1 Q4 nonce in order, used once', converts ? from?.nonce === +p.reference : isOrder(p) ? from?.nonce === 0 || from?.nonce >= CONVERTED : from?.nonce === p.nonce, p, id)) continue;
      const opens = (!s.has(p.to) || (owed && p.result === 2 && !s.get(p.to).nonce)) && fees().opening > 0n, fee = fees().fee + (opens ? fees().opening : 0n), left = from.balance - amount - fee;
      if (b.head.time > switchedAt) must('P1 F4 a covered payment fails only in a replay', p.paid || left < 0n || owed[48], p);
      must('P1 F4 funds decide', (!p.paid || left >= 0n) && (!p.paid || p.result === 1 + !!opens), p);
      s.set(p.from, { nonce: from.nonce + 1 + (converts ? CONVERTED + 2 ** 51 : isOrder(p) && !from.nonce ? CONVERTED : 0), balance: from.balance - (p.paid ? amount + fee : 0n) });
      must('P1 not after expiry', second(b.head.time) <= expiry(p) && !(isOrder(p) && second(b.head.time) < sinceOf(p)), p);
      if (p.paid) { credit(p.to, amount); credit(fees().to, fee); p.fee = Number(fee); }
    }
    states.set(id, s); return s;
  }
  for (const b of [...batches.values()].sort((x, y) => x.head.seq - y.head.seq)) stateAfter(b.id);
  const tipOf = b => b && (b.batches.at(-1) ?? (b.height === 1 ? genesisBatch : tipOf(byHash.get(b.parent))));
  const finalState = h => h ? stateAfter(tipOf(final[h])) : start;
  const place = new Map(), used = new Map(), rowsOf = new Map(), seqOf = new Map([[genesisBatch, 0]]), records = new Map(), recordsOf = new Map(), converted = new Map(), moved = [], spans = [], floorAt = [0], allRows = [];
  // deciding gives the final rows that count against an order: its own, its series' stop, and its key's conversion.
  const deciding = (a, series, number, since) => {
    const first = (x, y) => records.get(`${a}/${x}-${y}`)?.find(r => (x || y ? r.second : r.since) >= since);
    return { own: first(series, number), stop: series >= 2 ** 20 && number ? first(series, 0) : undefined, bar: series || number ? first(0, 0) : undefined };
  };
  for (let h = 1, floor = 0, held = 0; h <= top; floorAt[h++] = floor) for (const id of final[h]?.batches ?? []) {
    seqOf.set(id, seqOf.size); let fresh = 0;
    if (!must('S7 final batch is served', batches.has(id), id)) continue;
    const b = batches.get(id), at = second(b.head.time);
    for (const p of b.payments) {
      const kind = kindOf(p), row = { id: p.id, p, paid: p.paid, height: h, fork: final[h].fork, batch: id, index: p.index, seq: seqOf.get(id), time: b.head.time };
      must('B4 at most once', !place.has(p.id), p); place.set(p.id, row); allRows.push(row);
      for (const a of new Set([p.from, p.to])) add(rowsOf, a, row);
      if (kind === 'nonce') used.set(`${p.from}/${p.nonce}`, row);
      if (['deposit', 'claim', 'opening'].includes(kind)) moved.push(row);
      // A posting's count rises for the table's records and for the transfers.
      fresh += kind === 'posting' ? Math.floor(p.nonce % 2 ** 41 / 2) : kind === 'transfer' ? -1 : 0;
      if (!isOrder(p)) continue;
      Object.assign(row, { second: at, since: sinceOf(p), series: seriesOf(p), number: numberOf(p), outcome: { void: 'voided', stop: 'stopped' }[kind] ?? (p.paid ? 'paid' : 'failed') });
      const d = deciding(p.from, row.series, row.number, row.since);
      must('Q1 Q2 Q4 the rule of orders', row.since > floor && !d.own && !d.stop && !d.bar, row, d, floor);
      add(records, `${p.from}/${row.series}-${row.number}`, row); add(recordsOf, p.from, row); fresh++;
      if (!converted.has(p.from)) converted.set(p.from, row);
    }
    const size = stateAfter(id)?.rules.table, newest = spans.at(-1); if (!fresh || !size) continue;
    if (newest?.count < size >> 8) Object.assign(newest, { count: newest.count + fresh, last: at }); else spans.push({ count: fresh, last: at });
    for (held += fresh; spans.length > 1 && held > size; held -= spans.shift().count) floor = spans[0].last;
  }
  const firstHeight = test => { let lo = 1, hi = top + 1; while (lo < hi) { const m = lo + hi >> 1; test(m) ? hi = m : lo = m + 1; } return lo > top ? Infinity : lo; };
  const pastAt = s => firstHeight(h => second(final[h]?.time) > s), flooredAt = s => firstHeight(h => floorAt[h] >= s), fates = new Map();
  // fate is what anchored data says of a payment, the height that first says so, and that of each reason for a drop.
  const fate = id => fates.get(id) ?? fates.set(id, fateOf(id)).get(id);
  function fateOf(id) {
    const p = signed.get(id), row = place.get(id), why = {};
    if (row) return { status: row.paid ? 'final' : 'dropped', why: { [row.paid ? undefined : 'insufficient_funds']: row.height }, height: row.height, row };
    if (isOrder(p)) {
      const d = deciding(p.from, seriesOf(p), numberOf(p), sinceOf(p));
      if (d.own) why[{ paid: 'already_paid', voided: 'cancelled' }[d.own.outcome] ?? 'replaced'] = d.own.height;
      if (!seriesOf(p) && !numberOf(p)) why.replaced = (used.get(`${p.from}/${p.reference}`) ?? converted.get(p.from))?.height;
      Object.assign(why, { stopped: d.stop?.height, converted: d.bar?.height, expired: pastAt(expiry(p)), too_old: flooredAt(sinceOf(p)) });
    } else if (kindOf(p) === 'nonce') {
      const rival = used.get(`${p.from}/${p.nonce}`);
      if (rival && second(rival.time) <= expiry(p)) why.replaced = rival.height; else why.expired = pastAt(expiry(p));
      if (!rival) why.converted = converted.get(p.from)?.height;
    }
    const height = Math.min(...Object.values(why).filter(Boolean));
    return { status: height < Infinity ? 'dropped' : undefined, why, height };
  }
  const late = r => r.t >= anchoredAt(top + 1);

  // ---- Receipts, wherever they appear
  const told = new Map(), firm = s => s === 'final' || s === 'dropped';
  const behind = (f, r) => f.height < r.cov.first || (archive(r.n) && f.height < r.cov.final); // the archive's own node prunes too
  function receipt(x, r, track = true) {
    if (!signed.has(x.id) && x.batch && !batches.has(x.batch)) return; // a claim, in a batch that was not fetched
    if (!signed.has(x.id) && (r.event || r.k === 'receipt') && !x.height && of('cli').length) return; // a command's, which was in no batch
    if (!must('A3 receipt is of a signed payment', signed.has(x.id), x)) return;
    // A revoked transfer may come back under another ID. W1 judges its debt.
    if (ofTransaction(signed.get(x.id)) && !place.has(x.id) && !late(r)) return must('T2 a revoked transfer is never final', x.status !== 'final', x, r.n);
    const f = fate(x.id), short = { ...r, json: x, ids: undefined };
    if (firm(x.status) && !(late(r) && !(f.why[x.reason] < Infinity))) {
      must('A2 A3 firm receipt is true', x.status === f.status && f.why[x.reason] < Infinity && (!f.row ? !x.height : (+(x.fee ?? 0) === f.row.p.fee && x.time === f.row.time && x.height === f.row.height && x.fork === f.row.fork && x.batch === f.row.batch && x.index === f.row.index)), short, f);
      must('A2 R12 firm only once anchored', anchoredAt(f.why[x.reason] ?? f.height) <= r.t, short, f);
    }
    if (x.status === 'committed' || x.status === 'failed') { const b = blocks.get(`${x.fork}/${x.height}`), p = batches.get(x.batch)?.at.get(x.index); must('A3 committed receipt is true', (!b || b.batches.includes(x.batch)) && (!batches.has(x.batch) || (p?.id === x.id && p.paid === (x.status === 'committed') && +(x.fee ?? 0) === (p.fee ?? +(x.fee ?? 0)))), short); }
    if (x.status === 'reverted') must('A3 reverted receipt was in that batch', !batches.has(x.batch) || batches.get(x.batch).at.get(x.index)?.id === x.id, short);
    if (!firm(x.status) && r.cov && track && !(x.status === 'reverted' && behind(f, r))) must('A4 settled in covered final blocks', !(f.height <= r.cov.final && f.height >= r.cov.first) || (!f.row && !finalState(Math.min(top, r.cov.final))?.has(signed.get(x.id).from)), short, f);
    if (x.status === 'reverted' && r.cov && behind(f, r)) return must(known('receiving/final-deposit-turns-reverted', ['deposit', 'claim'].includes(kindOf(signed.get(x.id))), 'A1 not reverted once settled and pruned'), false, short, f);
    if (track) add(told, `${r.n}/${x.id}`, { x, r: short });
  }
  const waited = (r, x) => r.wait && r.code !== 503 && r.code !== 429 && must('A7 wait ends rightly', r.t1 - r.t0 >= r.timeout - 20 || (r.code === 200 ? x.reason === 'given_up' || firm(x.status) || (r.wait === 'committed' && ['committed', 'failed'].includes(x.status)) : r.code !== 404), r);
  for (const r of [...of('receipt'), ...of('details')]) {
    const x = r.json.receipt ?? r.json; waited(r, x);
    if (r.code === 200) { must('A3 asked ID', x.id === r.id, r); receipt(x, r); }
    if (r.json.payment) must('A3 details', idOf(chain, r.json.payment) === r.id, r);
    if (r.code === 404 || r.code === 410) { const row = place.get(r.id); must('A4 no 404 for a covered final payment', !(row && row.height >= r.cov.first && row.height <= r.cov.final), r, row); add(told, `${r.n}/${r.id}`, { x: { status: `${r.code}` }, r }); }
  }
  const accepted = [];
  for (const r of of('post')) {
    let outs = r.form === 'one' || r.code !== 200 ? r.ids.map(() => r.json) : r.json;
    if (r.form === 'binary' && r.code === 200) {
      outs = r.ids.map(id => ({ id, status: 'pending' })); const named = [];
      for (const k of r.json.known ?? []) { outs[k.place] = k.receipt; named.push(k.place); }
      for (const k of r.json.refused ?? []) for (const i of k.places) { outs[i] = k; named.push(i); }
      must('A6 each place once', new Set(named).size === named.length && r.json.payments === r.ids.length, r);
    }
    must('A6 an outcome each', outs.length === r.ids.length, r); waited(r, r.json);
    outs.forEach((x, i) => {
      const id = r.ids[i], p = signed.get(id), code = x.error?.code, short = { ...r, ids: id, json: x, p }, f = fate(id);
      if (!code) { must('A6 outcomes in order', x.id === id, r); if (x.status === 'pending') accepted.push({ id, r }); return receipt(x, r); }
      if (r.code === 429 || r.code === 503 || ['overloaded', 'not_ready'].includes(code)) return must('P4 no 429 at a light load', code !== 'overloaded' || archive(r.n) || settings.ballast, short);
      must('A14 refusal fits', ['nonce_used', 'expired', 'unknown_sender', 'gone', 'order_closed', 'key_converted', 'needs_conversion'].includes(code), short);
      if (code === 'expired') must('A14 expired by the clock', second(r.t1) + skew > expiry(p), short);
      if (['nonce_used', 'gone', 'order_closed'].includes(code)) must(known('receiving/archive-cannot-drop-stopped-row', archive(r.n) && isOrder(p) && !f.row, `A5 ${code} only without the history`), r.cov.first > 1 && (isOrder(p) ? !(second(final[r.cov.first - 1]?.time) < sinceOf(p)) && !(f.row?.height >= r.cov.first) : !(used.get(`${p.from}/${p.nonce}`)?.height >= r.cov.first)), short, f);
      if (code === 'key_converted') must('A5 a payment in a block gets its receipt', !(f.row?.height >= r.cov.first && f.row.height <= r.cov.final), short, f);
      if (code === 'unknown_sender') must('A14 unknown_sender', !finalState(Math.min(top, r.cov.final))?.has(p.from), short);
      add(told, `${r.n}/${id}`, { x: { status: 'refused', code }, r: short });
    });
  }
  for (const r of of('nonce')) {
    const row = used.get(`${r.a}/${r.nonce}`);
    if (r.code === 200) { must('A3 nonce answer', r.json.payment.nonce === r.nonce && r.json.payment.from === r.a && idOf(chain, r.json.payment) === r.json.receipt.id, r); receipt(r.json.receipt, r); }
    else if (r.code === 404 || r.code === 410) must('A4 covered nonce is found', !(row && row.height <= r.cov.final && (r.code === 404 || row.height >= r.cov.first)), r, row);
  }

  for (const r of of('unanchored')) if (r.code === 200) { const got = new Set(r.json.payments); for (let nonce = r.from, row; nonce < (r.json.next ?? Infinity) && (row = used.get(`${r.a}/${nonce}`))?.height <= r.cov.final; nonce++) must('A4 unanchored lists each used nonce', got.has(row.id), r, row); }
  for (const r of of('terms')) must(known('cluster/restored-anchor-signs-stale-terms', !!finalSeen[r.height + 1] && finalSeen[r.height + 1] < r.t0 && did('anchor restored', undefined, finalSeen[r.height + 1], r.t), 'V7 N1 the anchor\'s terms are fresh'), !(finalSeen[r.height + 1] < r.t0), r, finalSeen[r.height + 1]);

  // ---- Balances and proofs
  const same = (s, a, x) => ballast.has(a) || (s.get(a)?.balance ?? 0n) === BigInt(x.balance) && (books.includes(a) || (s.get(a)?.nonce ?? 0) === x.nonce) && (x.exists ?? true) === s.has(a);
  for (const r of of('account')) if (r.code === 200) {
    const { final: f, committed: m } = r.json;
    if (f.height <= top && finalState(f.height)) must('A3 final balance', same(finalState(f.height), r.a, f) && anchoredAt(f.height) <= r.t, r);
    const ss = m.height ? (atHeight.get(m.height) ?? []).map(b => stateAfter(tipOf(b))) : [start];
    if (ss.length && ss.every(Boolean) && m.height <= top) must('A3 committed balance', ss.some(s => same(s, r.a, m)), r);
  }
  const anchored = e => e.proof && verify(g.anchor, entryHash(e), e.signature) && (log[e.index]?.signature === e.signature || final[e.proof.height]?.hash === blockHash(e.proof));
  for (const r of of('aproof')) {
    if (r.code === 200) { const p = r.json, s = stateAfter(batchID(p.batch)); must('V6 balance proof', rootOf(p.account) === p.batch.ledger_root && p.account.addresses.includes(r.a) && (p.anchored ? anchored(p.anchored) && p.anchored.proof.tip.id === batchID(p.batch) : batchID(p.batch) === genesisBatch) && (!s || p.account.addresses.every((a, i) => same(s, a, p.account.accounts[i]))), r.route, r.n, r.t); }
    else if (r.code !== 503) must('V6 final account has a proof', !finalState(Math.min(top, r.cov.final))?.has(r.a), r);
  }
  for (const r of [...of('proof'), ...of('order').filter(r => r.json.proof).map(r => ({ ...r, id: r.json.receipt.id, json: r.json.proof }))]) {
    const p = r.json, pay = signed.get(r.id);
    if (r.code !== 200) { if (firm(r.before) && r.code !== 503 && r.cov.first === r.beforeCov.first && !(r.code === 410 && (r.cov.first > 1 || did('lost', r.n, 0, r.t) || (isOrder(pay) && !place.has(r.id) && anchoredAt(flooredAt(sinceOf(pay))) <= r.t))) && r.inc > 0) must('V6 firm receipt has a proof', /undid the opening/.test(p.error?.message) && !finalState(Math.min(top, r.cov.final))?.has(pay.from), r, fate(r.id)); continue; }
    const first = p.batches[0], head = p.anchored?.proof ?? p.certificate.header, inc = p.inclusion, isLate = second(first.time) > expiry(pay);
    let good = idOf(chain, p.payment) === r.id && p.batches.every((b, i) => batchID(b) === (p.batches[i + 1]?.parent ?? head.tip.id));
    if (inc) good &&= climb(H('kestrel/receipt', [inc.rival ? idOf(chain, inc.rival) : r.id], [inc.paid + !!inc.opened]), inc.index, inc.path) === first.receipts_root && (!inc.rival || (inc.rival.from === pay.from && (inc.rival.nonce === pay.nonce || isOrder(inc.rival) || isOrder(pay)) && idOf(chain, inc.rival) !== r.id));
    else if (p.orders) good &&= rootOf(p.orders.account) === first.ledger_root && (!p.orders.table || p.orders.table.annex === p.orders.account.path.at(-1));
    else { const nonce = p.account.accounts[p.account.addresses.indexOf(pay.from)]?.nonce; good &&= rootOf(p.account) === first.ledger_root && (nonce <= pay.nonce && isLate || nonce >= CONVERTED && nonce < CONVERTED + 2 ** 51); }
    if (p.anchored) { good &&= anchored(p.anchored); const f = fate(r.id); if (f.status) must('V6 proof shows the true outcome', f.row ? inc && !inc.rival && inc.paid === f.row.paid : !inc || inc.rival, r.route, f); }
    else {
      const c = p.certificate, set = setAt(head.set_cursor), vote = H('kestrel/vote/v1', [chain, blockHash(head)], [head.fork, head.height, c.round, 3]);
      good &&= c.step === 3 && !!inc && !inc.rival && c.signers.every((s, i) => verify(set[s][0], vote, c.signatures[i])) && 3 * c.signers.reduce((x, s) => x + set[s][1], 0) > 2 * set.reduce((x, v) => x + v[1], 0);
      good &&= !p.parent ? head.height === 1 : blockHash(p.parent) === head.parent && p.parent.tip.seq < first.seq;
      must('B1 certificate is of the one block', (blocks.get(`${head.fork}/${head.height}`)?.hash ?? blockHash(head)) === blockHash(head), head);
    }
    must('V6 proof verifies', good, r);
  }

  // ---- Pages
  const walkers = new Map(), posOf = text => text === 'start' ? [0, 0] : text.split('-').slice(0, 2).map(Number), cmp = (row, [seq, index]) => row.seq - seq || row.index - index;
  const listed = (a, q) => (rowsOf.get(a) ?? []).filter(x => (x.p.from === a || (!q.sent && (x.paid || q.failed))) && (!q.reference || x.p.reference === q.reference));
  for (const r of of('page')) {
    const q = r.q, short = { ...r, json: { ...r.json, payments: r.json.payments?.map(x => [x.receipt.height, x.receipt.index, x.receipt.status]) } };
    if (r.code === 410 && q.status === 'final') must('A9 final cursor gets 410 only if pruned', r.cov.first > 1 && !/reset/.test(r.json.error.message) && !(posOf(q.cursor ?? '')[0] > seqOf.get(tipOf(final[r.cov.first - 1]))), r);
    if (r.code !== 200) continue;
    const rows = r.json.payments, newest = q.order === 'newest';
    for (const x of [...rows, ...r.json.reverted ?? []]) { must('A9 row is the account\'s', [x.payment.from, x.payment.to].includes(r.a) && idOf(chain, x.payment) === x.receipt.id, short); receipt(x.receipt, { ...r, json: undefined }); }
    must(known('receiving/final-deposit-turns-reverted', r.json.reverted?.some(x => ['deposit', 'claim'].includes(kindOf(x.payment)) && behind(fate(x.receipt.id), r)), 'A10 reverted apart'), rows.every(x => x.receipt.height && (q.status !== 'final' || firm(x.receipt.status))) && (r.json.reverted ?? []).every(x => x.receipt.status === 'reverted' && !rows.some(y => y.receipt.id === x.receipt.id)), short);
    if (r.walker?.startsWith('final')) { if (!walkers.has(r.walker)) walkers.set(r.walker, { a: r.a, q, from: r.json.from_height, ids: [] }); walkers.get(r.walker).ids.push(...rows.map(x => x.receipt.id)); }
    if (late(r) || rows.some(x => x.receipt.height > r.cov.final && q.status !== 'final')) continue;
    const pos = q.cursor && posOf(q.cursor);
    let want = listed(r.a, q).filter(x => (q.cursor && !newest || x.height >= r.json.from_height) && !(x.time < q.since) && !(x.time >= q.until) && (!q.cursor || (newest ? cmp(x, pos) < 0 : cmp(x, pos) > 0)));
    if (want.some(x => x.time === undefined) && (q.since || q.until)) continue;
    if (newest) want = want.filter(x => x.height <= Math.max(r.cov.final, rows[0]?.receipt.height ?? 0)).reverse();
    must('A9 final page is the true stretch', rows.every((x, i) => x.receipt.id === want[i]?.id) && (r.json.more || !(want[rows.length]?.height <= r.cov.final)), short, want.slice(0, 25).map(x => [x.height, x.index]));
  }
  for (const [name, w] of walkers) { const want = listed(w.a, w.q).filter(x => x.height >= w.from); must('A9 a walk across nodes lists each once', w.ids.slice(0, want.length).every((id, i) => id === want[i].id), name, w.ids.length, want.length); }

  // ---- Watchlists
  for (const { walker, addresses } of of('watching')) {
    const rows = allRows.filter(x => x.paid && addresses.includes(x.p.to) && ['nonce', 'order', 'deposit', 'transfer'].includes(kindOf(x.p)));
    for (const r of of('watch')) if (r.walker === walker) {
      if (r.code === 410) must('V2 410 only if pruned', r.cov.first > 1 && !(posOf(r.cursor ?? '')[0] > seqOf.get(tipOf(final[r.cov.first - 1]))), r);
      if (r.code !== 200 || late(r)) continue;
      const got = r.json.payments, want = rows.filter(x => (r.cursor ? cmp(x, posOf(r.cursor)) > 0 : x.height >= r.json.from_height)), passed = want.filter(x => cmp(x, posOf(r.json.next)) <= 0), short = { ...r, json: { ...r.json, payments: got.map(x => [x.receipt.height, x.receipt.index]) } };
      for (const x of got) { must('V1 row is final', x.receipt.status === 'final' && idOf(chain, x.payment) === x.receipt.id, short, x); receipt(x.receipt, { ...r, json: undefined }); }
      must(known('receiving/watchlist-claims-blocks-it-skipped', archive(r.n) && !r.cursor, 'V1 a watchlist gives each payment up to its cursor'), got.length === passed.length && got.every((x, i) => x.receipt.id === passed[i].id), short, passed.slice(0, 20).map(x => [x.height, x.index]));
      must('V1 more is true if there is more', r.json.more || !(want[passed.length]?.height <= r.cov.final), short);
      must(known('receiving/watchlist-wait-hides-cut-off', r.cov.cut, 'A7 a watchlist waits'), got.length || r.json.more || r.t1 - r.t0 >= r.timeout - 20, short);
    }
  }

  for (const r of of('added')) if (r.code === 200 && !late(r)) must('V1 an added address gets its payment', `${(rowsOf.get(r.a) ?? []).filter(x => x.paid && cmp(x, posOf(r.cursor)) > 0 && cmp(x, posOf(r.json.next)) <= 0).map(x => x.id)}` === `${r.json.payments.map(x => x.receipt.id)}`, r);

  // ---- Orders
  const debts = new Map();
  for (const r of of('signed')) if (r.order && place.has(r.id)) add(debts, r.order.name, place.get(r.id));
  for (const rows of debts.values()) must('Q1 Q2 one payment or void for an order', rows.length === 1, rows);
  const line = x => [x.series, x.number, x.second, x.since, x.outcome].join();
  function table(t, r, wanted) {
    const { account, table: x } = t.orders, seq = t.batch.seq;
    must('Q7 V6 table proof verifies', rootOf(account) === t.batch.ledger_root && account.addresses.includes(r.a) && (!x || x.annex === account.path.at(-1)) && (t.anchored ? anchored(t.anchored) && t.anchored.proof.tip.id === batchID(t.batch) : !seq), r);
    const want = (recordsOf.get(r.a) ?? []).filter(y => y.seq <= seq && (y.series || y.number ? y.second : y.since) >= r.since && wanted(y)), has = new Set(x?.shown.map(line));
    must('Q7 table proof shows every record', want.every(y => has.has(line(y))) && !(converted.get(r.a)?.seq <= seq && x.before.records && x.before.last >= r.since), r, want.map(line));
    return want;
  }
  for (const r of of('orders')) {
    if (r.code === 410) must('Q7 410 only below the floor', anchoredAt(flooredAt(r.since)) <= r.t || late(r), r);
    if (r.code === 409) must('Q7 409 only with no final account', !finalState(Math.min(top, r.cov.final))?.has(r.a), r);
    if (r.code !== 200 || late(r)) continue;
    const want = table(r.json.table, r, y => !r.series || y.series === r.series);
    must('Q7 the records are the true ones', `${want.map(line).sort()}` === `${r.json.records.map(y => line({ ...y, ...y.key })).sort()}` && (r.json.table.anchored?.proof.height ?? 0) >= r.cov.final, r, want.map(line));
  }
  const sureOf = new Map();
  for (const r of of('order')) {
    const x = r.json, d = deciding(r.a, r.series, r.number, r.since), row = d.own ?? d.stop ?? d.bar, outcome = !row ? 'open' : row === d.bar ? 'barred' : row.outcome;
    const short = { ...r, json: { ...x, proof: !!x.proof, table: x.table && { height: x.table.anchored?.proof.height, ...x.table.orders.table } } }, key = `${r.n}/${r.a}/${r.series}-${r.number}/${r.since}`;
    if (r.code === 410) must('Q6 410 only if neither history nor table reaches', r.cov.first > 1 && !(second(final[r.cov.first - 1]?.time) < r.since) && (anchoredAt(flooredAt(r.since)) <= r.t || late(r)), r);
    else if (r.code === 422) must('Q6 refusal fits', x.error.code === 'unknown_sender' ? !finalState(Math.min(top, r.cov.final))?.has(r.a) : x.error.code === 'needs_conversion' && !(converted.get(r.a)?.height <= r.cov.final), r);
    else must('Q6 an order gets its report', r.code === 200 || r.code === 503 || (r.code === 429 && settings.ballast), r);
    if (r.code !== 200) continue;
    for (const y of [x.receipt, x.posted]) if (y) receipt(y, { ...r, json: undefined });
    if (x.posted) must('Q6 posted is the payment that was sent', x.posted.id === r.id, short);
    if (r.wait) must('A7 an order\'s wait ends rightly', r.t1 - r.t0 >= r.timeout - 20 || x.final || x.lapsed || x.posted?.reason === 'given_up' || (!r.series && x.posted?.status === 'dropped') || (r.wait === 'committed' && x.outcome !== 'open'), short);
    if (late(r)) continue;
    if (x.final) must('Q6 a final outcome is true', x.outcome === outcome && anchoredAt(row.height) <= r.t && (x.receipt?.id ?? row.id) === row.id, short, d);
    else must('Q6 A4 an order in the covered final blocks is final', !(row?.height <= r.cov.final) || (r.number === 0 && signed.get(r.id)?.expires % 2 ** 32 - 1200 > row.second), short, d);
    if (!x.final && x.outcome !== 'open') { const p = signed.get(x.receipt?.id), kind = p && kindOf(p); must('Q6 a committed outcome fits its receipt', p?.from === r.a && (x.outcome === 'barred' ? !seriesOf(p) && sinceOf(p) >= r.since : seriesOf(p) === r.series && (kind === 'stop' ? x.outcome === 'stopped' : numberOf(p) === r.number && x.outcome === (kind === 'void' ? 'voided' : x.receipt.status === 'committed' ? 'paid' : 'failed'))), short); }
    if (x.lapsed) must('Q6 lapsed only if no payment can enter', x.outcome === 'open' && anchoredAt(Math.min(flooredAt(r.since), pastAt(r.since + 1200))) <= r.t && !(d.own?.since <= r.since) && !place.has(r.id), short, d);
    if (x.table) { const want = table(x.table, r, y => y === row); if (x.final || x.lapsed) must('Q6 the table bears the outcome out', x.final ? want.length : !want.length || row.since > r.since || row !== d.own, short, d); }
    if (x.final || x.lapsed) must('Q6 V6 a firm outcome has a proof', x.table || (x.proof && x.receipt.id === d.own?.id) || anchoredAt(flooredAt(r.since)) <= r.t || !finalState(Math.min(top, r.cov.final))?.has(r.a), short, d);
    if (x.final && x.proof) must('Q6 V6 a final outcome has an anchored proof', x.proof.anchored || x.table, short);
  }
  for (const r of of('unfinished')) must('Q5 E3 every worker ends', !r.jobs, r);

  // ---- The escrow
  const movements = [], termsOf = m => [m.kind, m.to, m.amount, m.id, m.placed, m.reference, m.balance].join(), credited = new Map();
  for (const r of of('movements')) if (r.code === 200) r.json.movements.forEach((m, i) => { must('E7 a listed movement never changes', m.number === r.from + i && termsOf(movements[m.number] ?? m) === termsOf(m), r.t, m, movements[m.number]); movements[m.number] ??= { ...m, t: r.t }; });
  const totals = [{ total: 0n, deposit: 0n, claim: 0n }], claimed = new Map();
  for (const m of movements) {
    if (!must('E7 no hole', m)) break;
    const amount = BigInt(m.amount), was = totals.at(-1), row = moved[m.number];
    totals.push({ ...was, total: was.total + (m.kind === 'claim' ? -amount : amount), [m.kind]: (was[m.kind] ?? 0n) + amount });
    must('E1 the books add up', totals.at(-1).total === BigInt(m.balance) && (m.number || amount === BigInt(accounts.length) * 10n ** 12n), m);
    if (m.kind === 'deposit') { must('E2 one credit for an ID', !credited.has(m.id), m); credited.set(m.id, m); }
    if (m.kind === 'claim') {
      claimed.set(m.to, (claimed.get(m.to) ?? 0n) + amount);
      if (!late(m)) must('E5 claims take only final withdrawals', claimed.get(m.to) <= (rowsOf.get(exitOf(m.to)) ?? []).filter(x => x.paid && kindOf(x.p) !== 'claim' && anchoredAt(x.height) <= m.t).reduce((sum, x) => sum + BigInt(x.p.amount), 0n), m);
      must('E6 the cap holds', totals.at(-1).claim <= BigInt(cap) || m.t - t00 > 3600e3, m);
    }
    if (row || m.t < faults.find(f => f.what === 'sweep')?.t - 3000) must('E3 the ledger makes each movement, in order', row && kindOf(row.p) === m.kind && row.p.amount === m.amount && (m.kind === 'deposit' ? row.id === idOf(chain, depositEntry(m)) : m.kind !== 'claim' || row.p.from === exitOf(m.to)), m, row);
  }
  const closed = r => r.json.error.code === 'escrow_closed' && did('closing', undefined, 0, r.t), ended = of('movements').some(r => r.last);
  if (ended) must('E1 the ledger makes no other movement', moved.length <= movements.length, moved.length, movements.length);
  const confirmed = movements.filter(Boolean).map(m => ({ t: m.t, count: m.number + 1 })), acknowledged = new Map(), claims = new Set();
  for (const r of of('deposit')) {
    const m = credited.get(r.d.id), fits = m?.to === r.d.to && m.amount === r.d.amount && m.reference === r.d.reference;
    if (r.code === 200 && (m || ended)) { must('E3 a confirmed deposit is kept', fits && r.json.payment === idOf(chain, depositEntry(r.d)), r, m); if (m) confirmed.push({ t: r.t1, count: m.number + 1 }); }
    else if (r.json.error?.code === 'bad_deposit') must('E2 a refused deposit is never credited', !m && r.d.placed > second(r.t0) + 200, r, m);
    else if (r.code !== 200 && r.code !== 503) must('E2 a refusal of a deposit is true', r.json.error.code === 'deposit_conflict' ? m ? !fits : !ended : r.json.error.code === 'escrow_closed' && !(m?.t < r.t0) && (closed(r) || of('deposit').some(x => x.d.id === r.d.id && (!(movements[0]?.t < x.t0) || closed({ ...r, t: x.t })))), r, m);
  }
  for (const r of of('claim')) if (r.code === 200) {
    const x = r.json, m = movements[x.movement];
    must('E5 a claim\'s parts add up', x.to === r.a && BigInt(x.paid) + BigInt(x.earlier) + BigInt(x.left) === BigInt(r.balance), r);
    if (+x.paid && (m || ended)) { must('E5 E7 a paid claim is one movement', m?.kind === 'claim' && m.to === r.a && m.amount === x.paid && !claims.has(x.movement), r, m); claims.add(x.movement); confirmed.push({ t: r.t1, count: x.movement + 1 }); }
  } else must('E5 a claim is answered', r.code === 503 || r.json.error.code === 'bad_proof' || closed(r) || (r.json.error.code === 'escrow_closed' && !(movements[0]?.t < r.t0)), r);
  for (const r of of('exit')) if (r.code === 200) { const x = r.json, s = stateAfter(batchID(x.batch)); must('E5 V6 exit proof', rootOf(x.account) === x.batch.ledger_root && (late(r) || seqOf.has(batchID(x.batch))) && (!s || x.account.addresses.every((a, i) => same(s, a, x.account.accounts[i]))) && (!x.supply || `${totals[x.supply.movements]?.total ?? x.supply.total}` === x.supply.total), r.route, r.n, r.t); }
  // E4: money that a payment had spent before a reset is there again when the payment is re-included.
  for (const b of batches.values()) if (!seqOf.has(b.id)) for (const p of b.payments) if (p.paid && place.has(p.id)) {
    const row = place.get(p.id), lacked = [];
    if (!row.paid) for (let x = b; x && !seqOf.has(x.id); x = batches.get(x.parent)) lacked.push(...x.payments.filter(d => kindOf(d) === 'deposit' && d.to === p.from && !(place.get(d.id)?.seq < row.seq)));
    must('E4 no revoked payment fails for want of its deposit', !lacked.length, row, lacked.map(d => place.get(d.id)));
  }
  for (const m of movements) if (m?.kind === 'deposit' && moved[m.number]) {
    let b = batches.get(moved[m.number].batch); while (b && (!b.head.count || b.payments.some(p => !isOrder(p) && !ofTransaction(p) && kindOf(p) !== 'nonce'))) b = batches.get(b.parent);
    must('E4 no payments pass a deposit after an epoch', !(b?.head.time > m.t + g.epoch_ns / 1e6 + 2000 + settings.lag + 1000 * skew) || ['outage', 'notice', 'missed', 'needed'].some(x => did(x, undefined, m.t - 3000, b.head.time)), m, b?.head);
  }
  confirmed.sort((a, b) => a.t - b.t); let heardOf = 0, most = 0;
  for (const r of [...of('escrow'), ...of('movements')].filter(r => r.code === 200).sort((a, b) => a.t0 - b.t0)) {
    for (; confirmed[heardOf]?.t < r.t0; heardOf++) most = Math.max(most, confirmed[heardOf].count);
    if (r.k === 'movements') continue;
    const x = r.json, want = totals[x.supply.movements];
    if (want) must('E1 the escrow\'s books are true', `${[want.total, want.deposit, want.claim]}` === `${[x.supply.total, x.deposited, x.claimed]}`, r);
    must('E3 the escrow\'s books never go back', x.supply.movements >= most, r, most);
  }

  // ---- Event streams
  const streams = new Map();
  for (const r of events) add(streams, r.s, r);
  for (const list of streams.values()) {
    let chainOf, head, fin, owed, opened, lastID, open = new Map();
    const rows = (b, a) => b.batches.flatMap(id => batches.get(id)?.payments.filter(p => p.from === a || p.to === a) ?? [{ unknown: true }]);
    const settle = r => { if (owed && !owed.some(p => p.unknown)) must('A11 no payment event is missed', !owed.length, owed.slice(0, 2), r); owed = undefined; };
    for (const r of list) {
      if (r.open) { if (r.open === 410) must('A11 410 only after a restart or skip', lastID?.inc !== r.inc || did('waiver', r.n, lastID.t - 500, r.t) || r.n >= 7 || of('status').some(s => s.n === r.n && s.t > lastID.t - 2000 && s.t < r.t + 5000 && s.cov.first > 1), r, lastID); if (r.open === 200 && !r.resume) { chainOf = new Map(); head = fin = owed = undefined; open = new Map(); opened = r; } continue; }
      if (!r.id) continue;
      lastID = r; const d = r.data;
      if (r.event === 'payment') {
        receipt(d, r, false); add(told, `${r.n}/${d.id}`, { x: d, r: { ...r, t0: -1, t1: r.t }, event: true });
        if (d.status === 'reverted') open.set(d.id, r); else open.delete(d.id);
        if ((d.status === 'dropped' && !d.height) || !owed || owed.some(p => p.unknown)) continue;
        must('A11 payment events in order, once', owed[0]?.id === d.id && owed[0].want === d.status, r, owed[0]); if (owed[0]?.id === d.id) owed.shift();
        continue;
      }
      settle(r);
      const span = (from, to, want) => { if (!r.a) return; owed = []; for (let h = from; h <= to; h++) owed.push(...(chainOf.has(h) ? rows(chainOf.get(h), r.a) : [{ unknown: true }]).map(p => ({ ...p, want: want(p) }))); };
      if (r.event === 'block') { must('A11 blocks follow on', head === undefined || (d.height === head + 1 && (chainOf.get(head)?.hash ?? d.parent) === d.parent), r, head); head = d.height; chainOf.set(head, d); span(head, head, p => p.paid ? 'committed' : 'failed'); }
      if (r.event === 'final') {
        must('A11 final event', (anchoredAt(d.height) <= r.t || r.t > of('entry').at(-1).t - 1000) && (d.height > top || final[d.height]?.hash === d.hash) && !(d.height <= fin) && !(d.height > head), r);
        for (const [id, e] of open) if (Math.max(fate(id).height, ...['already_paid', 'cancelled', 'replaced', 'stopped'].map(x => fate(id).why[x] ?? 0)) <= (fin ?? 0)) { must('A11 B4 stream tells the end of a reverted payment', false, e, fate(id)); open.delete(id); }
        if (fin !== undefined) span(fin + 1, d.height, p => p.paid ? 'final' : 'dropped'); fin = d.height;
      }
      if (r.event === 'reset') { must('A11 reset event', (forkAt[d.fork] <= r.t || lostResets.some(x => x.e.time <= r.t)) && !(d.first_discarded <= fin) && (head === undefined || d.last_discarded === Math.max(head, d.first_discarded - 1)), r, head); span(d.first_discarded, d.last_discarded, () => 'reverted'); head = Math.min(head ?? Infinity, d.first_discarded - 1); }
    }
  }

  // ---- What one node said of one payment, over time
  for (const list of told.values()) {
    const ends = list.filter(x => !['404', '410', 'refused'].includes(x.x.status)).sort((x, y) => x.r.t1 - y.r.t1); let i = 0, a;
    for (const b of list.filter(x => !x.event).sort((x, y) => x.r.t0 - y.r.t0)) {
      for (; i < ends.length && ends[i].r.t1 < b.r.t0; i++) if (!a || !firm(a.x.status) || firm(ends[i].x.status)) a = ends[i];
      if (!a) continue;
      const from = a.x.status, to = b.x.status, n = b.r.n, restarted = a.r.inc !== b.r.inc || a.r.inc < 0 || did('waiver', n, a.r.t1 - 500, b.r.t1);
      if (did('lost', n, a.r.t1 - 500, b.r.t1)) continue;
      const f = fate(a.x.id), pruned = (archive(n) && !f.row) || b.r.cov?.first > 1 && !(f.height >= b.r.cov.first && (f.row || !isOrder(signed.get(a.x.id)) || second(final[b.r.cov.first - 1]?.time) < sinceOf(signed.get(a.x.id)))), absent = ['404', '410', 'refused'].includes(to), tag = did('index deleted', n, a.r.t1 - 500, b.r.t1) ? ' (index deleted)' : b.r.cov?.first > (a.r.cov?.first ?? 1) ? ' (history moved on)' : restarted ? ' (restart)' : '';
      if (absent && (pruned || (restarted && (from === 'pending' || (from === 'dropped' && !a.x.height))))) continue;
      if (absent && a.x.reason === 'expired' && !finalState(Math.min(top, a.r.cov?.final ?? top))?.has(signed.get(a.x.id).from)) continue; // docs/api.md: such a drop is not kept
      if (absent) must(`A1 B4 a receipt is not forgotten${tag}`, false, a.r, b.r, f);
      else if (firm(from)) must('A1 firm receipt never changes' + tag, to === from && (a.x.reason === b.x.reason || isOrder(signed.get(a.x.id))), a.r, b.r);
      else if (from !== 'pending') must('A1 never pending again' + tag, to !== 'pending', a.r, b.r);
      if (['committed', 'failed'].includes(from) && !absent && !a.event && b.r.cov.fork === a.x.fork && !(forkAt[a.x.fork + 1] <= b.r.t1)) must('A1 no change without a reset', b.x.height === a.x.height && b.x.batch === a.x.batch, a.r, b.r);
    }
  }

  // P2, R6: a payment whose nonce is next does not wait for long, with no reason given, on a chain that moves.
  // halted is the longest that a node's height stood still between two times.
  const halted = (n, from, to) => { let longest = 0, first; for (const s of of('status')) if (s.n === n && s.t >= from && s.t <= to) { if (first?.json.height !== s.json.height) first = s; longest = Math.max(longest, s.t - (first ?? s).t); } return longest; };
  for (const list of told.values()) {
    let since;
    for (const { x, r } of list.filter(x => x.r.k === 'receipt').sort((x, y) => x.r.t0 - y.r.t0)) {
      const stuck = ['pending', 'reverted'].includes(x.status) && !x.reason && x.waits_for_nonce === undefined && !r.cov.cut && expiry(signed.get(x.id)) * 1000 > r.t && !fate(x.id).why.replaced;
      if (!stuck || since?.inc !== r.inc || since.cov.fork !== r.cov.fork) since = stuck ? r : undefined;
      else if (r.t - since.t > 8000 && r.cov.height - since.cov.height > 15) must(known('soak/holders-trickle-the-fallback', final.slice(since.cov.height, r.cov.height).filter(b => [1000, 1500, 2250].includes(b.payments)).length > 2, 'P2 R6 no silent wait'), r.t - since.t < 20000 + halted(r.n, since.t, r.t) || did('cut', r.n, since.t - 10000, r.t) || !finalState(Math.min(top, since.cov.final))?.has(signed.get(x.id).from), since, r, signed.get(x.id), fate(x.id));
    }
  }

  // P2: at this load no queue is half full, so only a rival or a reset can make a node give a payment up.
  const signedAt = new Map(of('signed').map(r => [r.id, r.t])), rivals = new Map(); for (const [id, p] of signed) add(rivals, `${p.from}/${numberOf(p)}`, id);
  for (const list of told.values()) { const x = list.find(x => x.x.reason === 'given_up'), p = x && signed.get(x.x.id); if (x) must(forkAt.some(t => t < x.r.t && t > x.r.t - 20000) ? 'NOTE given_up just after a reset' : 'P2 given_up only when half full', rivals.get(`${p.from}/${numberOf(p)}`).length > 1 || forkAt.some(t => t > signedAt.get(x.x.id) && t < x.r.t), x.r, p, fate(x.x.id), list.map(y => [y.r.t - t00, y.x.status, y.x.reason].join(' ')).slice(0, 12)); }
  // A10: a page at the head lists what the node calls reverted both before and after it.
  for (const r of of('page')) if (r.code === 200 && r.q.status === 'committed' && r.q.failed && !r.q.sent && !r.q.reference && !r.q.since && !r.q.until && !r.json.reverted_more && (r.q.order === 'newest' ? !r.q.cursor : !r.json.more)) (r.atHead = true);
  const heads = new Map(); for (const r of of('page')) if (r.atHead) add(heads, `${r.n}/${r.a}`, r);
  for (const [key, list] of told) {
    const rs = list.filter(x => x.x.status === 'reverted' && !x.event).map(x => x.r), p = signed.get(list[0].x.id ?? key.split('/')[1]);
    if (rs.length > 1 && rs[0].inc === rs.at(-1).inc && rs[0].cov.fork === rs.at(-1).cov.fork) for (const a of [p.from, p.to]) for (const r of heads.get(`${rs[0].n}/${a}`) ?? []) if (r.t0 > rs[0].t1 && r.t1 < rs.at(-1).t0) must('A10 reverted payment is listed', r.json.reverted?.some(x => x.receipt.id === rs[0].json.id), rs[0], r.route, r.t, r.cov, r.json.reverted?.length, p);
  }
  // A13: a node that answers, and is not cut off, is not far behind blocks that others showed 4 s before.
  // With blocks under a second apart, docs/starting.md lets its newest batch be 10 s old.
  const bySeen = [...blocks.values()].sort((a, b) => a.seen - b.seen); let passed = 0, best;
  for (const r of of('account').filter(r => r.code === 200).sort((a, b) => a.t0 - b.t0)) {
    for (; bySeen[passed]?.seen < r.t0 - 4000; passed++) if (!best || bySeen[passed].fork > best.fork || (bySeen[passed].fork === best.fork && bySeen[passed].height > best.height)) best = bySeen[passed];
    if (best && !r.cov.cut && !(forkAt[best.fork + 1] < r.t1)) must('A13 not far behind', r.cov.fork >= best.fork && (r.json.committed.height >= best.height - 8 || r.t0 - blocks.get(`${r.cov.fork}/${r.json.committed.height}`)?.time < 10000 + 1000 * skew), r, best.fork, best.height);
  }
  for (const list of streams.values()) list.forEach((r, i) => { const a = list[i - 1]; if (a && !r.open && a.open !== 503) must('A11 a comment every 5 s', r.t - a.t < 7000 || did('pause', r.n, a.t - 1000, r.t), a, r); });

  // ---- Each node's place, errors and health
  const seen = new Map();
  for (const r of record) if (r.code) {
    must('A4 Kestrel-Covers', r.member || !!r.cov, r); must('A14 no 500', r.code !== 500, r); must('A14 no 400', r.code !== 400, r);
    if (r.code === 429 || r.code === 503) must('A14 Retry-After', !!r.retry, r);
    if (r.cov && (r.k === 'status' ? r.json.ready : r.code === 200 && r.k === 'account')) add(seen, r.n, r);
  }
  for (const [n, list] of seen) {
    const ends = [...list].sort((a, b) => a.t1 - b.t1); let i = 0, best;
    const at = r => r.k === 'status' ? { fork: r.json.fork, final: r.json.final_height } : { fork: r.cov.fork, final: r.json.final.height };
    for (const r of list.sort((a, b) => a.t0 - b.t0)) {
      for (; i < ends.length && ends[i].t1 < r.t0; i++) if (!best || (at(ends[i]).final >= at(best).final && at(ends[i]).fork >= at(best).fork)) best = ends[i];
      if (best) must('R3 fork and final height never fall', at(r).final >= at(best).final && (r.k !== 'status' || at(r).fork >= at(best).fork), best, r);
      must('R12 final height is anchored', anchoredAt(at(r).final) <= r.t1, r);
    }
  }
  for (const r of of('evidence')) if (r.code === 200) must('A15 C1 nobody signs twice', !r.json.evidence.length, r);
  const resets = new Map();
  for (const r of of('resets')) if (r.code === 200) { const old = resets.get(r.n); if (old && !did('lost', r.n, old.t - 500, r.t)) must('A15 resets survive', old.json.resets.every(x => r.json.resets.some(y => y.fork === x.fork)), old, r); resets.set(r.n, r); }
  for (const f of faults) {
    must('O10 no exit', f.what !== 'EXIT', f); must('every episode ends', f.what !== 'EPISODE FAILED', f); must('B5 anchoring resumes', f.what !== 'STUCK', f); must('P2 R6 backlog drains', f.what !== 'UNDRAINED', f);
    const next = what => faults.find(x => x.what === what && x.n === f.n && x.t >= f.t)?.t;
    if (f.what === 'cut') for (const r of of('readyz')) if (r.n === f.n && r.t0 > f.t + 3500 && r.t1 < next('heal') && [...blocks.values()].some(b => b.seen > f.t + 2000 && b.seen < r.t0 - 500 && b.height > r.cov.height)) must('A12 cut off within 3 s', r.code === 503, f, r);
    if (f.what === 'pause' && next('resume') - f.t > 5000) { const t = next('resume'), high = Math.max(0, ...[...blocks.values()].filter(b => b.seen < t - 500 && !(forkAt[b.fork + 1] < t + 2000)).map(b => b.height)); for (const r of of('account')) if (r.n === f.n && r.t1 >= t && r.t1 < t + 2000 && r.code === 200) must('A13 no stale answer after a pause', r.cov.cut || r.json.committed.height >= high - 8, r, high); }
    if (f.what === 'calm' && top) { const first = Math.min(...[...blocks.values()].filter(b => b.seen > f.t).map(b => b.seen)); if (!did('lost', undefined, f.t - 40000, f.t)) must('B5 blocks within 10 s of calm', first - f.t < 10000, f, first - f.t); }
  }
  // B4, R6: whatever was in a block ends final or dropped, with no resend. It may not be left to expire if its nonce was next for long.
  let revoked = 0;
  const drain = faults.find(f => f.what === 'drain')?.t;
  for (const b of blocks.values()) if (b.height <= top && b.seen < drain) for (const id of b.batches) if (!seqOf.has(id)) for (const p of batches.get(id)?.payments ?? []) { revoked++; const s = finalState(top); must('B4 R6 revoked payment is re-included or dropped', !!fate(p.id).status || (kindOf(p) === 'nonce' ? !(s?.get(p.from)?.nonce >= p.nonce) : isOrder(p) ? !s?.has(p.from) : ofTransaction(p) || ['change', 'owed'].includes(kindOf(p))), p, b.fork, b.height); }
  for (const b of blocks.values()) if (b.payments && forkAt[b.fork + 1] && final[b.height]?.hash !== b.hash) {
    const end = proofs.find(p => p.fork > b.fork && !p.carrying); if (!end || end.height > top) continue;
    const holders = [...b.by].filter(n => !did('lost', n, b.seen - 500, end.at)).map(n => of('genesis')[0].keys[n]); let least = 1;
    for (let at = forkCursor[b.fork + 1]; at <= end.cursor; at++) if (forkCursor.includes(at) || proofs.some(p => p.cursor === at)) { const set = setAt(at); least = Math.min(least, stakeOf(set.filter(v => holders.includes(v[0]))) / (stakeOf(set) + 3 * stakeOf(set.filter(v => !nodeKeys.includes(v[0]))))); }
    if (least >= 1 / 3) must('R4 a third of holders keeps a receipt', b.batches.every(id => seqOf.has(id) || !batches.get(id)?.payments.length), b.fork, b.height, [...b.by], least, { t: b.seen }, { t: end.at });
  }
  for (const r of of('receipt')) if (r.last && r.code === 200 && fate(r.id).height <= top - 10 && !(r.json.status === 'reverted' && behind(fate(r.id), r))) must('B4 last word is firm', firm(r.json.status), r);
  for (const { id, r } of accepted) if (r.t < drain && !did('start', r.n, r.t, Infinity) && !did('waiver', r.n, r.t, Infinity)) { const p = signed.get(id); must('P2 accepted payment is settled', !!fate(id).status || (isOrder(p) ? !finalState(top)?.has(p.from) : finalState(top)?.get(p.from)?.nonce !== p.nonce), id, p); }
  // ---- The project's own commands
  const paidRefs = new Map();
  for (const row of allRows) if (books.includes(row.p.from) && kindOf(row.p) === 'transfer') add(paidRefs, +row.p.reference, row);
  for (const rows of paidRefs.values()) must('W1 Q8 a debt is paid once', rows.length === 1, rows);
  for (const r of of('cli')) {
    must('W8 no crash', r.rc === 0 || r.rc === 1, r);
    if (r.cmd === 'escrow') must('E1 kestrel escrow finds no difference', !/don't balance/.test(r.text), r);
    if (r.cmd === 'statement') { const row = place.get(/out of its list: payment (\w+)/.exec(r.text)?.[1]); must(known('soak/overdraft-breaks-payees-statement', row && !row.paid && row.p.from !== r.a, 'W11 a statement blames no honest node'), !/out of its list|not add up/.test(r.text), r); }
    if (r.rc || late(r)) continue;
    if (r.cmd === 'cancel') must('Q12 a cancelled order never pays', !paidRefs.has(r.refs[0]), r);
    else if (r.refs) must('W1 Q9 exit 0 means paid and final', r.refs.every(ref => anchoredAt(paidRefs.get(ref)?.[0].height ?? Infinity) <= r.t), r);
    if (r.cmd === 'receipt') { const status = /"status": *"(\w+)"/.exec(r.text)?.[1]; must('W9 a wallet\'s receipt is true', !firm(status) || status === fate(r.id).status, r); }
    if (r.cmd === 'statement') { const balances = r.text.trim().split('\n').slice(1).map(l => l.split(',')[8]), before = t => `${stateAfter([...seqOf.keys()].findLast(id => !(batchTime.get(id) >= t)))?.get(r.a)?.balance}`; must('W11 a statement\'s balances are true', balances[0] === before(r.from) && (r.to > r.t0 - 6000 || balances.at(-1) === before(r.to)), { ...r, text: r.text.slice(-300) }, before(r.from), before(r.to)); }
    if (r.cmd === 'statement') { const want = (rowsOf.get(r.a) ?? []).filter(x => x.paid && x.time >= r.from && x.time < r.to && (r.to < r.t0 - 6000 || finalSeen[x.height] < r.t0)); must('W11 a statement has every final payment', want.every(x => r.text.includes(x.id)), { ...r, text: r.text.slice(-300) }, want.filter(x => !r.text.includes(x.id)).slice(0, 2)); }
  }
  // N6: while one member is the only thing wrong, finality pauses for 3 s at most. A loaded machine gets 2 s more.
  const moments = [...new Set(finalSeen)];
  faults.forEach((f, i) => {
    if (f.what !== 'one member') return;
    const end = faults.slice(i).find(x => x.what === 'whole again')?.t, gap = Math.max(...moments.map((t, j) => j && t > f.t && moments[j - 1] < end ? t - Math.max(moments[j - 1], f.t) : 0));
    must('N6 one member\'s fault pauses finality for 3 s', gap < 5000, gap, faults.filter(x => x.t >= f.t && x.t <= end)); if (process.env.COUNTS) console.log(gap, JSON.stringify([f, faults[i + 1]]));
  });
  // H1, H2: while a quorum is well, a half-failure brings no reset, and finality goes on within promise 5's 10 s.
  const pauses = {};
  for (const f of faults) if (f.what === 'half ends' && !f.reset) {
    const gap = Math.max(0, ...moments.map((t, j) => j && t > f.from && moments[j - 1] < f.t ? t - Math.max(moments[j - 1], f.from) : 0)); (pauses[f.kinds] ??= []).push(gap);
    must('H1 a half-failure brings no reset', !forkAt.some(t => t > f.from && t < f.t), f); must('H2 a half-failure does not stop finality', gap < 10000, gap, f);
  }
  for (const f of faults) {
    if (f.what === 'rescue ends') must('H3 the chain outlives half of its stake', f.final, f);
    if (f.what === 'takeover ends') must('H4 a standby takes over', f.votes, f);
    if (f.what === 'end' && f.suspended) must('H5 whoever is well is taken back', !f.suspended.length, f);
  }
  for (const r of of('silence')) must(settings.ballast && r.route === '/v1/payments' ? 'NOTE a post took over 5 s, under ballast' : 'X8 a running node answers', r.inc < 0 || ['SIGKILL', 'SIGTERM'].some(s => did(s, r.n, r.t0, r.t1)) || did('resume', r.n, r.t0 - 1000, r.t1 + 25000) && did('pause', r.n, r.t0 - 25000, r.t1), r);
  // U1, U3: the roll.
  for (const f of faults) {
    if (f.what === 'rolled') must('U1 O8 a rolled process is ready again', f.ready, f);
    if (f.what === 'switch held') must('U2 the switch waits for every member', !f.rc && f.on === '7', f);
    if (f.what === 'left behind') must('U3 a build left behind says too_old', f.answers.every(([code, said]) => code === 503 && said), f);
    if (f.what === 'roll ends' && !f.rough) { const from = faults.find(x => x.what === 'roll begins').t; moments.forEach((t, j) => j && t > from && t < f.t && must('U1 finality never pauses 5 s in a roll', t - moments[j - 1] < 5000, t - moments[j - 1], { t })); }
  }
  must('C1 the guest heard votes after the last start', of('vote').at(-1)?.t > faults.findLast(f => f.what === 'start' || f.what === 'escrow').t);
  const names = new Map();
  for (const r of of('status')) if (!r.old && r.json.ready) { if (!names.has(r.name)) names.set(r.name, r.n); must('A4 Kestrel-Node names one node', !!r.name && names.get(r.name) === r.n, r); }
  // R6: a revoked payment that had paid pays again. L8 has exceptions, so this is judged only for money.mjs's payers in need, which live on deposits,
  // and only if nothing of theirs was sent again or had a rival.
  for (const b of batches.values()) if (!seqOf.has(b.id)) for (const p of b.payments) if (p.paid && kindOf(p) === 'nonce' && p.amount === '70' && place.has(p.id) && rowsOf.get(p.from).some(x => kindOf(x.p) === 'deposit' && x.p.reference === '7') && b.head.time > switchedAt && !of('post').some(r => r.t > b.head.time && r.ids.some(id => signed.get(id).from === p.from && r.t > signedAt.get(id) + 300)) && rowsOf.get(p.from).every(x => x.p.from !== p.from || ['60', '70'].includes(x.p.amount)))
    must('R6 E4 a failed payment takes no later deposit', place.get(p.id).paid, place.get(p.id), rowsOf.get(p.from).map(x => [x.height, x.fork, x.p.amount, x.paid]), { t: b.head.time });
  // C10: a follower that is ready, and not cut off, has what was committed on its fork 5 s ago.
  for (const r of of('status')) if (r.n >= 7 && r.json.ready && !r.json.cut_off) must('C10 a follower is current', !(blocks.get(`${r.json.fork}/${r.json.height + 1}`)?.seen < r.t0 - 5000), r);
  return { broken, counts, t00, summary: { replays: [...batches.values()].filter(b => seqOf.has(b.id) && b.payments.some(p => kindOf(p) === 'owed')).length, transfers: paidRefs.size, lists: log.filter(e => e.fact?.kind === 'suspended').length, rescues: log.filter(e => e.fact?.kind === 'rescue').length, takeovers: faults.filter(f => f.what === 'took over').length, pauses, refusals: of('deposit').filter(r => r.code === 422).length, rolled: faults.filter(f => f.what === 'rolled').length, lostEntries: lost.length, lostResets: lostResets.length, renewals: log.filter(e => e.renewal).length, votes: of('vote').length, orders: debts.size, deposits: credited.size, claims: movements.filter(m => m.kind === 'claim').length, ballast: [...seqOf.keys()].reduce((n, id) => n + (batches.get(id)?.ballast[1] ?? 0), 0), ...Object.fromEntries(['SIGKILL', 'SIGTERM', 'pause', 'cut', 'reboot', 'power cut', 'lost', 'member lost', 'anchor restored', 'waiver'].map(w => [w, faults.filter(f => f.what === w).length])), lines: record.length, forks: fork, top, payments: place.size, revoked, faults: faults.filter(f => /^(SIG|pause|cut|split|no anchor|missed|needed|notice|outage)/.test(f.what)).length } };
}
if (process.argv[1].endsWith('check.mjs')) {
  const { broken, counts, summary, t00 } = check(await read(process.argv[2])), show = +(process.argv[3] ?? 2);
  console.log(JSON.stringify(summary), `${Object.keys(counts).length} rules, ${Object.values(counts).reduce((a, b) => a + b)} checks`);
  if (process.env.COUNTS) console.log(counts);
  if (process.env.TALLY) fs.appendFileSync(process.env.TALLY, JSON.stringify({ summary, counts, broken: Object.fromEntries([...broken].map(([rule, cases]) => [rule, cases.length])) }) + '\n');
  const brief = (k, v) => typeof v === 'bigint' ? `${v}` : typeof v === 'string' ? v.replace(/([0-9a-f]{10})[0-9a-f]{54,}/g, '$1') : /^t[01]?$/.test(k) && v > 1e12 ? (v - t00) / 1000 : v;
  const fresh = [...broken.keys()].filter(rule => !/^(KNOWN|NOTE)/.test(rule));
  for (const [rule, cases] of broken) {
    const shown = Math.min(fresh.includes(rule) || process.env.ALL ? show : 0, cases.length); console.log(`${fresh.includes(rule) ? 'BROKEN ' : ''}${rule}: ${cases.length}`);
    for (let i = 0; i < shown; i++) console.log('   ', JSON.stringify(cases[Math.floor(i * cases.length / shown)], brief).slice(0, 1500));
  }
  process.exitCode = fresh.length ? 10 : 0;
}
