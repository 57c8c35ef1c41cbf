#!/usr/bin/env python3
"""Random episodes of a payroll with equal rows on two Go devices, with cut commands and late posts. Usage: twins.py SECONDS WORKERS [SEED]"""
import csv, os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'rig'))
from rig import *
SECONDS, WORKERS, SEED = int(sys.argv[1]), int(sys.argv[2]), int((sys.argv + [1])[3])
lock, counts = threading.Lock(), {'episodes': 0, 'steps': 0, 'bad': 0}

def episode(net, door, seed):
    """Ann is listed twice, and then perhaps once. She is never paid more than the sheet lists, less her cancelled rows."""
    R, log, bad = random.Random(seed), [], []
    a = Wallet(net, seed % 49, door.urls, quiet=True)
    devices, (ann, bob), name = [a, Wallet(net, nodes=door.urls, like=a, quiet=True)], payees(net, 2), f'p{seed}'
    copies, most, cancels, date, door.kept = 2, 2, set(), ago(5), []
    paid = lambda: net.balance(ann, firmness='committed') // 100
    def go(d, args, cut=False):
        w, before = devices[d], len(door.kept)
        w.sheet('a.csv', [(ann, 100, 1)] * copies + [(bob, 7, 2)])
        door.only(ann, bob)
        door.shut = cut
        p = w.start(*args, '--timeout', '25s')
        until('an end', 90, lambda: len(door.kept) > before or p.poll() is not None)
        if p.poll() is None:
            time.sleep(0.1)
            p.kill()
        w.finish(p)
        time.sleep(0.1)
        door.shut = False
        log.append(f'dev{d} {args[-4:]} cut={cut} copies={copies} -> {p.code} paid {paid()} ' + re.sub(r'\s+', ' ', p.err[p.err.find('kestrel:'):])[:150])
        return p
    run = ['pay', '--file', 'a.csv', '--name', name, '--placed', date, '--duplicates', 'pay']
    for step in range(R.randint(5, 9)):
        d, op = R.choice([0, 0, 1]), R.choice(['cut', 'cut', 'cut', 'run', 'row', 'row', 'shrink', 'some', 'wait', 'stop']) if step else 'cut'
        if op in ('cut', 'run'):
            flag = R.choice(['skip', 'skip', 'pay'])
            if flag == 'pay': cancels.clear()
            if go(d, run + ['--cancelled', flag], op == 'cut').code == 0 and copies == 1 and paid() <= 1: most = 1
        elif op == 'row':
            rows = [e for e in devices[d].pending() if e['amount'] == '100']
            if rows and go(d, ['cancel', (e := R.choice(rows))['key']]).code == 0:
                cancels.add(e['key'])
                log.append(f'twin {e.get("twin", 0)}')
        elif op == 'stop': go(d, ['cancel', '--name', name, '--placed', date])
        elif op == 'wait': go(d, ['pending', '--wait'])
        elif op == 'shrink': copies = 1
        else:
            door.kept = [(body[(k := 160 * R.randrange(len(body) // 160)):k + 160], kind) for body, kind in door.kept if len(body) % 160 == 0]
            door.deliver()
            log.append(f'some arrive: paid {paid()}')
        counts['steps'] += 1
        if paid() > min(most, 2 - len(cancels)): bad.append('paid too much')
    go(0, ['cancel', '--name', name, '--placed', date])
    before = paid()
    for d in R.sample([0, 1], 2):
        go(d, ['pending', '--wait'])
    for d in R.sample([0, 1], 2):
        if go(d, run + ['--cancelled', 'pay', '--corrected']).code: bad.append('the last run fails')
    door.deliver()
    if paid() != max(before, copies): bad.append(f'in the end {paid()}')
    with lock:
        counts['episodes'] += 1
        if bad:
            counts['bad'] += 1
            print(f'=== seed {seed}: {bad}\n  ' + '\n  '.join(log), flush=True)

def check():
    net, end, seeds = Net(flags=['--block-interval', '200ms', '--epoch', '3s']), time.time() + SECONDS, iter(range(SEED, 10 ** 9))
    def work():
        door = Door(net)
        while time.time() < end:
            try: episode(net, door, next(seeds))
            except Exception: traceback.print_exc()
    workers = [threading.Thread(target=work) for _ in range(WORKERS)]
    for w in workers: w.start()
    stake = int(re.search(r'stake = .?(\d+)', open(net.nodes[0]['home'] + '/genesis.toml').read())[1])
    while os.environ.get('CHAOS') and time.time() < end:  # node 0 is the checker's
        i, what = random.choice([1, 2]), random.choice(['kill', 'pause', 'reset'])
        counts[what] = counts.get(what, 0) + 1
        if what == 'reset':
            fork = net.status().get('fork')
            net.faults({'hold_proofs': True})
            stake += 1
            spawn([K, 'register', '--home', net.nodes[3]['home'], '--stake', stake, '--token', net.anchor['token'], '--fragile'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            try: until('a reset', 15, lambda: net.status().get('fork', fork) != fork)
            except RuntimeError: counts['no reset'] = counts.get('no reset', 0) + 1
            net.faults({'hold_proofs': False})
        else:
            net.signal(signal.SIGKILL if what == 'kill' else signal.SIGSTOP, i)
            time.sleep(6)
            net.start(i) if what == 'kill' else net.signal(signal.SIGCONT, i)
        time.sleep(6)
    for w in workers: w.join()
    return counts['bad'] > 0, str(counts)

main(check, typescript)
