// The exchange sweeps a deposit from a customer's address to its own account. Later it retires that address, as its error message advises.
// Control: the address stays in the list.
import fs from 'node:fs';
import path from 'node:path';
import { execFileSync } from 'node:child_process';
import { control, logOf, main, need, pay, repo, say, scratch, sign, sleep, start, testnet, until, wallet } from '../../lib/api.mjs';

main(async () => {
  const program = process.env.EXCHANGE ?? path.join(scratch, 'exchange'), [book, list] = ['book.json', 'addresses.csv'].map(name => path.join(scratch, name));
  if (!process.env.EXCHANGE) execFileSync('go', ['build', '-C', repo, '-o', program, './examples/exchange']);
  const net = testnet({ standby: 1 }), [node] = net.nodes, payer = wallet(0), [account, seven, eight] = [1000, 1007, 1008].map(wallet);
  await net.start();
  const send = (from, to, amount, reference = 0) => pay(node, sign(net.chain, from, to, amount, { reference }));
  const watch = (...rows) => fs.writeFileSync(list, rows.map(([who, number]) => `${who.address},${number}\n`).join(''));
  const run = () => start('exchange', program, ['-genesis', path.join(net.dir, 'genesis.toml'), '-anchor', net.anchor.api, '-nodes', net.nodes.map(n => n.api).join(),
    '-account', account.address, '-addresses', list, '-book', book]);
  const balances = () => fs.existsSync(book) ? JSON.parse(fs.readFileSync(book)).balances : {};
  await send(payer, wallet(1), 1);
  watch([seven, 7], [eight, 8]);
  const first = run();
  await until('the exchange starts', 20, () => fs.existsSync(book + '.addresses'));

  await send(payer, seven, 1000);
  await send(seven, account, 600, 7); // a sweep, with the customer's number
  await send(seven, eight, 300); // a move between two of the exchange's addresses
  await send(payer, eight, 5);
  await until('both deposits are credited', 30, () => balances()[8] >= 5);
  say('after deposits of 1000 and 5, and two moves of its own:', JSON.stringify(balances()));
  need(balances()[7] === 1000 && balances()[8] === 5, 'the first credits are wrong');
  first.kill('SIGTERM');
  await first.ended;

  if (!control) {
    watch([eight, 8]);
    await Promise.race([run().ended, sleep(10000)]);
    const advice = logOf('exchange').trim().split('\n').at(-1);
    say('without the address, it says:', advice);
    if (!/delete .*\.addresses/.test(advice)) return;
  }
  fs.rmSync(book + '.addresses');
  run();
  await send(payer, eight, 1);
  await until('a new deposit is credited', 30, () => balances()[8] % 100 === 6);
  await sleep(3000);
  say('after a deposit of 1 more:', JSON.stringify(balances()));
  if (balances()[7] !== 1000 || balances()[8] !== 6) return `customers deposited 1006, and the exchange has credited ${balances()[7] + balances()[8]}: it took its own old moves for deposits`;
});
