// Stories of one book, and of the nodes and the anchor that it asks.

import { digest } from "../../src/digest.js";
import * as kestrel from "../../src/index.js";
import { payer, unopened } from "./ledger.js";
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
    await s.wallet.pay(order(2), "committed");
  },

  async "no balance comes from a fork that the anchor has ended"(s) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(order(1), "committed");
    for (const node of s.cluster.nodes) node.stranded = s.cluster.ledger.copy();
    s.cluster.reset(0);
    await fails(s.client().account(payer, briefly(5000)), /of fork 1/);
  },

  async "a key pays once, and only on its first terms and date"(s) {
    const { id } = await s.wallet.pay(order(1), "final");
    same((await s.wallet.pay(order(1), "committed")).id, id);
    await fails(s.wallet.pay(order(1, { reference: 7n }), "final"), /^KeyReused.*"k1"/);
    await fails(s.wallet.pay(s.dated(1), "final"), /^KeyReused.*with no date/);
    for (let i = 0; i < 2; i++) await s.wallet.pay({ to, amount: 2n }, "final");
    await s.paid("1,2,2");
  },

  async "a caller's key may start as the wallet's do, but not be one that an earlier release made"(s) {
    await s.wallet.pay(order(1, { key: "auto-loan" }), "final");
    await fails(s.wallet.pay(order(1, { key: `auto-${"a".repeat(16)}` }), "final"), /^RangeError.*only a wallet makes/);
    await fails(s.wallet.pay(order(1, { key: "a\nb" }), "final"), /^RangeError.*control characters/);
  },

  async "a payee with no checksum needs an account"(s) {
    const [refused, rows] = [/^RangeError.*no checksum/, [{ to: unopened, amount: 1n }]];
    await fails(s.wallet.pay(order(1, { to: unopened }), "final"), refused);
    await fails(s.wallet.sign(order(1, { to: `0x${unopened.toUpperCase()}` })), refused);
    await fails(s.wallet.withdraw(order(1, { to: unopened })), refused);
    await fails(s.wallet.payMany({ name: "a", placed: s.placed, rows }), refused);
    for (const to of [kestrel.formatAddress(unopened), unopened]) await s.wallet.pay(order(1, { to }), "final");
    await s.paid("1");
  },

  async "a date that is still to come is refused, and does not spend the key"(s) {
    await fails(s.wallet.pay(order(1, { placed: new Date(s.time.now + minute) }), "final"), /^RangeError.*still to come/);
    await s.wallet.pay(s.dated(1), "final");
  },

  async "an order whose cancel has not ended is not called cancelled"(s) {
    await s.lose(order(1));
    s.cluster.stalled = true;
    await fails(s.wallet.cancel("k1", briefly()), /^Unsettled/);
    await fails(s.wallet.pay(order(1), "final", briefly()), /^Unsettled/);
    await fails(s.wallet.sign(order(1)), /^Unsettled.*cancel has not ended/);
  },

  async "an order that was never sent leaves only when it is asked for, and holds up no other"(s) {
    for (const node of s.cluster.nodes) node.down = true;
    await fails(s.wallet.pay(s.dated(1, { to: kestrel.formatAddress(to) }), "final", briefly()), /^GaveUp/);
    for (const node of s.cluster.nodes) node.down = false;
    await s.wallet.sign(order(2));
    await s.wallet.pay(order(3), "final", briefly(4000));
    await s.wallet.resume("final");
    await s.states("recorded,signed,paid");
    await s.paid("3");
  },

  async "a refused order is not paid by another call once the wallet is funded"(s) {
    s.cluster.ledger.head.balance = 0n;
    await fails(s.wallet.pay(s.dated(1), "final"), /^Refusal: unknown_sender/);
    s.cluster.ledger.deposit = 100n;
    await s.wallet.pay(order(2), "final");
    await s.wallet.resume("final");
    await s.paid("2");
  },

  async "a cancel beats a payment that no node has, and sends no other order"(s) {
    await s.lose(order(1));
    await s.lose(order(2));
    s.cluster.posted.length = 0;
    same((await s.wallet.cancel("k2")).state, "cancelled");
    await fails(s.wallet.pay(order(2), "final"), /^Cancelled/);
    await s.paid("0");
  },

  async "a cancel stops the call that is paying"(s) {
    s.cluster.stalled = true;
    const paying = fails(s.wallet.pay(order(1), "final"), /^Cancelled/);
    await s.time.pass(2000);
    const cancelling = s.open(s.texts).cancel("k1");
    await s.time.pass(500);
    for (const node of s.cluster.nodes) node.restart();
    await s.time.pass(20_000);
    s.cluster.stalled = false;
    await Promise.all([paying, cancelling]);
    await s.paid("0");
  },

  async "a cancel that comes too late says so"(s) {
    await s.enter(await s.lose(order(1)));
    same((await s.wallet.cancel("k1")).state, "paid");
    await s.paid("1");
  },

  async "a cancel is not over while a reset can undo it"(s) {
    const payment = await s.lose(order(1));
    s.cluster.anchorHeld = true;
    await fails(s.wallet.cancel("k1", briefly(5000)), /^Unsettled/);
    s.cluster.reset(0);
    s.cluster.anchorHeld = false;
    await s.enter(payment);
    same((await s.wallet.cancel("k1")).state, "paid");
  },

  async "an order that expired is paid only if it is asked for again"(s) {
    const payment = await s.lose(s.dated(1));
    await s.later(21 * minute);
    same(
      (await s.wallet.resume("final")).map(({ state }) => state),
      "lapsed",
    );
    same((await s.wallet.settle(payment, "final")).reason, "expired");
    await s.paid("");
    same((await s.wallet.sign(s.dated(1))).expires > payment.expires, "true");
    await s.wallet.pay(s.dated(1), "final");
    await s.paid("1");
  },

  async "so is one whose account a reset has undone"(s) {
    await s.lose(s.dated(1));
    s.cluster.ledger.head.balance = 0n;
    await s.later(21 * minute);
    await s.wallet.resume("final");
    await s.states("lapsed");
    await fails(s.wallet.cancel("k1"), /^Refusal: unknown_sender/);
    await s.states("lapsed");
  },

  async "an order that the floor has passed is signed again, by a resume too"(s) {
    s.cluster.ledger.tableSize = 1;
    await s.lose(s.dated(1));
    await s.later(0);
    same(
      (await s.wallet.resume("final")).map(({ state }) => state),
      "paid",
    );
    await s.paid("1");
  },

  async "a store that fails after it has saved a payment leaves it unsettled"(s) {
    const failing = s.open(s.texts, async () => {
      if ([...s.texts.values()].some((text) => text.includes('"sent"'))) throw new Error("the disk is full");
    });
    await fails(failing.pay(order(1), "final"), /^Unsettled.*the disk is full/);
    await fails(s.open(new Map(), () => Promise.reject(new Error("no room"))).pay(order(2), "final"), /store: no room/);
  },

  async "a signer that declines is asked once"(s) {
    let asked = 0;
    const sign = () => Promise.reject(new Error(`declined ${++asked}`));
    await fails(new kestrel.Wallet(s.client(), { address: payer, sign }).pay(order(1), "final"), /signer: declined 1$/);
  },

  async "a wrong clock is set right by the nodes"(s) {
    for (const skewMs of [-25 * minute, 120 * minute]) {
      s.time.skewMs = skewMs;
      await s.open().pay({ to, amount: 1n }, "final", briefly(5000));
    }
    await s.paid("1,1");
  },

  async "a device that has slept takes no past date for the future"(s) {
    await s.wallet.pay(order(1), "final");
    s.time.sleep(40_000);
    await s.wallet.pay(order(2, { placed: new Date(s.time.now - 2000) }), "final");
  },

  async "a node's copy of a payment is not kept with a spoilt signature"(s) {
    const { payment } = await s.open().pay(order(1), "final");
    s.cluster.nodes[0].lying = true;
    s.cluster.lie = (_, [status, said]) => [status, JSON.parse(kestrel.toJSON(said).replace(payment.signature, "1".repeat(128)))];
    same((await s.wallet.pay(order(1), "final")).payment.signature, payment.signature);
    same((await s.wallet.settle(await s.wallet.sign(order(1)), "final")).status, "final");
  },

  async "sign gives no unsigned payment for an order that was dropped"(s) {
    await s.open().pay(order(500_000), "final");
    await s.time.pass(2000);
    s.cluster.prune();
    await fails(s.wallet.sign(order(500_000)), /the order was dropped/);
  },

  async "a fast proxy's clock makes no cancel send its payment"(s) {
    await s.lose(order(1));
    s.cluster.dateAheadMs = 45 * minute;
    same((await s.wallet.cancel("k1")).state, "cancelled");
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

  async "one node is enough for a new book, and a dated order needs no anchor to enter"(s) {
    for (const node of s.cluster.nodes.slice(0, 2)) node.down = true;
    await s.wallet.pay(order(1), "final", briefly(5000));
    s.cluster.anchorDown = true;
    await fails(s.wallet.pay(s.dated(2), "committed", briefly(3000)), /^Unsettled/);
    same(s.cluster.ledger.uses.length, "2");
  },

  async "an order costs the same calls however many came before, and old ones leave the list but still pay once"(s) {
    const costs = [];
    for (let n = 1; n <= 120; n++) {
      const before = s.cluster.requests;
      await s.wallet.pay(order(n), "committed");
      costs.push(s.cluster.requests - before);
    }
    same(Math.max(...costs.slice(20)) <= Math.max(...costs.slice(0, 20)) + 3, "true");
    same((await s.wallet.orders()).length <= 52, "true");
    const before = s.cluster.requests;
    same((await s.wallet.pay(order(1), "final")).status, "final");
    same(s.cluster.requests, String(before));
  },

  async "history gives each row once, whatever one node says"(s) {
    for (let n = 1; n <= 12; n++) await s.wallet.pay(order(n), "final");
    s.cluster.nodes[0].lying = true;
    const lies: ((rows: unknown[]) => object)[] = [
      (rows) => ({ payments: [rows[0], ...rows.slice(0, -1)] }),
      (rows) => ({ payments: rows.toReversed() }),
      () => ({ next: `0-0-${"0".repeat(16)}` }),
      () => ({ payments: [{ payment: { ...s.cluster.posted[0], amount: 99n } }] }),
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
