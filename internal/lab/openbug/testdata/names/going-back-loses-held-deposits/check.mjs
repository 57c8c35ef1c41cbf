// An upgraded exchange holds a deposit for its operator, and runs the release before once more. Control: it does not go back.
import fs from 'node:fs';
import path from 'node:path';
import { execFileSync } from 'node:child_process';
import { control, main, need, pay, repo, say, scratch, sign, sleep, start, testnet, until, wallet } from '../lib/api.mjs';

main(async () => {
  const [older, newer, source, book, list] = ['older', 'newer', 'source', 'book.json', 'addresses.csv'].map(name => path.join(scratch, name));
  execFileSync('sh', ['-c', 'mkdir "$1" && git -C "$0" archive babb51e | tar -x -C "$1"', repo, source]);
  for (const [from, to] of [[source, older], [repo, newer]]) execFileSync('go', ['build', '-C', from, '-trimpath', '-o', to, './examples/exchange']);
  const net = testnet({ standby: 1 }), [node] = net.nodes, payer = wallet(0), [seven, eight] = [1007, 1008].map(wallet);
  await net.start();
  const send = (to, amount) => pay(node, sign(net.chain, payer, to, amount));
  const watch = (...rows) => fs.writeFileSync(list, rows.map(([who, number]) => `${who.address},${number}\n`).join(''));
  const read = () => fs.existsSync(book) ? JSON.parse(fs.readFileSync(book)) : { balances: {} };
  let runs = 0;
  async function run(program) {
    const p = start('exchange', program, ['-genesis', path.join(net.dir, 'genesis.toml'), '-anchor', net.anchor.api, '-nodes', net.nodes.map(n => n.api).join(), '-addresses', list, '-book', book]);
    await sleep(2000);
    await send(seven, 1), runs++;
    await until('a new deposit is credited', 40, () => read().balances[7] === runs);
    await sleep(2000);
    p.kill('SIGTERM');
    await p.ended;
    say(path.basename(program), JSON.stringify(read().balances), 'held:', JSON.stringify(read().held));
  }
  await send(eight, 5000);
  watch([seven, 7]);
  await run(older);
  watch([seven, 7], [eight, 8]);
  await run(newer);
  need(read().held?.length === 1 || read().balances[8] === 5000, 'the deposit is not found');
  if (!control) await run(older);
  await run(newer);
  fs.writeFileSync(book, fs.readFileSync(book, 'utf8').replace('"owed": false', '"owed": true'));
  fs.rmSync(book + '.addresses'); // so that it reads the chain from its start
  await run(newer);
  if (read().balances[8] !== 5000) return 'a final deposit of 5000 is neither credited nor held, even after the chain is read again';
});
