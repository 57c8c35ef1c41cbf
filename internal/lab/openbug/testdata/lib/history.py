"""Four validators, and what the first of them says of the chain's first payment."""
from ops import *


class Watched(Operated):
    def __init__(self, interval='300ms', every=32):
        super().__init__(1, 4, flags=('--standby', 0, '--block-interval', interval, '--snapshot-every', every))
        self.start()
        self.node, self.to, self.every = self.nodes[0], new_address(), every
        paid = self.pay(self.to, 5, self.urls, '--json')
        need(paid.returncode == 0, paid.said)
        self.payment = json.loads(paid.stdout)['id']

    def await_snapshot(self):
        goal = self.final_height() + self.every + 15
        until('a later snapshot', 70, lambda: int(get(self.node.plain + '/v1/status')[1].get('final_height', 0)) > goal)

    def has_history(self):
        found = [get(self.node.plain + path) for path in ('/v1/blocks/1', f'/v1/payments/{self.payment}/proof', f'/v1/accounts/{self.to}/payments?status=final&cursor=start')]
        print('block 1, the proof and the page:', [status for status, _ in found], found[0][1].get('error', ''))
        return all(status == 200 for status, _ in found)


def flip_bit(path, at):
    with open(path, 'r+b') as file:
        file.seek(at)
        was = file.read(1)[0]
        file.seek(at), file.write(bytes([was ^ 1]))
