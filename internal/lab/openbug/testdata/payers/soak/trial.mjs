// Pays one list of debts from four wallets on each key, under faults, and judges by the archive's rows. A debt's reference is its number.
import fs from 'node:fs';
import { wallet } from '../../lib/cluster.mjs';
import { OLD, NEW, anchor, archive, call, chance, count, dir, faults, genesis, nodes, pick, roll, run, say, sleep, tally, up, urls, weather } from './chain.mjs';

const payees = Array.from({ length: 20 }, (_, i) => wallet(30 + i).address), debts = [], wrong = [], log = fs.openSync(dir + '/calls.log', 'w'), now = () => Math.floor(Date.now() / 1000);
const newRow = key => { const row = { to: pick(payees), amount: 1 + Math.floor(Math.random() * 900), reference: debts.length + 1 }; debts.push({ key, told: [] }); return row; };
const tell = (row, what, by) => debts[row.reference - 1].told.push({ what, by, amount: row.amount });
const spell = id => pick(['', '', ' ', '\u00a0', '\t', '\u3000', '\u0085']) + id.normalize(pick(['NFC', 'NFD'])) + pick(['', '', '  ', '\n', '\u2003']);
const patience = () => weather.faulty ? 8 : 60, killAfter = ms => weather.faulty && chance(0.3) ? ms * Math.random() : undefined, today = ['cli', 'go', 'ts'];
let calls = 0;
function note(who, what, r) { count(`calls by ${who}`); if (r.killed) count('killed wallets'); fs.writeSync(log, JSON.stringify({ t: process.uptime() | 0, calm: !weather.faulty, who, what, ...r, out: r.out.slice(-300), err: r.err.slice(-700) }) + '\n'); return r; }
const command = async (who, key, args, { device = pick('ab'), half, kill = killAfter(1200) } = {}) => note(who, args, await run(who === 'old' ? OLD : NEW,
  ['wallet', ...args, '--key', key.file, '--record', `${key.dir}/${device}`, '--genesis', genesis, '--anchor', anchor.api, '--node', urls(half).join(), '--timeout', (half ? 4 : patience()) + 's'], { killAfter: kill }));
async function library(who, key, job, half) {
  const input = JSON.stringify({ wait: 'final', ...job, genesis, keyFile: key.file, anchor: anchor.api, nodes: urls(half), seconds: half ? 4 : patience() });
  const r = note(who, [job.call, job.id], await run(...who === 'go' ? [process.env.GOPAYER, []] : [process.execPath, [import.meta.dirname + '/tspayer.mjs']], { input, killAfter: killAfter(1500) }));
  try { return JSON.parse(r.out); } catch { return { error: r.err || 'killed' }; }
}
const dated = o => o.placed ? ['--placed', new Date(1000 * o.placed).toISOString().replace('.000', '')] : [];

async function single(o, who, what) {
  const { key, row } = o, id = spell(o.id), wait = weather.faulty && chance(0.25) ? 'committed' : 'final';
  let state, error;
  if (who === 'go' || who === 'ts') ({ state, error } = await library(who, key, { call: what, id, placed: o.placed, rows: [row], wait }));
  else {
    const args = what === 'pay' ? ['pay', row.to, row.amount, '--reference', row.reference, '--id', id, '--wait', wait] : what === 'show' ? ['show', id] : ['cancel', id, ...who === 'cli' ? ['--no-record'] : o.placed || o.made ? [] : ['--elsewhere']];
    const r = await command(who, key, [...args, ...dated(o)]);
    state = /CANCELLED/.test(r.out) || /the order was cancelled/.test(r.err) ? 'cancelled' : /PAID|FINAL/.test(r.out) ? 'paid' : '', error = r.err;
  }
  if (state === 'paid' || state === 'cancelled') tell(row, state, `${who} ${what} ${o.id}`);
  return state === 'paid' || state === 'cancelled' || /before its key migrated/.test(error) ? '' : error || 'no outcome';
}
// A command with no ID is repeated on its own device, until one has printed the outcome.
async function byHand(o, who) {
  if (o.busy || o.done) return '';
  o.busy = true;
  const r = await command(who, o.key, ['pay', o.row.to, o.row.amount, '--reference', o.row.reference, ...o.id ? ['--id', o.id] : []], { device: 'a' });
  if (o.done = /FINAL/.test(r.out)) tell(o.row, 'paid', who + ' by hand');
  o.id ??= /If this is the same debt.*?--id (auto\S+?),?\s/.exec(r.err)?.[1];
  o.busy = false;
  return o.done ? '' : r.err;
}
function sheet(rows) { const path = `${dir}/sheets/${++calls}.csv`; fs.writeFileSync(path, 'to,amount,reference\n' + rows.map(r => `${r.to},${r.amount},${r.reference}\n`).join('')); return path; }
const rowsOf = path => fs.existsSync(path) ? fs.readFileSync(path, 'utf8').trim().split('\n').slice(1).map(line => line.split(',')) : [];
async function payroll(p, who, what, rows, half) {
  const id = who === 'old' && chance(0.8) ? p.id : spell(p.id), by = `${who} ${what} ${p.id}`;
  let state, paid, error;
  if (who === 'go' || who === 'ts') ({ state, paid, error } = await library(who, p.key, { call: what, id, placed: p.placed, rows }, half));
  else if (what === 'stop') { const r = await command(who, p.key, ['cancel', '--name', id, ...dated(p), ...who === 'cli' ? ['--no-record'] : p.placed ? [] : ['--elsewhere']]); error = r.err; }
  else {
    const file = sheet(rows), r = await command(who, p.key, [...what === 'rest' ? ['rest'] : ['pay', '--repeated', 'pay'], '--file', file, '--name', id, '--yes', '--as-read', ...dated(p)], { half });
    const outcomes = rowsOf(file.replace('.csv', '.outcomes.csv'));
    for (const [, , amount, reference, status] of outcomes) if (status === 'final') tell({ amount: +amount, reference: +reference }, 'paid', by); else if (status === 'cancelled' && p.final && who === 'cli') tell({ reference: +reference }, 'cancelled', by);
    state = r.code === 0 ? 'paid' : /the order was cancelled/.test(r.err) ? 'cancelled' : '', error = r.err;
    for (const name of [file, file.replace('.csv', '.outcomes.csv')]) fs.rmSync(name, { force: true });
  }
  rows.forEach((row, i) => { if (state === 'paid' && what !== 'stop' || paid?.[i]) tell(row, 'paid', by); else if (state === 'cancelled' && p.final && paid?.length) tell(row, 'cancelled', by); });
  return state === 'paid' || state === 'cancelled' ? '' : error || 'no outcome';
}
const books = key => ['--book', key.dir + '/b'].filter(() => fs.existsSync(key.dir + '/b') && fs.readdirSync(key.dir + '/b').some(f => /orders$/.test(f)));
async function migrate(key, kill) { const r = await command('cli', key, ['migrate', ...chance(0.5) ? books(key) : []], { device: pick('abc'), kill }); key.migrated ||= r.code === 0; }
async function finishOld(p) {
  const file = sheet(p.rows), r = await command('cli', p.key, ['migrate', '--rest', file, '--name', spell(p.id), '--json', ...dated(p)], { device: pick('abc') });
  if (/no earlier wallet has begun/.test(r.err)) return payroll(p, pick(today), 'payroll', p.rows);
  if (r.code !== 0) return r.err || 'killed';
  const said = JSON.parse(r.out), rest = rowsOf(file.replace('.csv', '.rest.csv')).map(line => p.rows.find(row => row.reference === +line[2])), left = new Set([...said.cancelled ?? [], ...said.doubtful ?? []]);
  p.rows.forEach((row, i) => { if (!rest.includes(row) && !left.has(i + 2)) tell(row, 'paid', 'migrate --rest ' + p.id); });
  return rest.length ? payroll({ key: p.key, id: said.name }, pick(today), 'payroll', rest) : '';
}

const keys = [], singles = [], hands = [], payrolls = [];
let rolled = false, over = false, serial = 0;
async function act(key) {
  const own = list => list.filter(o => o.key === key), recent = list => pick(chance(0.7) ? own(list).slice(-4) : own(list));
  const who = key.fresh ? pick(today) : !rolled ? pick(['old', 'old', 'old', 'old', 'old', ...today]) : key.quiet ? pick(today) : key.migrated ? pick([...today, ...today, 'old']) : pick(['old', 'old', ...today]), dice = Math.random();
  if (dice < 0.2 || !own(singles).length) {
    const kind = pick(['made', 'dated', 'undated']), id = kind === 'made' ? (await run(NEW, ['wallet', 'id'])).out.trim() : `fäktura Å ${++serial}`;
    const o = { key, id, made: kind === 'made', placed: kind === 'dated' ? now() - pick([0, 0, 3, 20]) : 0, row: newRow(key), mayCancel: chance(0.35) };
    singles.push(o); await Promise.all([single(o, who, 'pay'), chance(0.5) && single(o, rolled ? pick(today) : 'old', o.mayCancel ? 'cancel' : 'pay')]);
  } else if (dice < 0.6) { const o = recent(singles); await single(o, who, o.mayCancel && chance(0.4) ? 'cancel' : who !== 'old' && chance(0.2) ? 'show' : 'pay'); }
  else if (dice < 0.68) { const o = own(hands).find(o => !o.done) ?? hands[hands.push({ key, row: newRow(key) }) - 1]; o.today ||= rolled && (key.fresh || key.quiet || chance(0.5)); await byHand(o, o.today ? 'cli' : 'old'); }
  else if (dice < 0.73 || !own(payrolls).length) {
    const old = !key.migrated && !key.fresh, p = { key, old, id: `löhne ${++serial}`, placed: chance(0.3) ? now() : 0, final: !old && chance(0.3), rows: Array.from({ length: old ? 40 : pick([5, 2100, 3100]) }, () => newRow(key)) };
    p.sheets = [p.rows]; payrolls.push(p); await payroll(p, old ? 'old' : pick(today), 'payroll', p.rows, true);
  } else {
    const p = recent(payrolls);
    if (p.old) return key.migrated && chance(0.5) ? finishOld(p) : payroll(p, who, who === 'old' && chance(0.1) ? 'stop' : 'payroll', p.rows, chance(0.7));
    if (chance(0.35)) return payroll(p, pick(today), 'payroll', p.rows, chance(0.7));
    if (p.final || chance(0.2)) return payroll(p, pick(today), 'stop', p.rows);
    if (chance(0.6)) { const changed = chance(0.5) && pick(p.sheets.at(-1)); p.sheets.push([...p.sheets.at(-1).map(row => row === changed ? { ...row, amount: row.amount + 1 } : row), newRow(key)]); }
    await Promise.all([0, 1].map(() => payroll({ ...p, id: p.id + pick(['', '', '/rest']) }, pick(today), 'rest', pick(p.sheets.slice(-2)), chance(0.6))));
  }
}
async function paidRows(key) {
  const rows = [];
  for (let page = { next: 'start', more: true }; page.more;) {
    const r = await call(`${archive.api}/v1/accounts/${key.address}/payments?status=final&sent=true&limit=1000&cursor=${page.next}`, { ms: 30000 });
    if (r.code !== 200) throw new Error(JSON.stringify(r));
    rows.push(...(page = r.json).payments.filter(({ payment, receipt }) => receipt.status === 'final' && +payment.amount && payment.from === key.address).map(({ payment: p }) => ({ to: p.to, amount: +p.amount, reference: +p.reference })));
  }
  return rows;
}
const holdings = async () => (await Promise.all(payees.map(async a => BigInt((await call(`${archive.api}/v1/accounts/${a}`)).json.final.balance)))).reduce((a, b) => a + b);

await up();
const before = await holdings(), span = +process.env.SECONDS_EACH;
fs.mkdirSync(dir + '/sheets');
for (const i of [0, 1, 2]) {
  const key = { dir: `${dir}/key${i}`, file: `${dir}/key${i}/wallet.toml`, address: wallet(i).address, fresh: i === 2 };
  fs.mkdirSync(key.dir); await run(OLD, ['wallet', 'new', '--test-wallet', i, '--key', key.file]); keys.push(key);
}
const workers = keys.flatMap(key => [0, 1].map(async () => { while (!over) await (key.fresh && !rolled ? sleep(500) : act(key)); }));
async function storm(seconds) { for (const end = now() + seconds; now() < end; await sleep(6000 + 6000 * Math.random())) { const name = pick(['kill', 'kill', 'carry', 'revoke']); count(name); await faults[name](); say(name); } }
await storm(span / 2); await roll(); rolled = true; say('protocol 8 is on');
await Promise.all([storm(2 * span), ...keys.slice(0, 2).map(async (key, i) => {
  await sleep(500 * span * (i + 0.5));
  for (let tries = 0; !key.migrated; tries++) { key.quiet = tries > 4; await Promise.all([migrate(key, chance(0.6) ? 1500 * Math.random() : undefined), migrate(key, 2500 * Math.random())]); count('migration races'); }
  key.quiet = false; say('a key has migrated');
})]);
over = true; await Promise.all(workers); weather.faulty = false; say('faults have ended');

const ends = async (what, ending) => { const error = await ending; if (error) wrong.push(`${what} does not end: ${error.trim().slice(-400)}`); };
await Promise.all(keys.flatMap(key => [async () => {
  for (const o of singles) if (o.key === key) await ends(o.id, single(o, pick(today), 'pay'));
  for (const o of hands) if (o.key === key) { await byHand(o, 'cli'); await ends('a payment by hand', byHand(o, 'cli')); }
}, async () => {
  for (const p of payrolls.filter(p => p.key === key)) {
    if (p.old) { await ends(p.id, finishOld(p)); continue; }
    if (p.final) { await ends(p.id, payroll(p, pick(today), 'payroll', p.rows)); continue; }
    await payroll(p, 'go', 'payroll', p.rows);
    for (let tries = 3; tries--;) { // a row that has paid before its change must be put back
      const paid = new Map((await paidRows(key)).map(row => [row.reference, row])), error = await payroll(p, pick(today), 'rest', p.sheets.at(-1).map(row => paid.get(row.reference) ?? row));
      const latest = /paid rows as "(.*?)"/.exec(error);
      if (latest) { p.id = latest[1]; tries++; } else if (!error || /no row of a payroll|NoOrder/.test(error)) break; else if (!tries || !/put that row back|PayrollChanged/.test(error)) await ends(p.id, error);
    }
  }
}].map(f => f())));
await sleep(6000);
let sum = 0n;
for (const key of keys) for (const row of await paidRows(key)) { (debts[row.reference - 1].rows ??= []).push(row); sum += BigInt(row.amount); }
if (sum !== await holdings() - before) wrong.push('the rows do not add up to what the payees got');
debts.forEach(({ rows = [], told }, i) => {
  count(rows.length ? 'debts paid' : 'debts unpaid');
  if (rows.length > 1) wrong.push(`debt ${i + 1} paid ${rows.length} times: ${[...new Set(told.map(t => t.by))]}`);
  for (const { what, by, amount } of told) if (count('answers checked'), what === 'paid' ? rows[0]?.amount !== amount : rows.length) wrong.push(`debt ${i + 1} was called ${what} by ${by}`);
});
const firsts = await Promise.all(nodes.map(async n => (await call(n.api + '/v1/status')).cov?.first));
console.log({ ...tally, singles: singles.length, hands: hands.length, oldPayrolls: payrolls.filter(p => p.old).length, payrolls: payrolls.filter(p => !p.old).length, firsts }, wrong.length, 'wrong', wrong.slice(0, 25));
process.exit(wrong.length ? 1 : 0);
