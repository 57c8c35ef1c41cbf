// Long answers and slow links, against a mock node. readers_test.go runs each case, which throws if it fails.

import { Ancestry } from "../src/ancestry.js";
import type { Chain } from "../src/chain.js";
import { digest } from "../src/digest.js";
import { ensure } from "../src/errors.js";
import { events } from "../src/events.js";
import { Nodes, retry } from "../src/failover.js";
import { feed } from "../src/feed.js";
import { batchID, zero } from "../src/hashes.js";
import { sleep } from "../src/http.js";
import { Node } from "../src/node.js";
import { Patience } from "../src/patience.js";
import { beside, type Entered, type Row, verifyRows } from "../src/proof.js";
import { Anything, type Batch, type Payment, type Proof, toJSON } from "../src/shapes.js";

const hash = (n: number) => n.toString(16).padStart(64, "0");
const patienceMs = 1000;
const headers = { "Kestrel-Covers": `chain=${hash(1)} fork=0 first=1 final=1 height=1 cut_off=false` };

/** Each piece of an answer comes a pause after the last. A stream then stays open. */
function mockNode(answer: (url: URL) => string[], pauseMs: number, staysOpen = false): Node {
  const fetch = async (url: string, { signal }: { signal: AbortSignal }) => {
    const pieces = answer(new URL(url));
    const body = new ReadableStream({
      start: (stream) => signal.addEventListener("abort", () => stream.error(signal.reason)),
      async pull(stream) {
        await sleep(pauseMs, signal);
        const piece = pieces.shift();
        if (signal.aborted) return;
        if (piece !== undefined) stream.enqueue(new TextEncoder().encode(piece));
        else if (!staysOpen) stream.close();
      },
    });
    return new Response(body, { headers });
  };
  Object.assign(globalThis, { fetch });
  return new Node({ url: "http://node.invalid", headers: {} }, hash(1), new Patience(patienceMs, 1));
}

const fails = (work: Promise<unknown>) =>
  work.then(
    () => false,
    () => true,
  );

export const cases: Record<string, (signal: AbortSignal) => Promise<void>> = {
  async "an answer that keeps coming is waited for"(signal) {
    await mockNode(() => [..."[1, 2, 3, 4, 5, 6, 7]"], patienceMs / 10).ask("/", Anything, signal);
    ensure(await fails(mockNode(() => ["["], 0, true).ask("/", Anything, signal)), "a silent node was believed");
  },

  async "a long answer gets more time on a slow link"(signal) {
    const node = mockNode(() => [...`[${" ".repeat(300)}]`], 5);
    Object.defineProperty(node, "patienceMs", { value: 100 });
    await retry(signal, () => node.ask("/", Anything, signal, { mostBytes: 1 << 20 }));
  },

  async "a caller's signal keeps nothing of the calls that have ended"() {
    const [node, { signal }, any] = [mockNode(() => ["[]"], 0), new AbortController(), AbortSignal.any];
    let listeners = 0;
    Object.assign(signal, { addEventListener: () => listeners++, removeEventListener: () => (listeners = 0) });
    AbortSignal.any = () => AbortSignal.abort(new Error("Node 20 would keep that signal"));
    await Promise.all([1, 2].map(() => node.ask("/", Anything, signal))).finally(() => Object.assign(AbortSignal, { any }));
    ensure(!listeners, "it has a listener left");
  },

  async "a feed gives a slow link more time"(signal) {
    const [stays, enough] = [[] as number[], new AbortController()];
    const downloadAll = async (_path: string, _most: number, stayMs: number) => {
      if (stays.push(stayMs) === 3) enough.abort();
      await sleep(stayMs + 5, signal);
      throw new Error("it is still arriving");
    };
    const chain = { nodes: new Nodes([{ url: "slow", patienceMs: 2, downloadAll } as unknown as Node], 1) } as Chain;
    await feed(chain, "", enough.signal).next();
    ensure(`${stays}` === "20,40,80", `its stays were ${stays}`);
  },

  async "rows that share a proof can't be doctored"() {
    const leaf = (result: number) => digest("kestrel/receipt", [hash(result)], [BigInt(result)]);
    const join = (left: string, right: string) => digest("\x01", [left, right]);
    const [receipts_root, count] = [join(join(leaf(0), leaf(1)), join(leaf(2), zero)), 3n];
    const batches = [{ parent: zero, seq: 1n, time: 1n, count, body_hash: zero, receipts_root, ledger_root: zero }];
    const row = (id: number, index = id) => ({ id: hash(id), index: BigInt(index) }) as Row;
    const show = async (rows: Row[], results = "02", siblings = [leaf(1), zero], signed: object = { anchored: {} }) =>
      verifyRows({ batches, rows: { results, siblings }, ...signed } as Proof, rows);
    const honest = [row(0), row(2)];
    const shown = [...(await show(honest))]
      .map((result) => beside({ place: {} } as Entered, { ...row(0), payment: {} as Payment }, result))
      .map(({ status, opened = false }) => `${status} ${opened}`)
      .join();
    ensure(shown === "dropped false,final true", shown);
    const lies = {
      forged: () => show([row(0), row(7, 2)]),
      reordered: () => show([row(2), row(0)], "20", [zero, leaf(1)]),
      "repeated place": () => show([row(0), row(7, 2), row(2)], "012"),
      "beyond the tree": () => show([...honest, row(7, 4)], "021", [leaf(1), zero, zero, zero]),
      missing: () => show(honest, "0"),
      "paid after all": () => show(honest, "12"),
      "no opening fee": () => show(honest, "01"),
      "a missing sibling": () => show(honest, "02", [leaf(1)]),
      "only committed": () => show(honest, "02", undefined, { certificate: {} }),
    };
    for (const [name, lie] of Object.entries(lies)) ensure(await fails(lie()), `${name} was believed`);
  },

  async "a balancer is asked until its archive answers, and a single node only at first"(signal) {
    const callsFor = async (names: string[]) => {
      const [node, gone] = [mockNode(() => [], 0), JSON.stringify({ error: { code: "gone", message: "pruned" } })];
      let [calls, found] = [0, 0];
      const fetch = async () => {
        const name = names[calls++ % names.length] ?? "";
        const [status, covers] = name === "archive" ? [200, "first=1"] : [410, "first=9"];
        const said = { "Kestrel-Covers": headers["Kestrel-Covers"].replace("first=1", covers), "Kestrel-Node": name };
        return new Response(status === 200 ? "[]" : gone, { status, headers: said });
      };
      Object.assign(globalThis, { fetch });
      Object.defineProperty(node, "patienceMs", { value: 60_000 });
      for (let i = 0; i < 20; i++) found += Number(!(await fails(node.ask("/", Anything, signal))));
      return `${found} in ${calls}`;
    };
    const got = `${await callsFor(["a", "b", "archive"])}, ${await callsFor(["a"])}`;
    ensure(got === "20 in 60, 0 in 44", got);
  },

  async "a gateway's 429 is obeyed"(signal) {
    const node = mockNode(() => [], 0);
    let calls = 0;
    Object.assign(globalThis, {
      fetch: async () => new Response(`${++calls}`, { status: 429, headers: { "Retry-After": "5" } }),
    });
    for (let i = 0; i < 10; i++) ensure(await fails(node.ask("/", Anything, signal)), "a 429 was believed");
    ensure(calls === 1, `${calls} calls were made`);
  },

  async "a carry is walked once, from where a failure left it"(signal) {
    const batches: Batch[] = [];
    for (let seq = 1n, parent = hash(0); seq <= 1000n; seq++) {
      const batch = { parent, seq, time: seq, count: 0n, body_hash: hash(2), receipts_root: hash(3), ledger_root: hash(4) };
      batches.unshift(batch);
      parent = batchID(batch);
    }
    const refs = batches.map((batch) => ({ id: batchID(batch), seq: batch.seq }));
    let [calls, served] = [0, 0];
    const node = mockNode((url) => {
      const from = refs.findIndex(({ id }) => url.pathname.includes(id));
      const headers = batches.slice(from, from + Number(url.searchParams.get("limit")));
      if (++calls === 2) return [toJSON({ headers: headers.map((header) => ({ ...header, count: 1n })) })];
      served += headers.length;
      return [toJSON({ headers })];
    }, 0);
    const [ancestry, [tip, oldest]] = [new Ancestry(), [refs.at(0), refs.at(-1)]];
    ensure(tip && oldest && (await fails(ancestry.check(node, oldest, tip, signal))), "forged headers were believed");
    await Promise.all(refs.slice(-50).map((batch) => ancestry.check(node, batch, tip, signal)));
    ensure(served === refs.length - 1, `${served} headers were fetched`);
    ensure(await fails(ancestry.check(node, { ...oldest, id: hash(9) }, tip, signal)), "another fork's batch was believed");
  },

  async "events go on past many receipts under one ID"(signal) {
    const message = (id: string, name: string, data: unknown) => `id: ${id}\nevent: ${name}\ndata: ${toJSON(data)}\n\n`;
    const dropped = Array.from({ length: 20 }, (_, i) =>
      message("1", "payment", { id: hash(i), status: "dropped", reason: "expired" }),
    );
    const block = message("2", "block", { fork: 0n, height: 2n, batches: Array(20_000).fill(hash(5)) });
    const inPieces = [block.slice(0, -10), block.slice(-10)];
    const node = mockNode((url) => (url.searchParams.get("last_event_id") === "2" ? [] : [...dropped, ...inPieces]), 80, true);
    const chain = { genesis: { blockIntervalMs: 250 }, nodes: { all: [node] }, patienceMs } as Chain;
    for await (const event of events(chain, hash(7), signal)) if (event.type === "block") return;
    throw new Error("the block never came");
  },

  async "a visit does not end after the first of a stop's receipts"(signal) {
    const dropped = [0, 1].map(
      (i) => `id: 1\nevent: payment\ndata: ${toJSON({ id: hash(i), status: "dropped", reason: "stopped" })}\n\n`,
    );
    const block = `id: 2\nevent: block\ndata: ${toJSON({ fork: 0n, height: 2n })}\n\n`;
    const node = mockNode((url) => (url.searchParams.has("last_event_id") ? [block] : [...dropped, block]), 100, true);
    const chain = { genesis: { blockIntervalMs: 250 }, nodes: { all: [node] }, patienceMs } as Chain;
    let receipts = 0;
    for await (const { type } of events(chain, hash(7), signal)) {
      if (type === "block") break;
      if (type === "payment") receipts++;
    }
    ensure(receipts === 2, `${receipts} receipts came`);
  },
};

const askOnce = (url: string, path: string) =>
  new Node({ url, headers: {} }, hash(1), new Patience(patienceMs, 1)).ask(path, Anything, new AbortController().signal);

/** Every request begins with a look-up that takes longer than the patience, as in Node with a dead first nameserver. */
function askBySlowName(signal: AbortSignal) {
  const node = mockNode(() => [], 0);
  const fetch = async (_: string, init: { signal: AbortSignal }) => {
    await sleep(1.5 * patienceMs, init.signal);
    init.signal.throwIfAborted();
    return new Response("[]", { headers });
  };
  Object.assign(globalThis, { fetch });
  return retry(signal, () => node.ask("/v1/status", Anything, signal));
}

Object.assign(globalThis, { cases: { ...cases, askBySlowName: () => askBySlowName(AbortSignal.timeout(8000)) }, askOnce });
