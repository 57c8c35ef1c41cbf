import { WORK, all, bug, call, control, copy, main, right, say, sleep, testnet, wipe } from '../../lib/machines.mjs';
import { Load, join, leave, newNode, replaceKey } from '../../lib/ops.mjs';
main(async () => {
  const net = await testnet({ members: 1, flags: ['--block-interval', '300ms'] }), [anchor] = net.members, backup = WORK + '/backup';
  await net.start();
  await new Load(net, 1).start();
  await copy(anchor.home, backup);
  for (const old of [...net.nodes]) { await join(net, (await newNode(net)).start()); await leave(net, old); }
  say('each validator has rotated its key, as the runbook says');
  // The anchor's own simulated fault keeps the window open: no proof follows the hand-over.
  await net.faults({ hold_proofs: true }); await sleep(1);
  if (!control) { await replaceKey(net, [backup]); say("the anchor's key is replaced, and the backup has the new secret"); }
  await sleep(2);
  await anchor.powerOff();
  wipe(anchor.home); await copy(backup, anchor.home);
  anchor.start();
  say('the anchor is restored');
  const took = await net.finalizes(120);
  if (took) return right(`blocks are final again after ${took} s`);
  say(anchor.tail(4)); say(net.nodes[0].tail(4));
  return bug('nothing is final 120 s after the restore, with every validator up. The anchor says: ' + (await call(anchor.api + '/readyz')).text);
});
