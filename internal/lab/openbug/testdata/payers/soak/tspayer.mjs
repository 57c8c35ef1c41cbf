// Makes one call of the TypeScript library, as JSON on its input describes it, and prints what it was told.
import fs from 'node:fs';
const { Cancelled, Client, parseGenesis, signerOf, Wallet } = await import(process.env.LIBRARY);
const job = JSON.parse(fs.readFileSync(0, 'utf8')), options = { signal: AbortSignal.timeout(1000 * job.seconds) };
const client = new Client({ genesis: parseGenesis(fs.readFileSync(job.genesis, 'utf8')), anchor: job.anchor, nodes: job.nodes });
const w = new Wallet(client, signerOf(/seed = .(\w+)/.exec(fs.readFileSync(job.keyFile, 'utf8'))[1]));
const rows = job.rows.map(r => ({ to: r.to, amount: BigInt(r.amount), reference: BigInt(r.reference) })), placed = job.placed ? { placed: new Date(1000 * job.placed) } : {};
const name = { key: job.id, ...placed }, order = { ...name, ...rows[0] }, payroll = { name: job.id, rows, ...placed };
const calls = {
  pay: () => w.pay(order, job.wait, options), cancel: () => w.cancel(name, options), show: () => w.outcome(order, options),
  payroll: () => w.payPayroll(payroll, options), stop: () => w.cancelPayroll(payroll, options),
  async rest() { const rest = await w.rest(payroll, options); if (rest.rows.length) await w.payPayroll(rest, options); return { state: 'paid' }; },
};
const { state, paid, error } = await calls[job.call]().catch(e => e instanceof Cancelled ? { state: 'cancelled' } : { error: `${e.constructor.name}: ${e.message}` });
fs.writeSync(1, JSON.stringify({ state, paid, error }));
process.exit();
