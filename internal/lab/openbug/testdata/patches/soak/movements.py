"""The list of movements must be the same before a gap and after it is filled, whoever leads."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from aged import *


def check():
    c = early()
    c.start()
    backup = lambda: [run('cp', '-a', m.home, 'backup-' + m.name) for m in c.members]
    if 'late' not in sys.argv: backup()
    c.enact('escrow=true', 'max_outflow=100000')
    carol = kestrel('wallet', 'new', '--key', 'carol.toml')
    for i in range(6):
        c.must('deposit', carol, 5000 + i, '--id', f'wire-{i}')
        if i == 1 and 'late' in sys.argv: backup()
        time.sleep(2)
        c.must('wallet', 'withdraw', 700, '--key', 'carol.toml', '--id', f'out-{i}')
    age(c)
    c.must('deposit', carol, 7, '--id', 'after')
    ask = lambda: get(c.members[2].plain + '/v1/movements?from=0')
    want = ask()
    say(len(want[1]['movements']), 'movements')
    time.sleep(12)
    [m.stop(signal.SIGKILL) for m in c.members]
    for m in c.members[:2]:
        shutil.rmtree(m.home), run('cp', '-a', 'backup-' + m.name, m.home), m.start()
    need(c.finalizes(60), 'two members go on')
    say('gap', 'has a gap' in c.op('group', 'status').said)
    c.members[2].start()
    wrong = []
    def look(when):
        leader, _ = c.whole()
        got = ask()
        again = c.op('deposit', carol, 5003, '--id', 'wire-3')
        say(when, leader.name, got == want, again.returncode)
        if got != want: wrong.append(when), say(str(got)[:1500], '\n', str(want)[:1500])
        return leader
    look('filled')
    for i in range(4):
        look('restart').restart()
    for m in c.members:
        m.stop(), shutil.rmtree(m.home + '/data'), m.start(), m.await_ready(), look('emptied')
    for i in range(3):
        look('restart').restart()
    return wrong, str(wrong)


main(check)
