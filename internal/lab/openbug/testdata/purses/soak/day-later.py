#!/usr/bin/env python3
import csv, os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..', 'rig'))
from rig import *

def check():
    net = forgetful_net()
    door = Door(net)
    N = 'fe\u0301v'
    S = {}
    def brief(tag, p): print('   ', tag, p.args[2:], p.code, re.sub(r'\s+', ' ', p.err[-260:]) if p.code else '', flush=True); return p
    def dev(i):
        w = Wallet(net, 20 + i, door.urls, quiet=True); w.who = payees(net, 4); w.rows = [(p, 100 + k, k + 1) for k, p in enumerate(w.who)]; w.sheet('a.csv', w.rows[:2]); return w
    run = ['pay', '--file', 'a.csv', '--name', N]
    def cut(w, *a, old=False):
        door.only(*w.who); door.fail(w, *a, old=old)
    w = S['paid'] = dev(0); w.must(*run)
    w = S['cancel'] = dev(1); cut(w, *run); door.kept = []; w.must('cancel', '--name', N)
    w = S['cancel first'] = dev(2); w.must('cancel', '--name', N, '--elsewhere')
    w = S['old paid'] = dev(3); w.must(*run, old=True)
    w = S['old cut'] = dev(4); cut(w, *run, old=True); door.kept = []
    w = S['old cancel'] = dev(5); cut(w, *run, old=True); door.kept = []; w.must('cancel', '--name', N, old=True)
    w = S['old cut, new cancel'] = dev(6); cut(w, *run, old=True); door.kept = []; w.must('cancel', '--name', N)
    w = S['old cut, row cancel'] = dev(7); cut(w, *run, old=True); door.kept = []; w.must('cancel', w.pending()[0]['key'])
    w = S['cut'] = dev(8); cut(w, *run); door.kept = []
    w = S['old cut, paid late, seen'] = dev(9); cut(w, *run, old=True); door.deliver(); w.must('pending')
    w = S['old cut, new paid'] = dev(10); cut(w, *run, old=True); door.deliver(); w.must(*run)
    w = S['row cancel'] = dev(11); cut(w, *run); door.kept = []; w.must('cancel', w.pending()[0]['key'])
    t = dev(12); page = Page(net, t); d = ago(5)
    page.run("wallet.payMany({name: %s, placed: new Date('%s'), rows: [{to: '%s', amount: 5n}]})" % (json.dumps(N), d, t.who[0]))
    a_day_passes(net, t)
    page.run("wallet.pay({key: 'x', to: '%s', amount: 6n}, 'final', within(20))" % t.who[3])
    def after(k, w):
        out = [k]
        def go(*a):
            p = w.run(*a, '--timeout', '20s'); out.append(f'    {a} {p.code} ' + (re.sub(r'\s+', ' ', p.err[-260:]) if p.code else re.sub(r'\s+', ' ', p.out) if a[0] == 'pending' else '') + str([net.balance(x) for x in w.who]))
        go('pending'); go('pay', w.who[3], 1, '--id', 'x'); go(*run); go(*run, '--cancelled', 'skip'); w.sheet('a.csv', w.rows[:3]); go(*run, '--cancelled', 'pay'); go('pending'); go('cancel', '--name', N)
        print('\n'.join(re.sub(r"'\w{64}'|'pay', '--file', 'a.csv', '--name', ", '', l) for l in out), flush=True)
    ts = [threading.Thread(target=after, args=x) for x in S.items()]
    [x.start() for x in ts]; [x.join() for x in ts]
    return False, ''
main(check, typescript)
