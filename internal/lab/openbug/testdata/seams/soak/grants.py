"""grants.py MEMBERS [wrong]: deposits in a mixed group, and grants through the upgrade and through restores of old backups."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from ops import *
OLD = last_release()


def check():
    c = Operated(int(sys.argv[1]), 5, program=OLD, flags=('--standby', 1, '--block-interval', '400ms'))
    every, bad = c.members + c.nodes, []
    [start(s, 0, OLD) for s in every], [s.await_ready() for s in every]
    bare, c.token = c.token, 'Bearer ' + c.token
    key, to = json.loads(read('net/testnet.json'))['nodes'][4]['key'], new_address()
    def show(what, r, want):
        say(what, r.returncode, r.stderr.strip()[-250:])
        if want is not None and (r.returncode == 0) != want: bad.append(what); say('   ^^^ UNEXPECTED')
        return r.stdout.strip()
    def admit(n, want=True): return show(f'admit {n}', c.op('admit', key, '--max-stake', n), want)
    def register(n, token, want): show(f'register {n}', attempt('register', '--home', c.nodes[4].home, '--stake', n, '--token', token), want)
    def backup(name): [run('cp', '-a', m.home, name + m.name) for m in c.members]
    def restore(name, data=True):
        say('restore', name, data); [m.stop(9) for m in c.members]
        for m in c.members:
            shutil.rmtree(m.home); run('cp', '-a', name + m.name, m.home)
            data or m is c.members[0] and len(c.members) > 1 or shutil.rmtree(m.home + '/data')
            m.start()
    c.enact('escrow=true', 'max_outflow=1000')
    big = show('old admit', run(OLD, 'admit', key, '--max-stake', 40, '--anchor', c.urls, '--token', bare), True)
    backup('old-')
    group = len(c.members) > 1
    def pay_in(what):
        t = time.time(); show(what, c.op('deposit', to, 5, '--id', what.replace(' ', '-')), True); say('  took', round(time.time() - t, 1))
    c.members[0].stop(); start(c.members[0]); c.members[0].await_ready()
    if group:
        for _ in range(12):
            leader, others = c.whole()
            if leader is c.members[0]: break
            leader.stop(); time.sleep(1); start(leader, 0, OLD); leader.await_ready()
        say('leader', leader.name); pay_in('mixed'); admit(30, None)
        others[0].process.send_signal(signal.SIGSTOP); pay_in('one frozen'); time.sleep(3); pay_in('still frozen'); others[0].process.send_signal(signal.SIGCONT)
        c.whole(); others[1].stop(); start(others[1], 3600, OLD); others[1].await_ready(); time.sleep(2); pay_in('one wrong')
        show('check', c.op('group', 'status', '--check'), False)
        for m in others: m.restart(); m is others[-1] and c.whole()
    c.token = bare
    mid = admit(20); backup('mid-'); admit(5); register(20, mid, False)
    for name, data in ('old-', True), ('mid-', True), ('mid-', False):
        restore(name, data); register(20, mid, False); need(c.finalizes(40), 'final'); register(40, big, False)
    [n.restart() for n in c.nodes]; c.enact('protocol=7'); admit(3)
    restore('old-'); register(4, mid, False); need(c.finalizes(40), 'final'); register(4, big, False); admit(3); register(3, big, True)
    return bad, str(bad)


main(check)
