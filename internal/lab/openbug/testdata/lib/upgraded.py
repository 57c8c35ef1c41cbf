"""The program of release babb51e."""
from aged import *


def last_release():
    for path in os.environ.get('KESTREL_BABB51E'), rig.K + '-babb51e':
        if path and os.path.exists(path):
            return path
    os.mkdir('source')
    subprocess.run(['tar', '-x', '-C', 'source'], input=subprocess.check_output(['git', '-C', REPO, 'archive', 'babb51e']), check=True)
    subprocess.run(['go', 'build', '-o', '../kestrel-babb51e', './cmd/kestrel'], cwd='source', check=True)
    return os.path.abspath('kestrel-babb51e')
