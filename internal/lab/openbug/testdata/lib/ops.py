"""The operator's steps, on top of rig.py."""
import rig
from rig import *

LIB = os.path.dirname(os.path.abspath(__file__))


def wrong_clock(seconds):
    """The environment in which one process has a wall clock that is off. See clock.c."""
    if not seconds:
        return {}
    vdso, loader = os.path.abspath(f'clock{seconds}.so'), os.path.abspath('loader.so')
    write('clock.map', 'LINUX_2.6 { global: __vdso_clock_gettime; local: *; };')
    if not os.path.exists(vdso):
        sh('cc', '-O2', '-shared', '-fPIC', '-nostdlib', '-fno-stack-protector', f'-DOFFSET={seconds}', '-Wl,--hash-style=both,--version-script=clock.map', '-o', vdso, LIB + '/clock.c')
    if not os.path.exists(loader):
        sh('cc', '-O2', '-shared', '-fPIC', '-o', loader, LIB + '/clock.c')
    return {'LD_PRELOAD': loader, 'WRONG_CLOCK': vdso}


def start(server, clock=0, program=None):
    server.process = spawn(server.name, program or rig.K, server.role, '--home', server.home, env=wrong_clock(clock))


def post(url, body, token=None, method='POST', seconds=13):
    request = urllib.request.Request(url, json.dumps(body).encode(), {'Content-Type': 'application/json', **({'Authorization': 'Bearer ' + token} if token else {})}, method=method)
    try:
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=seconds)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        return answer.status, json.loads(answer.read() or '{}')
    except Exception as e:
        return 0, {'failure': str(e)}


def member(n):
    return Server('anchor', f'anchor-{n}', f'net/anchor-{n}', f'10.9.0.{10 + n}')


class Operated(Chain):
    """A test chain whose nodes list the URLs of `listed` members, some of which are yet to come."""

    def __init__(self, members=3, nodes=4, listed=0, epoch='128s', program=None, flags=()):
        at = [f'10.9.0.{31 + i}' for i in range(nodes)]
        group = [member(i + 1) for i in range(members)]
        group[0].home = 'net/anchor'
        sh(program or rig.K, 'testnet', '--dir', 'net', '--hosts', ','.join(at), '--anchor-host', ','.join(m.host for m in group), '--wallets', 1000, '--epoch', epoch, *flags)
        for m, made in zip(group, json.loads(read('net/testnet.json')).get('anchors') or []):
            m.home = 'net/' + os.path.basename(made['home'])
        super().__init__(group, [Server('node', f'node{i}', f'net/node{i}', host) for i, host in enumerate(at)])
        self.urls = plain(member(i + 1) for i in range(max(listed, members)))
        self.point_nodes_at(self.urls)

    def op(self, *args, **options):
        return attempt(*args, env={**self.wallet_env(self.urls), 'KESTREL_TOKEN': self.token}, **options)

    def must(self, *args, **options):
        r = self.op(*args, **options)
        need(r.returncode == 0, f'{args[:2]} failed: {r.said}')
        return r.said

    def approve(self, proposed):
        proposal = re.findall('[0-9a-f]{64}', proposed)[-1]
        return [kestrel('rules', 'approve', proposal, '--home', n.home, '--short-notice', '--drastic') for n in self.nodes[:4]][-1]

    def enact(self, *settings, notice='0s'):
        return self.approve(self.must('rules', 'propose', *settings, '--notice', notice, '--drastic'))

    def whole(self):
        return self.await_whole(plain(self.members))

    def make_member(self, n, source=None):
        new = member(n)
        shutil.rmtree(new.home, ignore_errors=True)
        kestrel('group', 'init', f'{new.name}={new.plain}', '--from', source or self.members[0].home, '--home', new.home)
        return new

    def write_token(self):
        self.token = 'kestrel-operator-' + os.urandom(32).hex()
        for m in self.members:
            write(m.home + '/token', self.token + '\n')

    def new_key(self):
        key = re.search(r'[0-9a-f]{64}', kestrel('group', 'new-key', '--home', self.members[0].home))[0]
        for m in self.members[1:]:
            shutil.copytree(self.members[0].home + '/keys', m.home + '/keys', dirs_exist_ok=True)
        return key


def say(*words):
    print(time.strftime('%T'), *words)


def deposit(c, id, to, amount, seconds=30, **more):
    """Repeats the call until the anchor's last word, which it returns."""
    def ask():
        for m in c.members:
            status, body = post(m.plain + '/v1/deposits?as_read=true', {'id': id, 'to': to.lower(), 'amount': str(amount), **more}, c.token)
            if 200 <= status < 300:
                return 'ok'
            if 400 <= status < 500 and status != 429:
                return body['error']['code']
    return within(seconds, ask)


def last_release():
    if os.environ.get('KESTREL_OLD'):
        return os.environ['KESTREL_OLD']
    subprocess.run(['sh', '-c', 'mkdir old && git -C "$0" archive babb51e | tar -x -C old && cd old && go build -buildvcs=false -o ../kestrel-old ./cmd/kestrel', REPO], check=True)
    return os.path.abspath('kestrel-old')
