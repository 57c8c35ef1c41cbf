import { WORK, all, bug, call, control, copy, main, right, say, sleep, until, wipe, within } from '../../lib/machines.mjs';
import { newNode, reaches, receipt, replaceKey, sign, wallet, well } from '../../lib/ops.mjs';
import { age, earlyNet } from '../../lib/aged.mjs';
main(async () => {
  const net = await earlyNet({ nodes: 2 }), [anchor] = net.members, [validator, archive] = net.nodes, backup = WORK + '/backup';
  archive.set('keep', true);
  await net.start();
  await copy(anchor.home, backup);
  await until('some more blocks', 200, async () => (await validator.get('/v1/status')).final_height > 2000);
  const p = sign(net.chain, wallet(0), wallet(1), 5, { expires: net.expires });
  say('a payment is final in block', (await reaches(validator, p, 30, 'final')).height);
  await age(net);
  await sleep(5);
  await anchor.powerOff(); wipe(anchor.home); await copy(backup, anchor.home); anchor.start();
  if (!await net.finalizes(90)) throw new Error('no finality after the restore');
  await sleep(3);
  const { lost_before } = await anchor.get(`/v1/log?from=${net.summary.index + 1}&limit=1`);
  if (!lost_before) throw new Error('the restore left no gap');
  say("the anchor is restored from the morning's backup, with a gap before entry", lost_before);
  if (!control) { await replaceKey(net); say("the anchor's key is replaced"); }
  if (!await well(archive)) throw new Error('the first archive is not whole');
  const second = await newNode(net);
  second.set('keep', `true\nsources = ['${archive.api}']`);
  second.start();
  if (await within(70, async () => (await receipt(second, p)).json.status === 'final')) return right('a second archive has filled in its past from the first');
  say(second.tail(300).split('\n').filter(l => /took nothing/.test(l)).slice(-2).join('\n'));
  return bug(`the first archive says ${(await receipt(archive, p)).json.status}, but the second refuses its blocks, answers ${(await receipt(second, p)).code}, and lacks ${(await second.get('/v1/overview')).archive.missing_blocks} blocks`);
});
