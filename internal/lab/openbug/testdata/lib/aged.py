"""A chain that is old enough for a summary. Its first 8,500 blocks are made while every process sees a clock that is
three hours earlier (clock.c). That only spares a wait of 70 minutes: no program or file is changed."""
from ops import *


def early(members=3, nodes=1, program=None, listed=0):
    os.mkdir('net')
    sh('mount', '-t', 'tmpfs', 'net', 'net'), mounts.append(os.path.abspath('net'))  # for quick blocks
    ENV.update(wrong_clock(-10800))
    c = Operated(members, nodes, listed, '6s', program, ('--standby', nodes - 1, '--block-interval', '0s'))
    c.approve = lambda said: kestrel('rules', 'approve', re.findall('[0-9a-f]{64}', said)[-1], '--home', c.nodes[0].home, '--short-notice', '--drastic')
    [n.set('storage.retain', '64KiB') for n in c.nodes]
    return c


def age(c, program=None):
    until('8,500 blocks', 400, lambda: c.final_height() > 8500)
    c.enact('block_interval=300ms')
    time.sleep(1)
    running = [s for s in c.nodes + c.members if getattr(s, 'process', None) and s.process.poll() is None]
    [s.stop() for s in running]
    del ENV['LD_PRELOAD']
    [n.set('storage.snapshot_every', 16) for n in c.nodes]  # so that they go on pruning at this slow pace
    [start(s, 0, program) for s in running]
    until('a summary', 60, lambda: get(c.members[0].plain + '/v1/log?from=0&summary=0&limit=1')[1].get('summary'))
    need(c.finalizes(60), 'the aged chain makes blocks final')
