"""roster.py new|old DELAY: restores a backup from before two members were replaced, DELAY seconds before or after two new homes."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from ops import *
FIRST, DELAY = last_release() if sys.argv[1] == 'old' else None, int(sys.argv[2])


def check():
    c = Operated(3, 4, listed=5, program=FIRST)
    [start(s, 0, FIRST) for s in c.members + c.nodes], [s.await_ready() for s in c.members + c.nodes]
    need(c.finalizes(20), 'final')
    sh('cp', '-a', c.members[0].home, 'backup')
    if FIRST:
        [s.restart() for s in c.members + c.nodes]
    c.whole()
    for n in 4, 5:
        new, gone = c.make_member(n), c.members[1]
        new.start()
        c.must('group', 'replace', gone.name, f'{new.name}={new.plain}', '--timeout', '40s')
        gone.stop(9), c.members.remove(gone), c.members.append(new)
    need(c.finalizes(20), 'final')
    [m.stop(9) for m in c.members]
    one = c.members[0]
    shutil.rmtree(one.home), sh('cp', '-a', 'backup', one.home)
    fresh = [c.make_member(n, 'backup') for n in (4, 5)]
    first, second = ([one], fresh) if DELAY >= 0 else (fresh, [one])
    [m.start() for m in first], time.sleep(abs(DELAY)), [m.start() for m in second]
    began, ok = time.time(), c.finalizes(45)
    say(ok, round(time.time() - began), attempt('group', 'status', '--anchor', one.plain).said)
    return not ok, 'see above'


main(check)
