"""A small driver of a Kestrel test chain and its wallets, on the unchanged programs.

KESTREL is the program. KESTREL_BABB51E and KESTREL_10D83D2 are those releases; one that is not given is looked for beside KESTREL, or built."""
import atexit, email.utils, hashlib, http.client, http.server, json, os, re, shutil, signal, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.error, urllib.request

CONTROL = '--control' in sys.argv
REPO = os.path.abspath(os.environ.get('REPO') or os.getcwd())
TMP = tempfile.mkdtemp(prefix='kestrel-books-')
K = os.path.abspath(os.environ.get('KESTREL') or TMP + '/kestrel')
children = []
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

def cleanup():
    for p in children:
        if p.poll() is None:
            p.kill()
            p.wait()
    if not os.environ.get('KEEP'):
        shutil.rmtree(TMP, ignore_errors=True)
atexit.register(cleanup)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

def main(check, prepare=lambda: None):
    """check returns (bug, verdict). It runs in a network namespace of its own, and prepare runs before that."""
    try:
        if not os.environ.get('RIG_IN_NAMESPACE'):
            prepare()
            cleanup()
            os.environ['RIG_IN_NAMESPACE'] = '1'
            unshare = ['unshare', '-n' if os.geteuid() == 0 else '-rn']
            subprocess.run([*unshare, 'true'], check=True)
            os.execvp('unshare', [*unshare, sys.executable, *sys.argv])
        subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
        if not os.environ.get('KESTREL'):
            subprocess.run(['go', 'build', '-o', K, './cmd/kestrel'], cwd=REPO, check=True)
        bug, verdict = check()
    except Exception as e:
        traceback.print_exc()
        print('HARNESS FAILED:', str(e).split('\n')[0])
        sys.exit(2)
    print(('BUG: ' if bug else 'OK: ') + verdict)
    sys.exit(1 if bug else 0)

def old_program(release):
    """True stands for babb51e, which signed names as they were given. 10d83d2 paid by nonce."""
    release = 'babb51e' if release is True else release
    built = f'{TMP}/kestrel-{release}'
    for path in os.environ.get('KESTREL_' + release.upper()), f'{K}-{release}', built:
        if path and os.path.exists(path):
            return os.path.abspath(path)
    source = tempfile.mkdtemp(dir=TMP)
    subprocess.run(['tar', '-x', '-C', source], input=subprocess.check_output(['git', '-C', REPO, 'archive', release]), check=True)
    subprocess.run(['go', 'build', '-o', built, './cmd/kestrel'], cwd=source, check=True)
    return built

def need(holds, what):
    if not holds:
        raise RuntimeError(what)

def until(what, seconds, probe):
    end = time.time() + seconds
    while time.time() < end:
        if value := probe():
            return value
        time.sleep(0.05)
    raise RuntimeError(f'not within {seconds} s: {what}')

def call(url, body=None, method=None, headers={}, timeout=10):
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    try:
        with opener.open(urllib.request.Request(url, data, {'content-type': 'application/json', **headers}, method=method), timeout=timeout) as r:
            return json.loads(r.read() or '{}')
    except urllib.error.HTTPError as e:
        try: return json.loads(e.read())
        except Exception: return {}
    except Exception:
        return {}

def spawn(args, **kw):
    p = subprocess.Popen([str(a) for a in args], stdin=subprocess.DEVNULL, **kw)
    children.append(p)
    return p

def ago(seconds): return time.strftime('%Y-%m-%dT%H:%M:%SZ', time.gmtime(time.time() - seconds))
def sha(*parts): return hashlib.sha256(b''.join(p.encode() if isinstance(p, str) else p for p in parts)).digest()
def u64(n): return struct.pack('>Q', n)

class Net:
    def __init__(s, validators=4, flags=(), edit=None):
        s.dir = TMP + '/net'
        subprocess.run([K, 'testnet', '--dir', s.dir, '--hosts', '127.0.0.1', '--per-host', str(validators), '--wallets', '50', *flags], check=True, capture_output=True)
        m = json.load(open(s.dir + '/testnet.json'))
        s.anchor, s.nodes, s.procs = m['anchor'], m['nodes'], {}
        s.apis, s.all = [n['api'] for n in s.nodes], range(len(s.nodes))
        for i, n in enumerate(s.nodes):
            if edit:
                text = edit(i, open(n['home'] + '/config.toml').read())
                open(n['home'] + '/config.toml', 'w').write(text)
        spawn([K, 'anchor', '--home', s.anchor['home']], stderr=open(s.dir + '/anchor.log', 'a'), stdout=subprocess.DEVNULL)
        s.start(*s.all)
        s.settle()
    def start(s, *nodes):
        for i in nodes: s.procs[i] = spawn([K, 'node', '--home', s.nodes[i]['home']], stderr=open(f'{s.dir}/node{i}.log', 'a'), stdout=subprocess.DEVNULL)
        for i in nodes: until(f'node {i} ready', 90, lambda: s.status(i).get('ready') and s.status(i).get('height', 0) > 0)
    def stop(s, *nodes):
        for i in nodes: s.procs[i].terminate()
        for i in nodes: s.procs[i].wait()
    def signal(s, sig, *nodes):
        for i in nodes: s.procs[i].send_signal(sig)
    def get(s, i, path): return call(s.apis[i] + path)
    def status(s, i=0): return s.get(i, '/v1/status')
    def settle(s, i=0, blocks=2):
        h = until('a height', 30, lambda: s.status(i).get('height')) + blocks
        until('finality', 90, lambda: s.status(i).get('final_height', 0) >= h)
    def faults(s, body): call(s.anchor['api'] + '/v1/faults', body, 'PUT', {'authorization': 'Bearer ' + s.anchor['token']})
    def account(s, address, i=0, firmness='final'): return until('an account', 20, lambda: s.get(i, '/v1/accounts/' + address.lower()).get(firmness))
    def balance(s, address, i=0, firmness='final'): return int(s.account(address, i, firmness)['balance'])
    def converted(s, address): return int(s.account(address)['nonce']) >= 2 ** 52

class Wallet:
    """One device: a folder with a key file, and so one book."""
    def __init__(s, net, number=None, nodes=None, like=None, quiet=False):
        s.dir, s.quiet = tempfile.mkdtemp(dir=TMP), quiet
        s.env = {k: v for k, v in os.environ.items() if not k.startswith('KESTREL_') and not k.lower().endswith('_proxy')}
        s.env.update(KESTREL_GENESIS=net.nodes[0]['home'] + '/genesis.toml', KESTREL_ANCHOR=net.anchor['api'], KESTREL_NODE=','.join(nodes or net.apis[:3]))
        if like:
            shutil.copy(like.dir + '/wallet.toml', s.dir)
            s.address = like.address
        else:
            s.address = subprocess.run([K, 'wallet', 'new'] + ([] if number is None else ['--test-wallet', str(number)]), cwd=s.dir, env=s.env, capture_output=True, text=True, check=True).stdout.strip()
    def start(s, *args, old=False): return spawn([old_program(old) if old else K, 'wallet', *args], cwd=s.dir, env=s.env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    def finish(s, p):
        p.out, p.err = p.communicate()
        p.code, p.text = p.returncode, p.err + p.out
        if not s.quiet:
            print(f'[{s.dir[-4:]}]$ kestrel' + ('' if p.args[0] == K else '-old'), ' '.join(a[:10] + '..' if len(a) == 64 else a for a in p.args[1:]), ' -> exit', p.code)
            for line in p.text.strip().split('\n')[-26:]: print('    ' + line[:220].replace(TMP, '.'))
            sys.stdout.flush()
        return p
    def run(s, *args, old=False): return s.finish(s.start(*args, old=old))
    def must(s, *args, old=False):
        p = s.run(*args, old=old)
        need(p.code == 0, f'ordinary work failed: wallet {args[0]}: {p.err.strip()[-200:]}')
        return p
    def sheet(s, name, rows, header='to,amount,reference'):
        open(f'{s.dir}/{name}', 'w').write(header + '\n' + ''.join(','.join(map(str, r)) + '\n' for r in rows))
    def pending(s, *args): return json.loads(s.must('pending', '--json', *args).out)
    def lose_book(s): shutil.rmtree(s.dir + '/wallet-record')

def payees(net, n): return [Wallet(net).address for _ in range(n)]
def fund(net, address, amount): Wallet(net, 49, quiet=True).must('pay', address, amount, '--wait', 'final')

class Door:
    """A reverse proxy before each of three nodes. While `shut`, it answers 502 to posts, and keeps them in `kept`;
    `deliver` then hands them to a node late. Like nginx, it dates each answer by its own clock."""
    def __init__(s, net):
        s.net, s.shut, s.kept, s.urls = net, False, [], []
        s.clock_ahead = s.delay = s.post_delay = s.posts = 0
        s.before, s.spare = lambda path: None, lambda body: False
        def handler(target):
            class H(http.server.BaseHTTPRequestHandler):
                protocol_version = 'HTTP/1.1'
                def log_message(*_): pass
                def go(h):
                    body = h.rfile.read(int(h.headers.get('content-length', 0)))
                    pays = h.command == 'POST' and bool(re.match(r'/v1/(payments|orders)($|\?)', h.path))
                    s.posts += pays
                    s.before(h.path)
                    time.sleep(s.delay + pays * s.post_delay)
                    code, headers, data = 502, [], b'bad gateway'
                    if s.shut and pays and not s.spare(body):
                        s.kept.append((body, h.headers.get('content-type')))
                    else:
                        try:
                            c = http.client.HTTPConnection(target[7:], timeout=60)
                            c.request(h.command, h.path, body or None, dict(h.headers))
                            r = c.getresponse()
                            code, headers, data = r.status, r.getheaders(), r.read()
                        except Exception: pass
                    headers = [(k, email.utils.formatdate(time.time() + s.clock_ahead, usegmt=True) if k == 'Date' else v) for k, v in headers]
                    head = f'HTTP/1.1 {code} X\r\n' + ''.join(f'{k}: {v}\r\n' for k, v in headers if k.lower() not in ('content-length', 'transfer-encoding', 'connection'))
                    h.wfile.write(f'{head}Content-Length: {len(data)}\r\n\r\n'.encode() + data)
                do_GET = do_POST = go
            return H
        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512
            def handle_error(*_): pass
        for target in net.apis[:3]:
            server = Server(('127.0.0.1', 0), handler(target))
            threading.Thread(target=server.serve_forever, daemon=True).start()
            s.urls.append(f'http://127.0.0.1:{server.server_address[1]}')
    def fail(s, wallet, *args, old=False):
        """Runs a command whose posts get no further than this proxy, and ends it with Ctrl-C."""
        s.shut, before = True, len(s.kept)
        p = wallet.start(*args, old=old)
        until('a post', 30, lambda: len(s.kept) > before or p.poll() is not None)
        time.sleep(0.3)
        p.send_signal(signal.SIGINT)
        wallet.finish(p)
        time.sleep(0.1)
        s.shut = False
        need(len(s.kept) > before, 'the command posted nothing: ' + p.err.strip()[-200:])
        return p
    def only(s, *addresses):
        """From now on it is shut only to posts that pay these, so that seals and stops pass."""
        s.spare = lambda body: not any(a.lower().encode() in body or bytes.fromhex(a) in body for a in addresses)
    def deliver(s):
        for body, kind in dict.fromkeys(s.kept):
            call(s.net.apis[0] + '/v1/payments', body, headers={'content-type': kind})
        s.kept = []
        s.net.settle(blocks=3)

def typescript(old=False):
    """Builds a TypeScript client outside the checkout, once for each version of its sources."""
    parts = 'src package.json package-lock.json tsconfig.json tsconfig.build.json .npmrc'
    source = REPO
    if old:
        source = tempfile.mkdtemp(dir=TMP)
        subprocess.run(['tar', '-x', '-C', source], input=subprocess.check_output(['git', '-C', REPO, 'archive', 'babb51e' if old is True else old, 'clients/typescript']), check=True)
    source += '/clients/typescript'
    digest = sha(subprocess.check_output(f'find {parts} -type f | sort | xargs sha256sum', shell=True, cwd=source)).hex()[:16]
    out = f'{tempfile.gettempdir()}/kestrel-repro-devices-{os.getuid()}/{digest}'
    os.makedirs(out, exist_ok=True)
    subprocess.run(['flock', out, 'sh', '-c', f'[ -e "$0/done" ] || {{ cp -rf {parts} "$0" && cd "$0" && npm ci && npm run build && touch done; }} >&2', out], cwd=source, check=True)
    return out

class Page:
    """A TypeScript device with a wallet's key. Each call is a new process, and all share one store."""
    def __init__(s, net, like, nodes=None, quiet=False):
        s.device, s.quiet = Wallet(net, nodes=nodes, like=like), quiet
    def start(s, code, old=False):
        return spawn(['node', os.path.dirname(os.path.abspath(__file__)) + '/page.mjs', typescript(old), code], cwd=s.device.dir, env=s.device.env, stdout=subprocess.PIPE, text=True)
    def finish(s, p):
        said = json.loads(p.communicate()[0])
        if not s.quiet: print(f'[page {s.device.dir[-4:]}]', re.sub(r'(\w{10})\w{54}', r'\1..', p.args[-1]), '->', said, flush=True)
        return said
    def run(s, code, old=False): return s.finish(s.start(code, old))
    def fail(s, door, code, old=False):
        """Runs a call whose post gets no further than a door, and closes the page."""
        door.shut, before = True, len(door.kept)
        p = s.start(code, old)
        until('a post', 60, lambda: len(door.kept) > before)
        p.kill()
        p.wait()
        time.sleep(0.3)
        door.shut = False

def forgetful_net():
    return Net(4, ['--block-interval', '250ms', '--snapshot-every', '8', '--order-table', '1024'], lambda i, text: text.replace("retain = '2GiB'", "retain = '64KiB'"))

def prune(net, wallet):
    """Other keys pay until no node lists any of a wallet's payments."""
    load = spawn([K, 'load', '--cluster', net.dir, '--rate', 5000, '--for', '240s', '--no-judge', '--out', TMP + '/load.rec'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until('pruning', 240, lambda: all(net.get(i, f'/v1/accounts/{wallet.address.lower()}/payments?sent=true&version=2').get('payments') == [] for i in net.all))
    load.kill()
    net.settle()

def a_day_passes(net, wallet):
    """The nodes of a forgetful_net lose a wallet's records and history, as default ones do in time."""
    other, (payee,) = Wallet(net, quiet=True), payees(net, 1)
    fund(net, other.address, 10 ** 6)
    for turn in range(3):
        other.sheet('other.csv', [(payee, 10 + turn, 1000 + i) for i in range(600)])
        other.must('pay', '--file', 'other.csv', '--name', turn)
    prune(net, wallet)
    for i in net.all:  # a restart drops the spans below the floor
        net.stop(i)
        net.start(i)
    net.settle()

def operator(net, *args):
    env = {**Wallet(net).env, 'KESTREL_TOKEN': net.anchor['token']}
    return subprocess.run([K, *map(str, args)], env=env, capture_output=True, text=True, stdin=subprocess.DEVNULL)

def enact(net, *settings):
    p = operator(net, 'rules', 'propose', *settings, '--notice', '0s')
    need(p.returncode == 0, 'propose: ' + p.stderr)
    change = call(net.anchor['api'] + '/v1/rules')['proposal']['id']
    for n in net.nodes[:3]:
        p = operator(net, 'rules', 'approve', change, '--home', n['home'], '--short-notice')
        need(p.returncode == 0, 'approve: ' + p.stderr)
    net.settle(blocks=6)

NONCES = '10d83d2'

def cancelled_by_nonce(net, door, number, payee):
    """Returns a device whose nonce wallet has paid once, and has cancelled the order `inv`, of 500."""
    w = Wallet(net, number, door.urls)
    w.must('pay', payees(net, 1)[0], 1, '--id', 'first', '--wait', 'final', old=NONCES)
    door.fail(w, 'pay', payee, 500, '--id', 'inv', old=NONCES)
    w.must('cancel', 'inv', old=NONCES)
    net.settle()
    return w
