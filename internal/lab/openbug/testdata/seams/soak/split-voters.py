#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from upgraded import *

LEAD, RESTORE = int(os.environ.get('LEAD', 110)), '--restore' in sys.argv


def check():
    old = last_release()
    os.mkdir('net')
    sh('mount', '-t', 'tmpfs', 'net', 'net'), mounts.append(os.path.abspath('net'))  # for quick blocks
    ENV.update(wrong_clock(-10800))
    c = Operated(1, 2, 0, '6s', old, ('--standby', 0, '--block-interval', '0s'))
    c.token, (anchor,) = 'Bearer ' + c.token, c.members
    c.approve = lambda said: [kestrel('rules', 'approve', re.findall('[0-9a-f]{64}', said)[-1], '--home', n.home, '--short-notice', '--drastic') for n in c.nodes][-1]
    c.nodes[1].set('storage.retain', '64KiB')  # so that it soon starts from a summary, as a new node would
    [start(s, 0, old) for s in c.members + c.nodes], [s.await_ready() for s in c.members + c.nodes]
    c.enact('block_interval=200ms')
    notice = 10800 + LEAD  # the chain's clocks are three hours early for now
    c.enact('fee=5', notice=f'{notice}s')
    date = time.time() + LEAD
    c.enact('max_batch=5000', notice='720h')
    time.sleep(6)
    c.enact('fee=9', notice=f'{notice + (60 if CONTROL else -2)}s')  # for a time after the first, so it is no repair
    sh('cp', '-a', anchor.home, 'backup')
    c.enact('block_interval=0s')
    age(c, old)
    time.sleep(8)
    anchor.restart(), [n.restart() for n in c.nodes]
    need(c.finalizes(30), 'the upgraded chain makes blocks final')
    need(c.pay(new_address(), 6, c.urls).returncode == 0, 'a payment before the date')
    anchor.stop()
    if RESTORE:
        shutil.rmtree(anchor.home), sh('cp', '-a', 'backup', anchor.home)
    start(anchor, 0, None if RESTORE else old)  # any process may go back before the switch
    need(c.finalizes(40), 'the chain goes on')
    need(time.time() < date - 2, 'the upgrade ends before the date')
    time.sleep(date + 5 - time.time())
    for _ in range(3):
        began = time.time()
        paid = c.pay(new_address(), 7, c.urls, '--json', seconds=25)
        print(paid.returncode, round(time.time() - began, 1), paid.said[-300:])
        if paid.returncode:
            break
    print(*[line for line in c.must('rules').splitlines() if line.startswith(('Change', 'It waits'))], sep='\n')
    for n in c.nodes:
        status = get(n.plain + '/v1/status')[1]
        print({k: status.get(k) for k in ('height', 'final_height', 'fee')}, *read(n.name + '.log').splitlines()[-3:], sep='\n')
    return paid.returncode or int(status['fee']) != 5, f'after the date, a payment exits {paid.returncode}, and the fee is {status.get("fee")}'


main(check)
