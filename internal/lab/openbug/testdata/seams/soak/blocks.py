"""blocks.py NODES LOG HOW SEED: damages one log of a stopped node again and again, and compares its answers with those from before."""
import os, sys, random, glob
sys.dont_write_bytecode = True
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, os.path.join(HERE, "..", "..", "lib"))
from ops import *
N, LOG, HOW, R = int(sys.argv[1]), sys.argv[2], sys.argv[3], random.Random(int(sys.argv[4]))


def check():
    c = Operated(1, N, epoch='20s', flags=('--standby', 0, '--block-interval', '150ms', '--snapshot-every', 32))
    c.start()
    v, known, bad = c.nodes[0], {}, []
    spawn('load', rig.K, 'load', '--cluster', 'net', '--rate', '6', '--for', '900s')
    who = []
    def ids_of(batch):
        try: return re.findall('.{64}', urllib.request.build_opener(urllib.request.ProxyHandler({})).open(v.plain + f'/v1/batches/{batch}/ids').read().hex())
        except OSError: return []
    def page():
        s, b = get(v.plain + f'/v1/accounts/{who[0]}/payments?status=final&order=oldest&cursor=start')
        return s, b['payments'] if s == 200 else b
    def learn(u):
        if u not in known and (a := get(v.plain + u))[0] == 200:
            known[u] = a[1]
            return a[1]
    def look():
        top = int(get(v.plain + '/v1/status')[1]['final_height'])
        for h in range(1, top):
            block = learn(f'/v1/blocks/{h}')
            for batch in re.findall('[0-9a-f]{64}', json.dumps([x for k, x in (block or {}).items() if 'batch' in k or 'tip' in k])):
                for i in ids_of(batch):
                    if learn(f'/v1/payments/{i}'):
                        learn(f'/v1/payments/{i}/proof')
                        if not who: who.append(re.search('"from": "([^"]+)', json.dumps(get(v.plain + f'/v1/payments/{i}/details')[1]))[1])
        need(who, str(list(known.items())[-3:]))
        return page()
    time.sleep(10)
    for turn in range(int(os.environ.get('TURNS', 5))):
        time.sleep(3)
        before = look()
        held = turn % 2
        if held: c.members[0].process.send_signal(signal.SIGSTOP); time.sleep(2)
        v.stop(R.choice([9, 15]))
        f = R.choice(glob.glob(v.home + f'/data/**/{LOG}-*', recursive=True))
        size = os.path.getsize(f)
        at = size - R.randrange(1, 3000) if held else R.randrange(4096, size)
        if HOW == 'sector':
            spawn('sector', sys.executable, HERE + '/../../lib/sector.py', f, str(at // 4096 * 4096)); mounts.append(os.path.abspath(f)); time.sleep(2)
        else:
            with open(f, 'r+b') as o:
                o.seek(at); was = o.read(1 if HOW == 'bit' else 4096); o.seek(at); o.write(bytes([was[0] ^ 1]) if HOW == 'bit' else bytes(len(was)))
        c.members[0].process.send_signal(signal.SIGCONT)
        mark = len(read(v.name + '.log'))
        v.start()
        ok = within(40, lambda: v.is_ready() or v.process.poll() is not None) and v.is_ready() and c.finalizes(30)
        say(turn, f, at, size, 'held' * held, 'ok' if ok else 'STUCK', get(v.plain + '/readyz'), v.process.poll())
        print(*[l[:260] for l in read(v.name + '.log')[mark:].splitlines() if 'INFO' not in l or not ok][-6:], sep='\n')
        if not ok: print(attempt('status', '--home', v.home).said); return True, 'stuck'
        time.sleep(2)
        tally = {}
        for u, was in known.items():
            s, b = get(v.plain + u)
            if s != 200 or b != was: tally.setdefault((re.sub(r'/[0-9a-f]+(?=/|$)', '', u), s), []).append((u, b, was))
        for k, l in tally.items(): print('  DIFF', k, len(l), l[0][0], str(l[0][1])[:300], str(l[0][2])[:300] if k[1] == 200 else '')
        after = page()
        print('  known', len(known), 'page', before[0], after[0], after[1] if after[0] != 200 else (len(before[1]), len(after[1]), before[0] == 200 and after[1][:len(before[1])] == before[1]))
    return False, 'see above'


main(check)
