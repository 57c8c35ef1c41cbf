"""lone.py tail|block NODES: damage that no peer can make good, on a chain that has a snapshot."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from history import *


def check():
    c = Operated(1, int(sys.argv[2]), flags=('--standby', 0, '--block-interval', '200ms', '--snapshot-every', 64))
    c.start()
    v, to = c.nodes[0], new_address()
    until('a snapshot', 60, lambda: c.final_height() > 75)
    log = v.home + '/data/chain/' + ('anchor' if sys.argv[1] == 'tail' else 'blocks') + '-000001.log'
    size = os.path.getsize(log)
    kestrel('register', '--home', v.home, '--stake', 101, '--token', c.token, '--fragile')
    need(c.pay(to, 5, c.urls).returncode == 0, 'a payment')
    time.sleep(1)
    block = get(v.plain + '/v1/blocks/70')[1]['hash']
    v.stop()
    if sys.argv[1] == 'tail':
        with open(log, 'r+b') as f: n = os.path.getsize(log) - size; f.seek(size); f.write(bytes(n)); say('zeroed', n)
    else:
        flip_bit(log, open(log, 'rb').read().rfind(bytes.fromhex(block)))
    for turn in range(3):
        v.start()
        ready = within(20, v.is_ready)
        say(turn, ready, ready and c.pay(to, 7 + turn, c.urls, seconds=10).returncode)
        ready or print(attempt('status', '--home', v.home).said, *read(v.name + '.log').splitlines()[-3:], sep='\n')
        v.stop()
        if ready: break
    return turn, f'restarts that did not serve: {turn + (not ready)}'


main(check)
