// Follows the manual's procedures in a random sequence, under load. Takes SEED, SECONDS_TO_RUN, ONLY (a pattern) OLD (a released program to upgrade from) and AGED (1 or 3 members).
import { WORK, all, bug, cli, control, copy, exec, fs, main, must, newKey, now, right, say, sleep, testnet, until, urls, use, wipe, within, challenge } from '../../lib/machines.mjs';
import { age, earlyNet } from '../../lib/aged.mjs';
import * as o from '../../lib/ops.mjs';
let seed = +(process.env.SEED ?? 1) * 7919;
const rand = n => (seed = seed * 48271 % 2147483647) % n, any = list => list[rand(list.length)], OLD = process.env.OLD, name = n => n.home.split('/').pop();
main(async () => {
  if (OLD) use(OLD);
  const { AGED } = process.env, net = AGED ? await earlyNet({ members: +AGED, nodes: 6 }) : await testnet({ members: OLD ? 1 : any([1, 3]), nodes: 6, flags: ['--standby', 2, '--snapshot-every', 16, '--block-interval', '400ms', '--epoch', '5s'] });
  net.nodes.forEach((n, i) => { n.machine = 'node' + i; n.follower = i > 3; if (i) n.set('retain', "'64KiB'"); });
  const archives = net.nodes.slice(4), backups = [];
  const keep = () => archives.forEach((a, i) => a.edit(t => t.replace(/^(\[archive\]|keep =|sources =).*$/gm, '') + `\n[archive]\nkeep = true\nsources = ['${archives[1 - i].api}', '${net.nodes[0].api}']\n`));
  const early = /\[archive\]/.test(fs.readFileSync(archives[0].home + '/config.toml', 'utf8'));
  if (early) keep();
  await net.start();
  const backup = async () => { const to = `${WORK}/backup${backups.length}`; await exec('cp', '-a', any(net.members).home, to); backups.push(to); };
  if (AGED) {
    const away = [1, 2, 3, 5].map(i => net.nodes[i]);
    await backup(); await all(away, n => n.stop());
    for (const n of away) await copy(n.home, n.home + '.old');
    await o.changeRules(net, 'fee=3', 'max_validators=8');
    if (rand(2)) await o.replaceKey(net, backups);
    await age(net);
    for (const n of away) n.start();
    for (const n of away.slice(0, 3)) await o.join(net, n, '--fragile');
  }
  const load = new o.Load(net); load.old = !!OLD; await load.start();
  const reset = async () => {
    const n = o.validators(net).find(n => n.up), { fork } = await n.get('/v1/overview');
    await net.faults({ hold_proofs: true });
    await must(cli('register', '--home', n.home, '--stake', 100, '--token', net.token));
    await until('a reset', 60, async () => (await n.get('/v1/status')).fork > fork);
    await sleep(rand(3)); await net.faults({});
  };
  const down = n => any([() => n.stop(), () => n.kill(), () => n.powerOff()])();
  const meanwhile = async () => { const k = any(['wait', 'wait', 'rules', 'key', 'reset', 'restoreAnchor', 'restartAnchor']); say('  meanwhile', k); await steps[k](); };
  const onNode = (f, among = () => net.nodes) => async () => { const n = any(among()); say('  at', name(n)); await down(n); await f(n); await meanwhile(); n.start(); };
  const files = home => fs.readdirSync(home, { recursive: true }).filter(f => fs.statSync(`${home}/${f}`, { throwIfNoEntry: false })?.isFile());
  async function damage(p) {
    const f = `${p.home}/` + any(files(p.home).filter(f => /^(data|signer|archive)/.test(f) && fs.statSync(`${p.home}/${f}`).size)), bytes = fs.readFileSync(f), at = rand(bytes.length), how = any(['flip', 'flip', 'cut', 'delete', 'zero']);
    say('  ', how, f.slice(net.dir.length), at, 'of', bytes.length);
    if (how == 'flip') bytes[at] ^= 4; else if (how == 'zero') bytes.fill(0, at & ~4095, Math.min((at & ~4095) + 4096, bytes.length));
    if (how == 'delete') wipe(f); else fs.writeFileSync(f, how == 'cut' ? bytes.subarray(0, at) : bytes);
    p.start(); await sleep(3);
    if (!p.up) { say('   exits:', p.tail(1)); wipe(p.home + '/data'); p.start(); }
  }
  const steps = {
    wait: () => sleep(2), reset, backup,
    restart: onNode(() => {}),
    wipeData: onNode(n => wipe(n.home + '/data')),
    wipeSigner: onNode(n => { wipe(n.home + '/data'); wipe(n.home + '/signer'); }),
    wipeIndex: onNode(n => wipe(n.home + '/data/index')),
    async copyNodes() { for (const n of net.nodes) { wipe(n.home + '.old'); n.child.kill('SIGSTOP'); await exec('cp', '-a', n.home, n.home + '.old'); n.child.kill('SIGCONT'); } },
    oldHome: onNode(async n => { for (const part of any([['data'], ['data', 'signer', 'archive'], ['archive', 'signer']])) if (fs.existsSync(`${n.home}.old/${part}`)) { say('  old', part); wipe(`${n.home}/${part}`); await copy(`${n.home}.old/${part}`, n.home); } }),
    async damageNode() { const n = any([...net.nodes, ...archives]); await down(n); await damage(n); },
    async damageMember() { const m = any(net.members); await down(m); await damage(m); await net.whole(); },
    async fullDisk() {
      const p = any([...net.nodes, ...net.members]), dir = rand(4) == 0 ? p.memory : `${p.home}/${any(['data', 'signer', 'archive'].filter(d => fs.existsSync(`${p.home}/${d}`)))}`;
      say('  at', dir); await p.stop();
      await must(exec('sh', '-ec', 'mv $0 $0.was; mkdir $0; mount -t tmpfs -o size=64m,mode=700 t $0; cp -a $0.was/. $0; rm -r $0.was', dir));
      p.start(); await until('ready', 60, () => p.ready());
      await exec('sh', '-c', 'cat /dev/zero > $0/filler', dir); await sleep(6);
      if (rand(2)) { say('  restart'); await p.kill(); p.start(); await sleep(4); }
      say('  ', p.up ? JSON.stringify((await p.warnings()).map(w => w.code)) + ' ready ' + await p.ready() : 'EXITED ' + p.tail(1));
      wipe(dir + '/filler'); if (!p.up) p.start();
      await until('ready with room', 140, () => p.ready()); await p.stop();
      await must(exec('sh', '-ec', 'cp -a $0 $0.was; umount $0; cp -a $0.was/. $0; rm -r $0.was', dir)); p.start(); await net.whole();
    },
    async address() { const n = any(o.validators(net)), at = `'127.0.0.1:${8000 + rand(999)}'`; await n.stop(); n.set('listen', at); n.set('advertise', at); await o.well(n.start()); await o.register(net, n, 100); },
    async slowBackup() { // as a copy of a large home is: each file is from another moment
      const from = any(net.members).home, to = `${WORK}/backup${backups.length}`;
      for (const f of files(from).sort(() => rand(3) - 1)) { await exec('sh', '-c', 'mkdir -p -m 700 $2; cd $0 && cp -a --parents $1 $2', from, f, to); await sleep(0.7); }
      backups.push(to);
    },
    wipeArchive: onNode(n => wipe(n.home + '/archive'), () => archives),
    async rules() {
      const now = (await net.running()[0].get('/v1/rules')).in_force;
      const [k, values] = now.protocol === '5' && rand(2) ? ['protocol', ['6']] : any(Object.entries({ fee: ['0', '2', '5'], opening_fee: ['0', '3'], max_batch: ['20', '500', '1000000'], block_interval: ['200ms', '500ms', '1s'], epoch: ['4s', '7s'], max_validators: ['6', '9'], order_table: ['1024', '99999'], fee_account: [newKey().address] }));
      const set = `${k}=${any(values.filter(v => v !== now[k]))}`; say('  ', set); await o.changeRules(net, set);
    },
    key: () => o.replaceKey(net, backups),
    async token() { net.token = 'kestrel-operator-' + challenge(); for (const m of net.members) fs.writeFileSync(m.home + '/token', net.token); await steps.restartAnchor(); },
    async restartAnchor() { for (const m of net.members) { await m.stop(); m.start(); await net.whole(); } },
    async powerCut() { const ps = [...net.members, ...net.nodes]; await all(ps, p => p.powerOff()); for (const p of ps) p.start(); },
    async restoreAnchor() {
      await all(net.members, m => m.powerOff());
      const from = any(backups), bare = rand(4) === 0, config = fs.readFileSync(from + '/config.toml', 'utf8'), own = net.members.find(m => config.includes(`listen = '${m.ip}:`));
      say('  from', from, own.name, bare ? 'with no data' : '');
      for (const m of net.members) wipe(m.home);
      await copy(from, own.home); fs.writeFileSync(own.home + '/token', net.token);
      if (bare && (net.members.length == 1 || config.includes('members]]'))) wipe(own.home + '/data');
      for (const m of net.members.filter(m => m !== own)) await net.init(+m.ip.split('.')[3], own.home);
      for (const m of net.members) m.start();
      await net.whole();
    },
    async grow() {
      if (net.members.length > 1) { const m = any(net.members); await m.powerOff(); wipe(m.home + '/data'); m.start(); return net.whole(); }
      const first = net.members[0], added = [await net.init(2, first.home), await net.init(3, first.home)];
      await must(cli('group', 'add', ...added.map(m => `${m.start().name}=${m.api}`), '--anchor', first.api, '--token', net.token));
      net.listAnchors(urls(net.members));
      for (const n of net.nodes) { await n.stop(); n.start(); await until('ready', 150, () => n.ready()); }
    },
    async rotate() { const old = any(o.validators(net)), n = await o.newNode(net); n.set('snapshot_every', 16); n.set('retain', "'64KiB'"); if (rand(2)) wipe(n.home + '/accounts.csv'); await o.join(net, n.start()); await o.leave(net, old); },
  };
  const state = async () => JSON.stringify(await all([...net.nodes, ...net.members], async n => [name(n), !n.up ? 'EXITED ' + n.tail(1) : n.kind == 'node' ? (await n.warnings()).map(w => w.message) : (await n.get('/v1/status')).waiting]));
  await backup();
  let count = 0;
  try {
    if (OLD) {
      await sleep(8); await reset(); await sleep(any([0, 1, 10])); await steps.copyNodes();
      await until('anchored', 30, async () => { const r = (await net.members[0].get('/v1/status')).registrations; return r.posted === r.anchored; });
      if (rand(2)) { await net.faults({ hold_proofs: true }); await sleep(4); }
      for (const n of net.nodes) await n.stop();
      await net.members[0].stop(); await backup();
      use(process.env.KESTREL); load.old = false; if (!early) keep();
      say('upgrade'); await net.start();
    }
    for (const pool = [...Object.keys(steps), 'rotate', 'rules'].filter(k => new RegExp(process.env.ONLY ?? '').test(k)); ; count++) {
      if (!await net.finalizes(60, await until('a ready node', 60, async () => net.nodes[(await all(net.nodes, n => n.ready())).indexOf(true)]))) return bug('no finality: ' + await state());
      if (!(await all(net.nodes, n => o.well(n, 25))).every(Boolean)) { say('SLOW', await state()); if (!(await all(net.nodes, n => o.well(n, 135))).every(Boolean)) return bug('not well: ' + await state()); }
      await load.audit();
      if (load.wrong.length) return bug(load.wrong[0]);
      if (now() > +(process.env.SECONDS_TO_RUN ?? 300)) break;
      await sleep(1.5);
      const k = control ? 'wait' : any(pool); say(k); await steps[k]();
    }
  } catch (e) { say(await state()); throw e; }
  return right(`${count} procedures, ${load.sent.length} payments, ${load.checked} answers checked`);
});
