"""A small driver of a Kestrel chain with TLS and API keys, on the unchanged programs.

Each script runs in network and mount namespaces of its own. Every address here is on that namespace's loopback device,
and every token, key and certificate is made for the one run.
"""
import base64, json, os, re, shutil, signal, socket, ssl, subprocess, sys, tempfile, threading, time, traceback
import urllib.error, urllib.request

CONTROL = '--control' in sys.argv
REPO = os.environ.get('REPO') or os.getcwd()
K = os.environ.get('KESTREL') and os.path.abspath(os.environ['KESTREL'])
ENV = {k: v for k, v in os.environ.items() if not k.upper().endswith('_PROXY') and not k.startswith(('KESTREL_', 'SSL_CERT_'))}
children, mounts = [], []


def main(check):
    """check returns (bug, verdict). It runs in an empty folder."""
    global K
    if not os.environ.get('RIG_IN_NAMESPACE'):
        os.environ['RIG_IN_NAMESPACE'] = '1'
        enter = ['unshare', '-nm' if os.geteuid() == 0 else '-rnm']
        if subprocess.run([*enter, 'true']).returncode:
            print('HARNESS FAILED: no namespace')
            sys.exit(2)
        os.execvp('unshare', [*enter, sys.executable, '-Bu', *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    work = tempfile.mkdtemp(prefix='kestrel-runbooks-')
    try:
        os.chdir(work)
        sh('ip', 'link', 'set', 'lo', 'up')
        sh('mount', '-t', 'tmpfs', 'witnesses', '/dev/shm')
        ENV.update(HOME=work, XDG_CONFIG_HOME=work, XDG_CACHE_HOME=work + "/.cache")
        K = K or build('./cmd/kestrel')
        bug, verdict = check()
        code, line = int(bool(bug)), ('BUG: ' if bug else 'OK: ') + verdict
    except Exception as e:
        traceback.print_exc()
        for log in sorted(f for f in os.listdir(work) if f.endswith('.log')):
            print('---', log, *read(log).splitlines()[-4:], sep='\n')
        code, line = 2, 'HARNESS FAILED: ' + str(e).split('\n')[0]
    finally:
        for p in children:
            p.kill()
            p.wait()
        for path in reversed(mounts):
            subprocess.run(['umount', path])
        if not os.environ.get('KEEP'):
            shutil.rmtree(work, ignore_errors=True)
    print(line)
    sys.exit(code)


def need(holds, what):
    if not holds:
        raise RuntimeError(what)


def within(seconds, probe):
    end = time.time() + seconds
    while not (value := probe()) and time.time() < end:
        time.sleep(0.1)
    return value


def until(what, seconds, probe):
    value = within(seconds, probe)
    need(value, f'not within {seconds} s: {what}')
    return value


def read(path):
    with open(path) as f:
        return f.read()


def write(path, text):
    with open(path, 'w') as f:
        f.write(text)


def run(*command, env={}, timeout=120):
    """The result's `said` is all that the command printed."""
    r = subprocess.run([str(c) for c in command], env={**ENV, **env}, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)
    r.said = (r.stdout + r.stderr).strip()
    return r


def sh(*command, **options):
    r = run(*command, **options)
    need(r.returncode == 0, f'{os.path.basename(command[0])} {command[1]} failed: {r.said}')
    return r.stdout.strip()


def kestrel(*args, **options):
    return sh(K, *args, **options)


def attempt(*args, **options):
    return run(K, *args, **options)


def spawn(name, *command, env={}):
    with open(name + '.log', 'a') as log:
        children.append(subprocess.Popen(command, env={**ENV, **env}, stdin=subprocess.DEVNULL, stdout=log, stderr=log))
    return children[-1]


def build(package):
    out = os.path.abspath(os.path.basename(package))
    subprocess.run(['go', 'build', '-buildvcs=false', '-o', out, package], cwd=REPO, check=True)
    return out


def get(url, key=None):
    """Returns the status and the body, parsed if it is JSON. The status is 0 if nothing answered."""
    trust = [urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile='ca.pem'))] if url.startswith('https') else []
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), *trust)
    try:
        answer = opener.open(urllib.request.Request(url, headers={'Authorization': 'Bearer ' + key} if key else {}), timeout=3)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    except OSError as e:
        return 0, {'failure': str(e)}
    body = answer.read().decode()
    try:
        return answer.status, json.loads(body)
    except ValueError:
        return answer.status, {'text': body}


def certificate(name, host=None, by='ca', dates=('-days', '30')):
    """Writes NAME.pem and NAME.key: a server's if host is given, or else an intermediate authority's."""
    new_key = ('-newkey', 'ec', '-pkeyopt', 'ec_paramgen_curve:P-256', '-nodes')
    if not os.path.exists('ca.pem'):
        sh('openssl', 'req', '-x509', *new_key, '-keyout', 'ca.key', '-out', 'ca.pem', '-subj', '/CN=test root', '-days', '30')
        os.mkdir('issued')
        write('issued/index', '')
        write('ca.cnf', '[ca]\ndefault_ca=own\n[own]\ndatabase=issued/index\nnew_certs_dir=issued\nserial=issued/serial\nrand_serial=yes\n'
              'default_md=sha256\npolicy=any\n[any]\ncommonName=supplied\n')
        ENV['SSL_CERT_FILE'] = os.path.abspath('ca.pem')
    write('extensions', f'subjectAltName=IP:{host}' if host else 'basicConstraints=critical,CA:true\nkeyUsage=keyCertSign')
    sh('openssl', 'req', *new_key, '-keyout', name + '.key', '-out', 'request', '-subj', '/CN=' + name)
    sh('openssl', 'ca', '-batch', '-notext', '-config', 'ca.cnf', '-cert', by + '.pem', '-keyfile', by + '.key', '-in', 'request',
       '-extfile', 'extensions', *dates, '-out', name + '.pem')


class Server:
    """A node or a member of the anchor, at an address of its own."""

    def __init__(self, role, name, home, host):
        self.role, self.name, self.home, self.host = role, name, home, host
        self.plain, self.secure = f'http://{host}:{7100 if role == "anchor" else 7101}', f'https://{host}:7443'
        sh('ip', 'address', 'replace', host + '/32', 'dev', 'lo')

    def start(self):
        self.process = spawn(self.name, K, self.role, '--home', self.home)

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait(40)

    def is_ready(self):
        return get(self.plain + '/readyz')[0] == 200

    def await_ready(self):
        until(self.name + ' is ready', 60, self.is_ready)

    def restart(self):
        self.stop()
        self.start()
        self.await_ready()

    def set(self, setting, value):
        """Sets a key of config.toml, such as `witness` or `api.tls.listen`."""
        table, _, key = setting.rpartition('.')
        parts = re.split(r'(?m)^(?=\[)', read(self.home + '/config.toml'))
        at = next((i for i, part in enumerate(parts) if part.startswith(f'[{table}]')), None) if table else 0
        if at is None:
            at, parts = len(parts), [*parts, f'[{table}]\n']
        parts[at] = re.sub(rf'(?m)^{key} *=.*\n', '', parts[at]) + f'{key} = {json.dumps(value)}\n'
        write(self.home + '/config.toml', ''.join(parts))

    def serve_tls(self):
        """As docs/tls.md says, with the files outside the home."""
        if not os.path.exists(self.name + '.pem'):
            certificate(self.name, self.host)
        table = 'tls.' if self.role == 'anchor' else 'api.tls.'
        self.set(table + 'listen', self.host + ':7443')
        self.set(table + 'certificate', os.path.abspath(self.name + '.pem'))
        self.set(table + 'key', os.path.abspath(self.name + '.key'))


def plain(servers):
    return ','.join(s.plain for s in servers)


def secure(servers):
    return ','.join(s.secure for s in servers)


def keyed(urls, name, secret):
    return urls.replace('://', f'://{name}:{secret}@')


class Chain:
    def __init__(self, members, nodes):
        self.members, self.nodes = members, nodes
        self.token = read(members[0].home + '/token').strip()
        self.genesis = nodes[0].home + '/genesis.toml'

    def point_nodes_at(self, urls):
        for node in self.nodes:
            node.set('anchor.url', urls)

    def anchor_with_tls(self):
        for member in self.members:
            member.serve_tls()
        self.point_nodes_at(secure(self.members))

    def start(self):
        for server in self.members + self.nodes:
            server.start()
        for server in self.members + self.nodes:
            server.await_ready()

    def await_whole(self, urls):
        """Returns the leader, and the other members."""
        until('the group is whole', 60, lambda: attempt('group', 'status', '--check', '--anchor', urls).returncode == 0)
        name = until('a leader', 20, lambda: json.loads(kestrel('group', 'status', '--json', '--anchor', urls)).get('leader'))
        return next(m for m in self.members if m.name == name), [m for m in self.members if m.name != name]

    def final_height(self):
        return max(int(get(n.plain + '/v1/status')[1].get('final_height', 0)) for n in self.nodes)

    def finalizes(self, seconds):
        """Whether a block that is yet to come becomes final."""
        top = max(int(get(n.plain + '/v1/status')[1].get('height', 0)) for n in self.nodes)
        return within(seconds, lambda: self.final_height() > top)

    def pay(self, to, amount, urls, *more, seconds=30):
        if not os.path.exists('payer.toml'):
            kestrel('wallet', 'new', '--key', 'payer.toml', '--test-wallet', 2)
        return attempt('wallet', 'pay', to, amount, '--key', 'payer.toml', '--wait', 'final', '--timeout', f'{seconds}s', *more, env=self.wallet_env(urls))

    def wallet_env(self, urls):
        return {'KESTREL_GENESIS': self.genesis, 'KESTREL_ANCHOR': urls, 'KESTREL_NODE': plain(self.nodes)}


def testnet(members=3, nodes=4):
    at_members, at_nodes = [f'10.9.0.{11 + i}' for i in range(members)], [f'10.9.0.{21 + i}' for i in range(nodes)]
    kestrel('testnet', '--dir', 'net', '--hosts', ','.join(at_nodes), '--anchor-host', ','.join(at_members), '--wallets', 100, '--epoch', '128s')
    homes = [m['home'] for m in json.loads(read('net/testnet.json'))['anchors']]
    return Chain([Server('anchor', f'anchor-{i + 1}', 'net/' + os.path.basename(homes[i]), host) for i, host in enumerate(at_members)],
                 [Server('node', f'node{i}', f'net/node{i}', host) for i, host in enumerate(at_nodes)])


def new_address():
    return kestrel('wallet', 'new', '--key', f'wallet-{time.time_ns()}.toml')


def drop(*rules):
    """Drops the packets of this namespace that match any of some nft rules."""
    sh('nft', 'add table inet rig; add chain inet rig in { type filter hook input priority 0; }; '
       + '; '.join(f'add rule inet rig in {rule} drop' for rule in rules))


class ClearText:
    """Notes where this namespace's packets carry a text unencrypted."""

    def __init__(self, text):
        self.text, self.seen = text.encode(), set()
        self.socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        self.socket.bind(('lo', 0x0800))
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        while packet := self.socket.recv(1 << 17):
            if packet[9] == socket.IPPROTO_TCP and self.text in packet:
                tcp = packet[(packet[0] & 15) * 4:]
                call = tcp[(tcp[12] >> 4) * 4:].split(b' HTTP/')[0][:60].decode(errors='replace')
                self.seen.add(f'{call} to {socket.inet_ntoa(packet[16:20])}:{int.from_bytes(tcp[2:4], "big")}')

    def places(self):
        time.sleep(0.5)
        return ', '.join(sorted(self.seen))
