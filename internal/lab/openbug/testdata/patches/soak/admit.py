"""admit, with API keys, during changes of leader, and with a validator that reads the anchor through its peers."""
import os, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "..", "lib"))
from ops import *


def check():
    c = Operated(flags=('--standby', 1), nodes=5)
    secret = re.search(r'kestrel_\S+', kestrel('apikey', 'add', 'ops', '--home', c.members[0].home))[0]
    bare = c.urls
    for m in c.members:
        m is c.members[0] or shutil.copy(c.members[0].home + '/api-keys.toml', m.home)
        m.set('needs_key', 'all')
    c.urls = keyed(bare, 'ops', secret)
    c.point_nodes_at(c.urls), c.start()
    key = json.loads(read('net/testnet.json'))['nodes'][4]['key']
    def admit(what, stake, *more):
        t = time.time()
        r = c.op('admit', key, '--max-stake', stake, *more)
        say(what, stake, r.returncode, round(time.time() - t, 2), r.stderr.strip())
    admit('keyed', 5), admit('repeat', 5), admit('bare', 6, '--anchor', bare)
    for i in range(9):
        m = c.members[i % 3]
        threading.Timer(0.01 * i, m.process.kill).start()
        admit('kill', 10 + i)
        m.process.wait(), m.start(), m.await_ready()
    [m.stop() for m in c.members], [m.start() for m in c.members]
    admit('roll call', 18), admit('again', 18)
    [n.stop() for n in c.nodes[:2]]
    admit('halted', 30), admit('halted', 18)
    [n.start() for n in c.nodes[:2]]
    admit('back', 18)
    return False, 'see above'


main(check)
