import { call } from './cluster.mjs';

export const rules = async c => (await call(c.anchor.api + '/v1/rules')).json;
// enact proposes a change, and approves it for every validator.
export async function enact(c, notice, ...settings) {
  const must = r => { if (r.code) throw new Error(r.text); };
  must(await c.cli('rules', 'propose', ...settings, '--notice', notice, '--drastic', ...c.operator));
  must(await c.cli('rules', 'approve', (await rules(c)).proposal.id, '--devnet', c.dir + '/net', '--short-notice', '--drastic'));
}
export const show = async c => (await c.cli('rules', 'show', '--anchor', c.anchor.api)).text;
