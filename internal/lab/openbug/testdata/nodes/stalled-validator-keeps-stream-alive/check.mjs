// All of a validator's syncs stall, as on a hung volume. Its open stream and waits must end, or be marked. Control: no sync is slow.
import http from 'node:http';
import { control, main, need, pay, say, sign, sleep, stallSyncs, testnet, trickle, until, wallet } from '../../lib/api.mjs';

main(async () => {
  const net = testnet({ validators: 4, interval: '1s', epoch: '10m' }), [validator] = net.nodes, node = net.nodes[3], shop = wallet(151);
  await net.start();
  trickle(net, validator);
  const deposit = sign(net.chain, wallet(150), shop, 250), list = await node.watch(shop.address), heard = [];
  let ended;
  http.get(`${node.api}/v1/events?account=${shop.address}`, reply => reply.on('data', bytes => heard.push([Date.now(), `${bytes}`])).on('close', () => ended = true));
  await until('the stream opens', 5, () => heard.length);
  const waits = [`/v1/payments/${deposit.id}?wait=final&timeout=30s`, `/v1/watchlists/${list.id}/payments?cursor=${list.cursor}&timeout=30s`].map(route => node.call(route, { patience: 40 }));
  await sleep(200);
  const stall = await stallSyncs(node, control ? ['data/no-such-file'] : []);
  await sleep(5000);
  const { receipt } = await pay(validator, deposit), finalAt = Date.now();
  say(`a deposit is final in block ${receipt.height}; a new call to the node gets`, (await node.call('/readyz')).code);
  const answers = await Promise.all(waits);
  for (const a of answers) say('a wait gets', a.code, JSON.stringify(a.covers), a.text.slice(0, 90));
  await sleep(finalAt + 30000 - Date.now());
  const late = heard.filter(([at]) => at > finalAt + 10000).map(([, text]) => text).join(''), told = heard.map(([, text]) => text).join('');
  say(`30 s after the deposit the stream is ${ended ? 'closed' : 'open'}, and its last 20 s hold`, JSON.stringify(late.slice(0, 80)), '; /readyz', (await node.call('/readyz')).code);
  const silent = !ended && /: alive/.test(late) && !told.includes(deposit.id) && !/: (cut_off|not_ready)/.test(told);
  const stale = answers.filter(a => a.code && a.code !== 503 && !a.covers.cut_off && a.covers.height < receipt.height);
  await stall.release();
  await node.ready();
  need((await node.get(`/v1/payments/${deposit.id}?wait=final`)).status === 'final', 'the node did not go on once the sync had ended');
  if (silent || stale.length) return `on a stalled disk ${stale.length} waits got stale answers with cut_off=false${silent ? ', and the stream sent only heartbeats for 30 s after a final deposit' : ''}`;
});
