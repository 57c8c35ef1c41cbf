// Stories of one wallet, and of the nodes and the anchor that it asks.

import { hexToBytes } from "@noble/hashes/utils.js";
import { digest } from "../../src/digest.js";
import * as kestrel from "../../src/index.js";
import { payer, sign, unopened } from "./ledger.js";
import { briefly, byNonce, fails, minute, order, type Stories, same, to } from "./scene.js";

export const cases: Stories = {
  async "a restored anchor is believed again, unless it has lost a final block or its fork"(s) {
    const { cluster } = s;
    const [{ ledger }, client] = [cluster, new kestrel.Client(cluster.config(9))];
    const refused = () => fails(client.fork(briefly()), /second history/);
    cluster.reset(1);
    await s.time.pass(5000);
    cluster.anchorHeld = true;
    await client.fork();
    cluster.history = "restored";
    ledger.anchored--;
    await refused();
    ledger.anchored++;
    ledger.fork--;
    await refused();
    ledger.fork++;
    const { header } = ledger.final;
    const { tip } = header;
    header.tip = { ...tip, id: digest("another batch") };
    await refused();
    [header.tip, cluster.anchorHeld] = [tip, false];
    await s.time.pass(5000);
    same(await client.fork(briefly()), "1");
  },

  async "a reset that a restore has lost is forgotten"(s) {
    await s.wallet.pay(order(1), "final");
    s.cluster.stalled = true;
    s.cluster.ledger.fork++;
    await fails(s.wallet.pay(order(2), "final", briefly()), /^Unsettled/);
    s.cluster.ledger.fork--;
    Object.assign(s.cluster, { history: "restored", stalled: false, anchorHeld: true });
    await s.wallet.pay(s.dated(3), "committed");
  },

  async "no balance comes from a fork that the anchor has ended"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    for (const node of s.cluster.nodes) node.stranded = s.cluster.ledger.copy();
    s.cluster.reset(0);
    await fails(s.client().account(payer, briefly(5000)), /of fork 1/);
  },

  async "a payee with no checksum needs an account"(s) {
    const [refused, rows] = [/^RangeError.*no checksum/, [{ to: unopened, amount: 1n }]];
    await fails(s.wallet.pay(order(1, { to: unopened }), "final"), refused);
    await fails(s.wallet.draft(order(1, { to: `0x${unopened.toUpperCase()}` })), refused);
    await fails(s.wallet.withdraw(order(1, { to: unopened })), refused);
    await fails(s.wallet.payPayroll({ name: "a", rows }), refused);
    await fails(s.wallet.pay({ key: s.wallet.newId(), transfers: [{ to, amount: 1n }, ...rows] }), refused);
    for (const to of [kestrel.formatAddress(unopened), unopened]) await s.wallet.pay(order(1, { to }), "final");
    await s.paid("1");
  },

  async "a date that is still to come is refused, and does not spend the key"(s) {
    await fails(s.wallet.pay(order(1, { placed: new Date(s.time.now + minute) }), "final"), /^RangeError.*still to come/);
    await s.wallet.pay(s.dated(1), "final");
  },

  async "an order whose cancel has not ended is not called cancelled"(s) {
    const lost = await s.lose(order(1));
    s.cluster.stalled = true;
    await fails(s.wallet.cancel(order(1), briefly()), /^Unsettled/);
    same((await s.wallet.outcome(order(1))).state, "unpaid");
    for (const node of s.cluster.nodes) node.restart();
    s.cluster.stalled = false;
    await s.enter(lost);
    same((await s.wallet.outcome(order(1))).state, "paid");
  },

  async "an order that was never sent leaves only when it is asked for, and holds up no other"(s) {
    for (const node of s.cluster.nodes) node.down = true;
    await fails(s.wallet.pay(s.dated(1, { to: kestrel.formatAddress(to) }), "final", briefly()), /^GaveUp/);
    for (const node of s.cluster.nodes) node.down = false;
    await s.wallet.draft(order(2));
    await s.wallet.pay(order(3), "final", briefly(4000));
    await s.paid("3");
  },

  async "a wallet with no account signs nothing"(s) {
    s.cluster.ledger.head.balance = 0n;
    await fails(s.wallet.pay(s.dated(1), "final"), /^Refusal: unknown_sender/);
    await fails(s.wallet.cancel(order(1)), /^Refusal: unknown_sender/);
    s.cluster.ledger.deposit = 100n;
    await s.wallet.pay(order(2), "final");
    await s.paid("2");
  },

  async "an order that lacks money stays open, and its error has its key"(s) {
    const error = await s.wallet.pay({ key: s.wallet.newId(), to, amount: 500_000n }).catch((error) => error);
    same([error.name, error instanceof kestrel.Unsettled], "NoFunds,true");
    s.cluster.ledger.deposit = 2_000_000n;
    await s.enter(...s.cluster.posted);
    await s.open().pay({ key: error.key, to, amount: 500_000n });
    await s.paid("500000");
  },

  async "transfers pay together or not at all, in any order"(s) {
    const split = (...amounts: bigint[]) => ({ key: "split", transfers: amounts.map((amount) => ({ to, amount })) });
    await fails(s.wallet.pay(split(1n, 2n, 500_000n)), /^NoFunds/);
    await s.wallet.pay(split(2n, 1n));
    same((await s.open().pay(split(1n, 2n))).earlier, "true");
    await s.paid("1,2");
  },

  async "a fee over the caller's limit is not paid"(s) {
    await fails(s.wallet.pay(order(1), "final", { maxFee: 0n }), /^Unsettled.*refused/);
    await s.paid("");
  },

  async "an order is built, signed and sent apart"(s) {
    const { draft } = await s.wallet.draft(order(1));
    const [transaction] = draft?.signedWith(hexToBytes(sign(payer, draft.hash))) ?? [];
    same((await s.client().submit(transaction as kestrel.Transaction, "final")).status, "final");
    const { state, draft: again } = await s.wallet.draft(order(1));
    same([state, again], "paid,");
    await s.paid("1");
  },

  async "a signer that declines is asked once, and nothing leaves if the caller can't note that"(s) {
    let asked = 0;
    const declining = { address: payer, sign: () => Promise.reject(new Error(`declined ${++asked}`)) };
    await fails(new kestrel.Wallet(s.client(), declining).pay(order(1), "final"), /^Error: declined 1$/);
    await fails(s.wallet.pay(order(1), "final", { onSending: () => Promise.reject(new Error("no room")) }), /^Error: no room/);
    await s.paid("");
  },

  async "a signer is asked once for all nodes, and what it signs after the call is not sent"(s) {
    let asked = 0;
    const slow = (ms: number) => async (hash: Uint8Array<ArrayBuffer>) => {
      asked++;
      await s.time.pass(ms);
      return kestrel.signerOf(payer).sign(hash);
    };
    await fails(
      new kestrel.Wallet(s.client(), { address: payer, sign: slow(5000) }).pay(order(2), "final", briefly()),
      /^GaveUp/,
    );
    s.cluster.stalled = true;
    s.time.after(20_000, () => Object.assign(s.cluster, { stalled: false }));
    await new kestrel.Wallet(s.client(), { address: payer, sign: slow(0) }).pay(order(1));
    same(asked, "2");
    await s.paid("1");
  },

  async "a proven payment takes two calls, however many came before"(s) {
    await s.wallet.pay({ key: s.wallet.newId(), to, amount: 1n });
    for (let n = 1; n <= 30; n++) {
      const before = s.cluster.requests;
      const debt = [order(n), s.dated(n), { key: s.wallet.newId(), amount: 1n }][n % 3] as kestrel.Order;
      await s.wallet.pay({ ...debt, to: kestrel.formatAddress(to) }, "final");
      // Once a minute it asks after the anchor's key.
      if (s.cluster.requests - before !== 2)
        same([s.cluster.requests - before, s.time.now - s.placed.getTime() > minute], "6,true");
    }
  },

  async "a silent node costs 300 ms, and a made ID still pays once"(s) {
    await s.wallet.pay(order(1));
    await s.wallet.outcome(order(1));
    s.cluster.nodes[0].delayMs = Infinity;
    const began = s.time.now;
    await s.wallet.outcome(order(1));
    same(s.time.now - began < 500, "true");
    for (const node of s.cluster.nodes) node.delayMs = 400;
    await s.open().pay({ key: s.wallet.newId(), to, amount: 2n });
    await s.paid("1,2");
  },

  async "every call leaves a lost node once another has answered"(s) {
    await s.wallet.pay(order(1));
    await s.wallet.outcome(order(1));
    s.cluster.nodes[0].delayMs = Infinity;
    const began = s.time.now;
    await Promise.all(Array.from({ length: 100 }, () => s.wallet.outcome(order(1))));
    same(s.time.now - began < 600, "true");
  },

  async "nodes that are all silent get few early calls"(s) {
    await s.wallet.pay(order(1));
    for (const node of s.cluster.nodes) node.delayMs = 2000;
    const before = s.cluster.requests;
    await Promise.all(Array.from({ length: 100 }, () => s.wallet.outcome(order(1))));
    same(s.cluster.requests - before, "110");
  },

  async "a wrong clock is set right by the nodes"(s) {
    for (const skewMs of [-25 * minute, 120 * minute]) {
      s.time.skewMs = skewMs;
      const wallet = s.open();
      await wallet.outcome(order(1));
      await wallet.pay({ key: wallet.newId(), to, amount: 1n }, "final", briefly(5000));
    }
    await s.paid("1,1");
  },

  async "a device that has slept takes no past date for the future"(s) {
    await s.wallet.pay(order(1), "final");
    s.time.sleep(40_000);
    await s.wallet.pay(order(2, { placed: new Date(s.time.now - 2000) }), "final");
  },

  async "a fast proxy's clock makes no cancel send its payment"(s) {
    await s.lose(order(1));
    s.cluster.dateAheadMs = 45 * minute;
    same((await s.wallet.cancel(order(1))).state, "cancelled");
    await s.paid("0");
  },

  async "nodes that are gone have no say in the time"(s) {
    const config = s.cluster.config(9);
    const client = new kestrel.Client({ ...config, nodes: [...config.nodes, "n0.spare", "n1.spare"] });
    s.cluster.dateAheadMs = 3_600_000;
    await client.account(payer);
    s.cluster.dateAheadMs = 0;
    s.cluster.nodes[0].down = true;
    await s.time.pass(120_000);
    await client.account(payer);
    same(client.chain.nodes.now() - BigInt(Math.floor(s.time.now / 1000)) < 5n, "true");
  },

  async "a node that drips its answers costs one stay"(s) {
    for (const [n, seconds] of [25, Infinity].entries()) {
      const wallet = s.open();
      s.cluster.nodes[0].dripSeconds = 0;
      await wallet.pay(s.dated(1), "final");
      s.cluster.nodes[0].dripSeconds = seconds;
      await wallet.pay(s.dated(2 + n), "final", briefly(40_000));
    }
  },

  async "and a link that is slow to every node only costs time"(s) {
    await s.wallet.pay(s.dated(1), "final");
    for (const node of s.cluster.nodes) node.dripSeconds = 5;
    await s.wallet.pay(s.dated(2), "final");
  },

  async "a lookup by nonce outlasts a fault"(s) {
    await s.enter(byNonce(0, order(1)));
    for (const node of s.cluster.nodes) node.down = true;
    s.time.after(1000, () => s.cluster.nodes.map((node) => Object.assign(node, { down: false })));
    same((await s.client().byNonce(payer, 0n)).status, "final");
  },

  async "a check names a member of the anchor that is down"(s) {
    const { usable, problems } = await new kestrel.Client({ ...s.cluster.config(9), anchor: ["anchor", "dead"] }).check();
    same([usable, problems], "true,the anchor: http://dead: Failed to fetch");
  },

  async "a busy node gets its rest"(s) {
    for (const node of s.cluster.nodes) node.busy = true;
    s.time.after(8000, () => s.cluster.nodes.map((node) => Object.assign(node, { busy: false })));
    await s.wallet.pay(order(1), "final");
    same(s.cluster.hasty, "0");
  },

  async "a payment that a node gives up is posted again at once"(s) {
    s.cluster.stalled = true;
    const paying = s.wallet.pay(s.dated(1), "committed", briefly(2900));
    await s.time.pass(1200);
    s.cluster.nodes[0].pool.clear();
    s.cluster.stalled = false;
    await paying;
  },

  async "one node is enough, and a dated order needs no anchor to enter"(s) {
    for (const node of s.cluster.nodes.slice(0, 2)) node.down = true;
    await s.wallet.pay(order(1), "final", briefly(5000));
    s.cluster.anchorDown = true;
    await fails(s.wallet.pay(s.dated(2), "committed", briefly(3000)), /^Unsettled/);
    same(s.cluster.ledger.uses.length, "2");
  },

  async "history gives each row once, whatever one node says"(s) {
    for (let n = 1; n <= 12; n++) await s.enter(s.plainly(s.dated(n)));
    s.cluster.nodes[0].lying = true;
    const lies: ((rows: unknown[]) => object)[] = [
      (rows) => ({ payments: [rows[0], ...rows.slice(0, -1)] }),
      (rows) => ({ payments: rows.toReversed() }),
      () => ({ next: `0-0-${"0".repeat(16)}` }),
      () => ({ payments: [{ payment: s.plainly(s.dated(99)) }] }),
    ];
    for (const lie of lies) {
      s.cluster.lie = (_, [status, said]) => {
        const { payments } = said as { payments?: unknown[] };
        return [status, payments ? { ...(said as object), ...lie(payments) } : said];
      };
      const amounts = [];
      for (let page: Partial<kestrel.HistoryPage> = { more: true }; page.more; ) {
        page = await s.client().history(payer, { cursor: page.next });
        amounts.push(...(page.rows ?? []).map(({ payment }) => payment.amount));
      }
      same(amounts, "1,2,3,4,5,6,7,8,9,10,11,12");
    }
  },
};
