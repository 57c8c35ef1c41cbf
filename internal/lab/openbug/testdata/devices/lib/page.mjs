// Runs one expression on a TypeScript wallet whose key and store are in the present folder, and prints how it ended.
import fs from 'node:fs';
import { pathToFileURL } from 'node:url';

const ts = await import(pathToFileURL(`${process.argv[2]}/dist/index.js`)), { env } = process;
const texts = fs.existsSync('store.json') ? JSON.parse(fs.readFileSync('store.json')) : {};
const store = { async update(name, change) { texts[name] = change(texts[name]); fs.writeFileSync('store.json', JSON.stringify(texts)); } };
const client = new ts.Client({ genesis: ts.parseGenesis(fs.readFileSync(env.KESTREL_GENESIS, 'utf8')), anchor: env.KESTREL_ANCHOR, nodes: env.KESTREL_NODE.split(',') });
const wallet = new ts.Wallet(client, ts.signerOf(/^seed = .(\w+)/m.exec(fs.readFileSync('wallet.toml', 'utf8'))[1]), store);
const within = seconds => ({ signal: AbortSignal.timeout(1000 * seconds) });
const told = value => Array.isArray(value) ? value.map(told).join() : String(value?.state ?? value?.status ?? value);
setInterval(() => {}, 1000);
console.log(JSON.stringify(await eval(process.argv[3]).then(told, error => `${error.constructor.name}: ${error.message.slice(0, 200)}`)));
process.exit(0);
