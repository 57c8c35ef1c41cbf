// An API key goes over http:// only to a private address.

import { ensure } from "./errors.js";

/** What this file uses of Node. */
interface Process {
  env: Record<string, string | undefined>;
  getBuiltinModule(id: "node:dns/promises"): { lookup(host: string, options: { all: true }): Promise<{ address: string }[]> };
  getBuiltinModule(id: "node:net"): { BlockList: new () => Networks };
}

interface Networks {
  addSubnet(address: string, bits: number, family: string): void;
  check(address: string, family: string): boolean;
}

/** Loopback, private, link-local and shared addresses. A URL spells each in only one way. */
const privateV4 = /^(?=[\d.]+$)(127|10|192\.168|169\.254|172\.(1[6-9]|2\d|3[01])|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7]))\./;
const privateV6 = /^(::1$|f[cd][\da-f]{2}:|fe[89ab][\da-f]:)/;

const isPrivate = (address: string) => privateV4.test(address) || privateV6.test(address);
const familyOf = (address: string) => (address.includes(":") ? "ipv6" : "ipv4");

/** Throws unless a key may be sent to a URL. */
export async function checkMayHaveKey(url: string): Promise<void> {
  const { protocol, hostname } = new URL(url);
  ensure(
    protocol === "https:" || (await staysPrivate(hostname.replace(/^\[|\]$/g, ""))),
    "an API key is never sent in clear to a public address; use an https:// URL",
  );
}

async function staysPrivate(host: string): Promise<boolean> {
  if (host === "localhost" || isPrivate(host)) return true;
  const node = (globalThis as { process?: Process }).process;
  if (!node?.getBuiltinModule) return false;
  const named = new (node.getBuiltinModule("node:net").BlockList)();
  for (const network of node.env.KESTREL_PRIVATE_NETWORKS?.match(/[^\s,]+/g) ?? []) {
    const [, address, bits] = /^(.+)\/(\d+)$/.exec(network) ?? [];
    ensure(address, `KESTREL_PRIVATE_NETWORKS has "${network}"; want networks such as 198.51.100.0/24`);
    named.addSubnet(address, Number(bits), familyOf(address));
  }
  const found = await node.getBuiltinModule("node:dns/promises").lookup(host, { all: true });
  return found.every(({ address }) => isPrivate(address) || named.check(address, familyOf(address)));
}
