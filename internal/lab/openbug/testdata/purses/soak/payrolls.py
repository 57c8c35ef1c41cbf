#!/usr/bin/env python3
"""Random episodes of one payroll on two Go devices and a TypeScript page, with cut commands and late posts. Usage: payrolls.py SECONDS WORKERS [SEED]"""
import csv, os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'rig'))
from rig import *
SECONDS, WORKERS, SEED = int(sys.argv[1]), int(sys.argv[2]), int((sys.argv + [1])[3])
lock, counts = threading.Lock(), {'episodes': 0, 'steps': 0, 'bad': 0}

def episode(net, door, seed):
    R, log, bad = random.Random(seed), [], []
    a = Wallet(net, nodes=door.urls, quiet=True)
    Wallet(net, seed % 40, quiet=True).must('pay', a.address, 10 ** 6, '--id', seed, '--placed', ago(2))
    devices, page = [a, Wallet(net, nodes=door.urls, like=a, quiet=True)], Page(net, a, door.urls, quiet=True)
    who = payees(net, 5)
    rows = [(p, 100 + i, i + 1) for i, p in enumerate(who)]
    name = R.choice(['march', 'march ', 'fe\u0301v', 'fe\u0301v', ' fe\u0301v'])
    date = R.choice([[]] + [['--placed', ago(5)]] * 3)
    sink, gone = Wallet(net, quiet=True), set()
    listed, cancelled, told, ever, stopped = rows[:3], {}, {}, set(), False
    door.kept, extra = [], []
    def paid(): return [net.balance(p, firmness='committed') // n for p, n, _ in rows]
    def note(what, p=None):
        log.append(what + (f' -> {p.code}\n' + ''.join('        ' + l[:200] + '\n' for l in p.text.split('\n') if l.strip() and not re.match(r'payroll|rows|their|balance|outcomes|.* 0$', l)).rstrip() if p else ''))
    def go(d, args, cut=None, old=False):
        w = devices[d]
        w.sheet('a.csv', listed)
        if os.path.exists(w.dir + '/a.outcomes.csv'): os.remove(w.dir + '/a.outcomes.csv')
        seen, before = [0], len(door.kept)
        def spare(body):
            seen[0] += 1
            return seen[0] <= cut
        if cut == 'rows': door.only(*who)
        else: door.spare = spare
        door.shut = cut is not None
        p = w.start(*args, '--timeout', '25s', old=old)
        until('an end', 120, lambda: len(door.kept) > before or p.poll() is not None)
        if p.poll() is None:
            time.sleep(R.choice([0.1, 0.1, 1.5]))
            p.send_signal(R.choice([signal.SIGINT, signal.SIGKILL]))
        w.finish(p)
        time.sleep(0.1)
        door.shut = False
        note(f'dev{d} {"OLD " * old}{args} cut={cut} rows={[r[2] for r in listed]}', p)
        if 'gave up at the --timeout' in p.text: bad.append('timed out')
        return p
    def said(states, resumes):
        now = paid()
        for i, state in states:
            if state in ('final', 'paid') and not now[i]: bad.append(f'row {i + 1} is called paid')
            if state == 'cancelled' and i not in ever and not stopped: bad.append(f'row {i + 1} is called cancelled, and nobody cancelled it')
            if state == 'cancelled' and now[i]: bad.append(f'row {i + 1} is called cancelled, and has paid')
            if state == 'cancelled' and not now[i] and i not in resumes: told[i] = True
    def run(d, flag, cut=None, old=False):
        if flag == 'pay': cancelled.clear(), told.clear()
        p = go(d, ['pay', '--file', 'a.csv', '--name', name, *date, *extra] + (['--cancelled', flag] if flag else []), cut, old)
        if p.code == 0:
            gone.update(i for i, n in enumerate(paid()) if not n and i < rows.index(listed[0]))
            said([(int(r['reference']) - 1, r['status']) for r in csv.DictReader(open(devices[d].dir + '/a.outcomes.csv'))], ())
        if re.search('was cancelled|cancel covers|were cancelled', p.text) and not ever and not stopped: bad.append('a cancel that nobody made')
        return p
    oldsteps = R.choice([0, 0, 1, 2, 3]) if os.environ.get('KESTREL_BABB51E') else 0
    for step in range(R.randint(5, 10)):
        old, d = step < oldsteps, R.choice([0, 0, 1])
        op = 'cutrun' if step == 0 else R.choice(['cutrun'] * 4 + ['run', 'cancel', 'row', 'row', 'pending', 'wait', 'deliver', 'some', 'grow', 'page', 'page', 'drain', 'drain', 'shrink', 'race'])
        if op in ('run', 'cutrun'):
            run(d, R.choice([None, 'skip', 'skip', 'pay']), R.choice([0, 1, 2, 'rows', 'rows', 'rows']) if op == 'cutrun' else None, old)
        elif op == 'cancel':
            stopped = True
            p = go(d, ['cancel', '--name', name] + (date or ['--elsewhere'] * (not old or d)), R.choice([None, None, 0, 1]), old)
            if p.code == 0 or 'too late for' in p.text and 'may still pay; run' not in p.text and p.code == 1:
                cancelled.update({i: True for i, n in enumerate(paid()) if not n})
                if p.code == 0 and any(paid()) and not old and d == 0: bad.append('the cancel exited 0, though a row has paid')
        elif op == 'row':
            got = devices[d].run('pending', '--json', old=old)
            open_rows = json.loads(got.out or '[]')
            if open_rows:
                e = R.choice(open_rows)
                i = int(e['reference']) - 1
                ever.add(i)
                note(f'row {i + 1} under {e["payroll"]!a}, {e["state"]}')
                if go(d, ['cancel', e['key']], R.choice([None, None, None, 0, 1]), old).code == 0: cancelled[i] = True
        elif op == 'pending': go(d, ['pending'], old=old)
        elif op == 'wait': go(d, ['pending', '--wait'], old=old)
        elif op == 'grow' and listed[-1] != rows[-1] and not old:
            listed = listed + [rows[listed[-1][2]]]
        elif op in ('deliver', 'some'):
            if op == 'some':  # a post of rows is cut after its first
                door.kept = [(body[:160] if len(body) % 160 == 0 else body, kind) for body, kind in door.kept if R.random() < 0.7]
            note(f'{op}: {len(set(door.kept))} posts')
            door.deliver()
        elif op == 'shrink' and len(listed) > 2 and not old:
            listed = listed[1:]
            extra[:] = ['--corrected']
        elif op == 'drain':
            other = Wallet(net, like=a, quiet=True)
            other.must('pay', sink.address, net.balance(a.address, firmness='committed') - R.choice([20, 130]), '--id', f'd{step}', '--placed', ago(2))
            note(f'drained, and delivered {len(set(door.kept))} posts')
            door.deliver()
            sink.must('pay', a.address, net.balance(sink.address) - 5, '--id', f'd{step}', '--placed', ago(2))
        elif op == 'race' and not old:
            for w in devices: w.sheet('a.csv', listed)
            same = R.choice(devices)
            both = [same.start('pay', '--file', 'a.csv', '--name', name, *date, *extra, '--cancelled', 'skip', '--timeout', '25s')]
            time.sleep(R.random())
            what = R.choice([['pending', '--wait'], ['cancel', '--name', name] + (date or ['--elsewhere']), ['pay', '--file', 'a.csv', '--name', name, *date, *extra, '--cancelled', 'skip']])
            stopped = stopped or what[0] == 'cancel'
            both.append(devices[d].start(*what, '--timeout', '25s'))
            for p in both:
                note(f'race dev{devices.index(same)}/dev{d} {p.args[2:]}', a.finish(p))
                if 'gave up at' in p.text: bad.append('timed out')
            if what[0] == 'cancel' and both[1].code == 0: cancelled.update({i: True for i, n in enumerate(paid()) if not n})
        elif op == 'page' and not old and date:
            code = 'wallet.payMany({corrected: true, name: %s, %s rows: [%s]})' % (json.dumps(name), f"placed: new Date('{date[1]}')," if date else '', ','.join(f"{{to: '{p}', amount: {n}n, reference: {r}n}}" for p, n, r in listed))
            answer = page.run(code)
            note('page -> ' + answer)
            if re.fullmatch('[a-z,]+', answer): said([(r[2] - 1, s) for r, s in zip(listed, answer.split(','))], ())
        counts['steps'] += 1
        now = paid()
        log.append(f'    paid {now}')
        for i, n in enumerate(now):
            if n > 1: bad.append(f'row {i + 1} has paid twice')
            if n and i in gone: bad.append(f'row {i + 1} has paid after it was taken out')
            if n and i in cancelled: bad.append(f'row {i + 1} has paid after its cancel')
            elif n and i in told: bad.append(f'row {i + 1} has paid after a run called it cancelled')
        if bad: break
    if not bad:
        door.deliver()
        bad += [f'row {i + 1} has paid late, though called cancelled' for i, n in enumerate(paid()) if n and (i in cancelled or i in told)]
    if not bad:
        for d in 0, 1:
            if go(d, ['pending', '--wait']).code: bad.append('pending --wait fails')
        bad += [f'row {i + 1} has paid by pending --wait, though called cancelled' for i, n in enumerate(paid()) if n and (i in cancelled or i in told)]
        if extra:
            stopped = True
            go(0, ['cancel', '--name', name] + (date or ['--elsewhere']))
            go(1, ['pending'])
        for d in R.sample([0, 1], 2):
            if run(d, 'pay' if ever or stopped else None).code: bad.append('the last run fails')
        if any(paid()[r[2] - 1] != 1 for r in listed) or any(paid()[i] for i in gone): bad.append(f'in the end {paid()}')
        for d in 0, 1:
            if 'No orders' not in go(d, ['pending']).text: bad.append('a paid payroll stays pending')
    with lock:
        counts['episodes'] += 1
        if bad:
            counts['bad'] += 1
            print(f'=== seed {seed} name {name!a} old {oldsteps}: {bad}\n  ' + '\n  '.join(log), flush=True)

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
