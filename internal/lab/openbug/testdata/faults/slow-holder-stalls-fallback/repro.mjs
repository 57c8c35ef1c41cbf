import tcp from 'node:net';
import { call, control, edit, get, logOf, main, reaches, say, sign, sleep, start, status, stop, testnet, until, wallet, within } from '../lib/net.mjs';

const mbit = +process.env.MBIT || 4, batches = +process.env.BATCHES || 40;
let passed = 0;
// slow forwards a port at a steady rate each way, and loses nothing.
const slow = (port, node) => tcp.createServer({ noDelay: true }, a => {
  const b = tcp.connect({ port: 7601, host: node.host, noDelay: true });
  for (const [from, to] of [[a, b], [b, a]]) {
    let free = 0;
    from.on('data', bytes => {
      passed += bytes.length;
      free = Math.max(free, Date.now() - 20) + bytes.length / (mbit * 125);
      to.write(bytes);
      if (free > Date.now()) { from.pause(); setTimeout(() => from.resume(), free - Date.now()); }
    });
    from.on('error', () => {}).on('close', () => to.destroy());
  }
}).listen(port, '127.0.0.1');

await main(async () => {
  const net = await testnet(2, 1, '--epoch', '2s', '--block-interval', '500ms', '--wallets', 1001), [holder, joiner] = net.nodes;
  for (const [node, peer, port] of [[holder, joiner, 21001], [joiner, holder, 21002]]) {
    slow(port, peer);
    edit(node, text => `${text.replace(/^extra = \[\]$/m, '')}\n[[peers.extra]]\nkey = '${peer.key}'\naddress = '127.0.0.1:${port}'\n`);
  }
  [net.anchor, holder, joiner].forEach(start);
  await net.ready(net.nodes);
  await net.faults({ hold_proofs: true });
  await stop(joiner);
  const wallets = Array.from({ length: 1000 }, (_, i) => wallet(i)), posts = 3 * batches;
  let last;
  for (let round = 0, began = Date.now(); round < posts; await sleep(began + ++round * 167 - Date.now())) {
    const list = wallets.map((w, i) => sign(net.chain, w, wallets[(i + 1) % 1000], 5));
    await until('a post', 20, async () => (await call(holder.api + '/v1/payments', { body: list.map(p => p.body) })).code === 200);
    last = list[0];
  }
  if (!await reaches(holder, last, 10, 'committed')) throw new Error('not committed');
  const lastReceipt = () => get(joiner, `/v1/payments/${last.id}`);
  await net.register(joiner, 300, '--unready', '--fragile');
  if (control) await net.register(holder, 0, '--fragile');
  await until('a reset', 10, async () => { const r = (await status(net.anchor)).registrations; return r.overdue === r.posted; });
  await net.faults({});
  await stop(holder);
  start(joiner);
  if (!await reaches(joiner, sign(net.chain, wallet(1000), wallet(0), 1, { nonce: 0 }), 30, 'final')) throw new Error('the new fork did not go on');
  start(holder);
  passed = 0;
  say(`${posts * 1000} payments are revoked, and their holder is back. They take about ${(posts * 161 / 1000).toFixed(0)} MB, or ${(posts * 161 / 125 / mbit).toFixed(0)} s at ${mbit} Mbit/s`);
  let back = 0, since = Date.now(), stall = 0;
  await within(+process.env.WAIT || 85, async () => {
    const now = 1000 * (await get(joiner, `/v1/accounts/${wallets[0].address}`)).committed?.nonce;
    if (now > back) [back, since] = [now, Date.now()];
    stall = Math.max(stall, Date.now() - since);
    return back >= posts * 1000 || stall > 28000;
  });
  say(`${(passed / 1e6).toFixed(0)} MB passed; about ${back} are back; the longest stall was ${stall} ms;`, logOf(joiner).split('a round failed').length - 1, 'rounds failed');
  return stall > 28000 ? [true, 'the holder is up and fills its link, and no owed payment came back for 28 s'] : [false, 'owed payments kept coming'];
});
