import fs from 'node:fs';
// spoil flips one bit of a payment in a node's files of batches.
export function spoil(node, payment) {
  const dir = node.home + '/data/books/';
  for (const name of fs.readdirSync(dir).filter(f => f.startsWith('batches-'))) {
    const data = fs.readFileSync(dir + name), at = data.indexOf(Buffer.from(payment.body.signature, 'hex'));
    if (at < 0) continue;
    const fd = fs.openSync(dir + name, 'r+');
    fs.writeSync(fd, Buffer.from([data[at] ^ 1]), 0, 1, at);
    return fs.closeSync(fd);
  }
  throw new Error('the node has not stored the payment');
}
export const logOf = (c, p) => fs.readFileSync(`${c.dir}/${p.i}.log`, 'utf8').trim().split('\n');
