// tally.mjs FILE : adds up the runs that wrote to $TALLY, by promise. A check counts for each promise that its rule names.
import fs from 'node:fs';
const runs = fs.readFileSync(process.argv[2], 'utf8').trim().split('\n').map(l => JSON.parse(l)), totals = {}, checks = {}, alarms = {};
const add = (to, rules) => { for (const [rule, n] of Object.entries(rules)) if (!/^(KNOWN|NOTE)/.test(rule)) for (const p of /^([A-Z]\d+ )+/.exec(rule)?.[0].trim().split(' ') ?? ['rig']) to[p] = (to[p] ?? 0) + n; };
for (const r of runs) { add(checks, r.counts); add(alarms, r.broken); for (const [k, n] of Object.entries(r.summary)) totals[k] = (totals[k] ?? 0) + n; }
console.log(runs.length, 'runs', JSON.stringify(totals), '\n\n| Promises | Checks (alarms) | Not checked |\n|---|---|---|');
for (const [letter, count] of Object.entries({ B: 9, C: 12, R: 13, A: 15, P: 8, Q: 12, W: 13, V: 7, N: 14, K: 6, F: 8, E: 7, S: 10, U: 5, X: 12, O: 12 })) {
  const names = Array.from({ length: count }, (_, i) => letter + (i + 1));
  console.log(`| ${letter} | ${names.filter(p => checks[p]).map(p => `${p} ${checks[p].toLocaleString('en')}${alarms[p] ? ` (**${alarms[p]}**)` : ''}`).join('; ')} | ${names.filter(p => !checks[p]).join(' ')} |`);
}
