import { bug, cli, control, main, must, right, testnet, until } from '../../lib/machines.mjs';
import { operator } from '../../lib/ops.mjs';
main(async () => {
  const net = await testnet({ members: 1, flags: ['--epoch', '128s'] });
  await net.start();
  const inForce = (rule, value) => until(`${rule} changes`, 60, async () => (await net.members[0].get('/v1/rules')).in_force?.[rule] === value);
  async function change(setting) {
    const proposed = await cli('rules', 'propose', setting, '--notice', '15s', ...operator(net));
    if (/--drastic/.test(proposed.err)) return proposed.err;
    for (const n of net.nodes) await must(cli('rules', 'approve', (await must(proposed)).match(/[0-9a-f]{64}/g).pop(), '--home', n.home));
  }
  if (await change('block_interval=10s')) throw new Error('the first change was refused');
  if (control) await inForce('block_interval', '10s');
  const refusal = await change('epoch=11s');
  if (refusal) return right(refusal);
  await until('both are enacted', 30, async () => (await net.members[0].get('/v1/rules')).changes?.length === 2);
  return bug('an epoch of 11 s and blocks of 10 s are enacted, and nobody passed --drastic');
});
