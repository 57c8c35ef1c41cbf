"""A chain that the last release has run until its anchor made a summary."""
from aged import *


def last_release():
    for path in os.environ.get('KESTREL_BABB51E'), rig.K + '-babb51e':
        if path and os.path.exists(path):
            return path
    os.mkdir('source')
    subprocess.run(['tar', '-x', '-C', 'source'], input=subprocess.check_output(['git', '-C', REPO, 'archive', 'babb51e']), check=True)
    subprocess.run(['go', 'build', '-o', '../kestrel-babb51e', './cmd/kestrel'], cwd='source', check=True)
    return os.path.abspath('kestrel-babb51e')


def old_chain(nodes):
    """Only the first node runs. It keeps the default amount of history, and so all of the anchor's log."""
    old = last_release()
    c = early(members=1, nodes=nodes, program=old)
    [n.set('storage.retain', '2GiB') for n in c.nodes]
    c.old, c.first, c.token = old, c.members + c.nodes[:1], 'Bearer ' + c.token
    [start(s, 0, old) for s in c.first]
    [s.await_ready() for s in c.first]
    c.enact('block_interval=200ms')  # so that the changes which follow lie before the first summary
    return c


def upgrade(c, aged_on):
    """Takes the changelog's steps. The summary is made by the program aged_on."""
    c.enact('block_interval=0s')
    age(c, aged_on)
    [s.restart() for s in c.first]
    need(c.finalizes(30), 'the upgraded chain makes blocks final')
    need('has begun' in c.enact('protocol=7'), 'protocol 7 is on')
    kestrel('wallet', 'new', '--key', 'payer.toml', '--test-wallet', 2)


def fees_for_wallets(node):
    return [(e['number'], int(e['rules']['fee'])) for e in get(node.plain + '/v1/rules/proof')[1].get('enacted') or []]
