"""young.py NODES DAMAGED EVERY: after a registration and a reset, a bad bit in some nodes' copies of the anchor's log."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from history import *
N, DAMAGED, EVERY = map(int, sys.argv[1:4])


def check():
    c = Operated(1, N, epoch='4s', flags=('--standby', 0, '--block-interval', '300ms', '--snapshot-every', EVERY))
    c.start()
    v, to = c.nodes[0], new_address()
    need(c.pay(to, 5, c.urls).returncode == 0, 'a payment')
    say(attempt('register', '--home', v.home, '--stake', 101, '--token', c.token, '--fragile').said)
    time.sleep(6)
    need(c.pay(to, 6, c.urls).returncode == 0, 'a payment')
    time.sleep(4)
    hit = c.nodes[:DAMAGED]
    [n.stop() for n in hit]
    CONTROL or [flip_bit(n.home + '/data/chain/anchor-000001.log', 3000) for n in hit]
    for turn in range(2):
        [n.start() for n in hit]
        ready = within(20, v.is_ready)
        paid = c.pay(to, 7 + turn, c.urls, seconds=15)
        say(turn, ready, paid.returncode, paid.said[-200:], get(v.plain + '/readyz'), get(v.plain + '/v1/blocks/1')[0], get(v.plain + '/v1/accounts/' + to))
        print(*[l[:250] for l in read(v.name + '.log').splitlines()[-6:]], sep='\n')
        [n.stop() for n in hit]
    return False, 'see above'


main(check)
