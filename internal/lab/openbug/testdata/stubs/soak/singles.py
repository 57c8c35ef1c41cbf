#!/usr/bin/env python3
"""Random episodes of one single order on Go devices, TypeScript pages and examples/pay.mjs, while nodes and the anchor fail. Usage: singles.py SECONDS WORKERS [SEED]"""
import os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'rig'))
from rig import *
import collections
SECONDS, WORKERS, SEED = int(sys.argv[1]), int(sys.argv[2]), int((sys.argv + [1])[3])
FAULTS = os.environ.get('CHAOS', 'kill,pause,reset,anchor,blackout').split(',')
lock, counts, began = threading.Lock(), collections.Counter(), time.time()
def t(): return f'{time.time() - began:6.1f}'

def episode(net, number, kept, seed):
    R, log, bad = random.Random(seed), [], []
    payee, = payees(net, 1)
    key, date = f'inv-{seed}', R.choice([None, ago(3), ago(3), ago(3), ago(1500), ago(86400 * 3)])
    order = "{key: '%s', %s to: '%s', amount: 500n}" % (key, f"placed: new Date('{date}')," * bool(date), payee)
    placed = ['--placed', date] * bool(date)
    said = set()
    def nodes(): return R.sample(net.apis[:4], 3)
    def one(op, cut, delay):
        time.sleep(delay)
        start, d = t(), R.choice([0, 1])
        if op.startswith('ts'):
            page = kept[2] if taken.acquire(False) else Page(net, kept[0], nodes(), True)
            code = {'tspay': f"wallet.pay({order}, 'final')", 'tscancel': f'wallet.cancel({order})', 'tsresume': "wallet.resume('final')"}[op]
            p = page.start(code)
            cut = None  # the rig's store is not written atomically
        elif op == 'mjs':
            p = spawn(['node', REPO + '/examples/pay.mjs', nodes()[0], number, payee, 500, '--id', key, *placed], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        else:
            args = {'pay': ['pay', payee, 500, '--id', key, *placed], 'worker': ['pay', payee, 500, '--id', key, *placed, *['--no-record'] * bool(date)],
                    'cancel': ['cancel', key, *(placed or ['--elsewhere'])], 'wait': ['pending', '--wait']}[op]
            p = kept[d].start(*args, '--timeout', '60s')
        try: out, err = p.communicate(timeout=cut or 90)
        except subprocess.TimeoutExpired:
            p.kill()
            out, err = p.communicate()
            if not cut: bad.append(op + ' hangs')
        text = (err or '') + out
        log.append(f'{start}-{t()} {op} dev{d} cut={cut} -> {p.returncode}: ' + text.strip()[-500:].replace('\n', '\n        '))
        counts[op] += 1
        if p.returncode < 0: return
        if op in ('pay', 'worker', 'mjs') and p.returncode == 0 or op == 'tspay' and text.strip() == '"paid"' or op == 'tspay' and text.strip() == '"final"' or op == 'tscancel' and text.strip() == '"paid"' or op == 'cancel' and 'too late' in text.lower(): said.add('paid')
        elif op == 'cancel' and p.returncode == 0 or op == 'tscancel' and text.strip() == '"cancelled"' or op != 'cancel' and re.search('was cancelled|"Cancelled|voided|CANCELLED', text): said.add('cancelled')
        elif op == 'wait' and p.returncode == 0 or op == 'tsresume' and re.fullmatch('"[a-z,]*"', text.strip()): pass
        elif op == 'mjs' and 'older than' in text: counts['mjs too old'] += 1
        else: bad.append(op + ' fails')
    for step in range(3):
        taken = threading.Lock()
        ops = ['pay', 'pay', 'worker', 'tspay', 'tspay', 'wait', 'tsresume'] + ['mjs'] * 4 * bool(date) + ['cancel', 'tscancel'] * (seed % 2) * 2
        threads = [threading.Thread(target=one, args=(R.choice(ops), R.choice([None, None, R.random()]), R.random() / 2)) for _ in range(R.randint(1, 3))]
        for x in threads: x.start()
        for x in threads: x.join()
    with lock:
        counts['episodes'] += 1
        done.append((seed, payee, said, log))
        if bad: print(f'=== seed {seed} date {date}: {bad}\n  ' + '\n  '.join(log), flush=True); counts['odd'] += 1
done = []

def check():
    net = Net(4, ['--block-interval', '300ms', '--epoch', '3s'])
    anchor, end, seeds = children[0], time.time() + SECONDS, iter(range(SEED, 10 ** 9))
    def work(number):
        a = Wallet(net, number, random.sample(net.apis, 3), quiet=True)
        kept = [a, Wallet(net, nodes=random.sample(net.apis, 3), like=a, quiet=True), Page(net, a, random.sample(net.apis, 3), True)]
        while time.time() < end:
            try: episode(net, number, kept, next(seeds))
            except Exception: traceback.print_exc()
    workers = [threading.Thread(target=work, args=(i,)) for i in range(WORKERS)]
    for w in workers: w.start()
    stake = int(re.search(r'stake = .?(\d+)', open(net.nodes[0]['home'] + '/genesis.toml').read())[1])
    def register(i, stake): return spawn([K, 'register', '--home', net.nodes[i]['home'], '--stake', stake, '--token', net.anchor['token'], '--fragile', '--unready'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    boss = 0
    if 'revoke' in FAULTS:  # use it alone: one node has nearly all the stake, and loses it while it alone holds some blocks
        register(boss, stake := 1000).wait()
        time.sleep(8)
    while FAULTS[0] and time.time() < end:
        i, what = random.randrange(4), random.choice(FAULTS)
        counts[what] += 1
        print(t(), what, i, flush=True)
        if what in ('reset', 'blackout'):
            fork = net.status().get('fork')
            net.faults({'hold_proofs': True})
            time.sleep(2)
            stake += 1
            spawn([K, 'register', '--home', net.nodes[3]['home'], '--stake', stake, '--token', net.anchor['token'], '--fragile'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            if what == 'blackout':  # every node is down when the deadline passes
                time.sleep(1)
                net.signal(signal.SIGKILL, *net.all)
                time.sleep(6)
                net.faults({'hold_proofs': False})
                net.start(*net.all)
            try: until('a reset', 15, lambda: net.status().get('fork', fork) != fork)
            except RuntimeError: counts['no reset'] += 1
            net.faults({'hold_proofs': False})
        elif what == 'revoke':
            fork, others = net.status(boss).get('fork'), [j for j in net.all if j != boss]
            net.faults({'hold_proofs': True})
            net.signal(signal.SIGKILL, *others)
            time.sleep(4)
            net.signal(signal.SIGKILL, boss)
            former, boss, stake = boss, random.choice(others), stake * 5
            register(boss, stake)
            threading.Timer(7, net.faults, [{}]).start()
            net.start(*others)
            until('a reset', 40, lambda: net.status(boss).get('fork', fork) != fork)
            time.sleep(random.choice([0, 4, 10]))
            net.start(former)
            print(t(), json.dumps(net.get(former, '/v1/resets'))[-500:], flush=True)
        elif what == 'anchor':
            anchor.kill()
            time.sleep(8)
            anchor = spawn([K, 'anchor', '--home', net.anchor['home']], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
        else:
            net.signal(signal.SIGKILL if what == 'kill' else signal.SIGSTOP, i)
            time.sleep(8)
            net.start(i) if what == 'kill' else net.signal(signal.SIGCONT, i)
        time.sleep(6)
    for w in workers: w.join()
    net.settle(blocks=10)
    for seed, payee, said, log in done:
        got = net.balance(payee)
        if got > 500 or 'paid' in said and not got or 'cancelled' in said and got:
            counts['bad'] += 1
            print(f'=== WRONG seed {seed}: paid {got}, said {said}\n  ' + '\n  '.join(log))
    return counts['bad'] > 0, str(dict(counts))

main(check, typescript)
