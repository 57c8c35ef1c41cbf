"""Grants, on top of ops.py."""
from ops import *
import rig


def key_of(node):
    return get(node.plain + '/v1/overview')[1]['node']


def admit(c, key, stake):
    r = c.op('admit', key, '--max-stake', stake)
    print(f'admit --max-stake {stake}: exit {r.returncode} {r.stderr.strip()}')
    return r


def register(node, stake, token):
    r = attempt('register', '--home', node.home, '--stake', stake, '--fragile', '--unready', env={'KESTREL_TOKEN': token.strip()})
    print(f'register --stake {stake}: exit {r.returncode} {r.said.splitlines()[0]}')
    return r


def logged_grants(member, key):
    entries = get(member.plain + '/v1/log?from=0')[1]['entries']
    facts = [e['fact'] for e in entries if (e.get('fact') or {}).get('kind') == 'grant-' + key]
    return [int(json.loads(base64.b64decode(f['body']))['max_stake']) for f in facts]


def background(work):
    """Returns a function that waits for the result."""
    result = []
    thread = threading.Thread(target=lambda: result.append(work()), daemon=True)
    thread.start()
    return lambda: (thread.join(150), result[0])[1]


def last_release():
    for path in os.environ.get('KESTREL_BABB51E'), rig.K + '-babb51e':
        if path and os.path.exists(path):
            return path
    os.mkdir('source')
    subprocess.run(['tar', '-x', '-C', 'source'], input=subprocess.check_output(['git', '-C', REPO, 'archive', 'babb51e']), check=True)
    subprocess.run(['go', 'build', '-o', '../kestrel-babb51e', './cmd/kestrel'], cwd='source', check=True)
    return os.path.abspath('kestrel-babb51e')


def timed(c, *args, timeout=25):
    """Returns the exit status, or None if the command does not end."""
    began = time.time()
    try:
        r = c.op(*args, timeout=timeout)
        code, said = r.returncode, r.said
    except subprocess.TimeoutExpired as e:
        code, said = None, str(e.stdout or '') + str(e.stderr or '')
    print(f'{time.time() - began:.1f} s, exit {code}:', *(str(a)[:32] for a in args), '=>', said[:330].replace('\n', ' | '))
    return code
