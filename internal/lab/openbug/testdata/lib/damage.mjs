import fs from 'node:fs';
import { spawn, spawnSync } from 'node:child_process';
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
// badSector makes 4 KiB of a file unreadable, for the processes that start later.
export async function badSector(file, at) {
  const disk = spawn('python3', [new URL('sector.py', import.meta.url).pathname, file, at], { stdio: ['ignore', 'pipe', 'inherit'] });
  await new Promise((done, fail) => { disk.stdout.once('data', done); disk.once('exit', () => fail(new Error('no FUSE mount'))); });
  process.prependListener('exit', () => { spawnSync('umount', ['-l', file]); disk.kill('SIGKILL'); });
}
export function zeroSector(file, at) { const fd = fs.openSync(file, 'r+'); fs.writeSync(fd, Buffer.alloc(4096), 0, 4096, at); fs.closeSync(fd); }
