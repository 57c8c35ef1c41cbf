import { all, bug, call, cli, control, copy, cut, exec, fs, heal, main, must, right, say, sleep, testnet, until, use, wipe, within, WORK } from '../../lib/machines.mjs';
import { Load, changeRules, operator, wallet } from '../../lib/ops.mjs';
// --control stops the sound member last, and not first.
main(async () => {
  const net = await testnet({ flags: ['--block-interval', '300ms'] }), [a, b, sound] = net.members;
  await net.start();
  for (const m of [a, b]) await copy(m.home + '/data', m.home + '.old');
  for (let i = 0; i < 5; i++) await net.finalizes(30);
  const final = (await net.nodes[0].get('/v1/status')).final_height;
  await net.finalizes(30);
  await all([...net.nodes, ...net.members], p => p.kill());
  for (const m of [a, b]) { wipe(m.home + '/data'); await copy(m.home + '.old', m.home + '/data'); m.start(); }
  await net.leader();
  const allVote = () => until('three votes', 60, async () => (await all(net.members, m => m.ready())).every(Boolean));
  sound.start();
  await allVote();
  let s;
  for (let tries = 1; tries <= 2; tries++) {
    // anchor.md: "stop all the members, and start them together".
    const others = (await net.byRole()).filter(m => m !== sound);
    for (const m of control ? [...others, sound] : [sound, ...others]) { await m.stop(); await sleep(1); }
    sound.start('--alone'); a.start(); b.start();
    await allVote();
    const signs = await within(15, async () => (s = await sound.get('/v1/status')).checkpoint && !s.waiting);
    say(`try ${tries}: ${s.group.leader} leads, with the checkpoint ${s.checkpoint.height}; block ${final} was final`);
    if (signs) return s.checkpoint.height >= final ? right('the group signs on the sound log') : bug('the group signs on an old log');
  }
  return bug(`after two joint starts of all three, the group is on the old log, and waits for ${s.waiting}`);
});
