// A mistake that also sets a fee is repaired before its date. The anchor's leader then fails just as the two fall due.
import fs from 'node:fs';
import { call, sleep, until, say, control } from './cluster.mjs';

export const rules = c => until('the rules', 20, async () => { const r = await call(c.anchor.api + '/v1/rules', { ms: 1000 }); return r.code === 200 && r.json; });
async function enact(c, settings, notice) {
  const p = await c.cli('rules', 'propose', ...settings, '--notice', notice, '--drastic', ...c.operator), id = (await rules(c)).proposal?.id;
  const a = id && await c.cli('rules', 'approve', id, '--devnet', c.dir + '/net', '--short-notice', '--drastic');
  if (!id || a.code) throw new Error(p.text + a?.text);
  return (await rules(c)).changes.at(-1);
}
// Syncs of 100 ms widen the moment between the two changes, so that a script can hit it.
export const slowDisks = c => c.members.forEach(m => m.slow = 100);
export async function overrule(c, mistake, repair) {
  const { date } = await enact(c, ['fee=2', mistake], '12s'), mended = await enact(c, ['fee=1', repair], '0s');
  if (mended.date !== date || date - Date.now() < 2000) throw new Error('the repair was too late');
  say(`"fee=2 ${mistake}" is repaired by "fee=1 ${repair}", ${((date - Date.now()) / 1000).toFixed(1)} s before its date`);
  return date;
}
// The trigger: the leader is killed as soon as another member's files show that the mistake is beginning. In the control that happens 2.5 s later.
export async function loseLeader(c, date) {
  const leader = c.members[+(await c.status(c.anchor)).group.leader.slice(-1) - 1];
  const data = c.members.find(m => m !== leader).home + '/data/', read = name => { try { return fs.readFileSync(data + name, 'latin1'); } catch { return ''; } };
  const begun = () => fs.readdirSync(data, { recursive: true }).map(read).join().split('rules-begun').length;
  await sleep(date - 100 - Date.now());
  for (const before = begun(); begun() <= before; await sleep(3)) if (Date.now() > date + 5000) throw new Error('no change began');
  await sleep(control ? 2500 : 0);
  leader.apart = true; await c.stop(leader);
  say('the leader is lost');
}
export const log = c => until('the log', 20, async () => (await call(c.anchor.api + '/v1/log')).json.entries);
export const steps = async (c, date) => (await log(c)).filter(e => e.time >= date && (e.epoch || e.fact)).slice(0, 6).map(e => `${e.fact?.kind ?? 'epoch'} +${e.time - date} ms`).join(', ');
