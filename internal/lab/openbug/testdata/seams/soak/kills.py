#!/usr/bin/env python3
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from history import *


import random
CUT, HOW = sys.argv[1] == 'cut', int(sys.argv[2])


def check():
    c = Watched('60ms', 1024)
    v = c.node
    for turn in range(25):
        if CUT:
            drop(f'ip daddr {v.host} tcp dport 7601', f'ip daddr {v.host} tcp sport 7601')
        time.sleep(random.uniform(0.15, 0.6))
        v.stop(HOW)
        sh('nft', 'flush', 'ruleset')
        time.sleep(0.3)
        v.start()
        if CUT:
            v.await_ready()
    v.await_ready()
    goal = (c.final_height() // 1024 + 1) * 1024 + 60
    until('a snapshot', 120, lambda: int(get(v.plain + '/v1/status')[1].get('final_height', 0)) > goal)
    before = c.has_history()
    v.restart()
    print(*[l for l in read(v.name + '.log').splitlines() if 'snapshot' in l or 'damage' in l], sep='\n')
    return not c.has_history(), f'history before the last restart: {before}'


main(check)
