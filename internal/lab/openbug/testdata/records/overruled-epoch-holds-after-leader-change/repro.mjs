import { repro, cluster, say, sleep } from '../../lib/cluster.mjs';
import { slowDisks, overrule, loseLeader, steps, log } from '../../lib/overruled.mjs';
repro(async () => {
  const c = cluster({ nodes: 4, members: 3, epoch: '1s', flags: ['--block-interval', '900ms'] }); // so that an epoch ends during any election
  slowDisks(c); await c.up();
  const date = await overrule(c, 'epoch=24h', 'epoch=1s');
  await loseLeader(c, date); await sleep(9000);
  const { epoch } = (await log(c)).findLast(e => e.epoch), hours = (epoch.ends - Date.now()) / 3.6e6;
  if (isNaN(hours)) throw new Error(JSON.stringify(epoch));
  say(`the log: ${await steps(c, date)}. Epoch ${epoch.number} ends in ${hours.toFixed(2)} h`);
  if (hours > 1) return 'an overruled epoch=24h has taken hold, so no registration or removal can fall due for a day';
});
