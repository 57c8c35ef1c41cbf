// Stories of several devices, of resets, and of nodes that have forgotten or lie. Each is played with all three kinds of order.

import { briefly, type Debt, fails, minute, order, type Scene, type Stories, same } from "./scene.js";
import { txOf } from "./transactions.js";

const anyWay: Record<string, (s: Scene, debt: (n: number) => Debt) => Promise<void>> = {
  async "a key pays once, and only on its first terms"(s, debt) {
    same((await s.wallet.outcome(debt(1))).state, "unpaid");
    same((await s.wallet.pay(debt(1))).earlier, "false");
    const { status, earlier } = await s.open().pay(debt(1), "committed");
    same([status, earlier], "final,true");
    await fails(s.open().pay({ ...debt(1), reference: 7n }), /^KeyReused/);
    await fails(s.open().outcome({ ...debt(1), amount: 7n }), /^KeyReused/);
    await s.paid("1");
  },

  async "devices that race each hear that it paid, or that other terms did"(s, debt) {
    const racing = [1n, 1n, 2n, 2n].map(async (amount, i) => {
      await s.time.pass(700 * i);
      return s
        .open()
        .pay({ ...debt(1), amount })
        .then(
          ({ status }) => status,
          ({ name }) => name,
        );
    });
    same(await Promise.all(racing), "final,final,KeyReused,KeyReused");
    await s.paid("1");
  },

  async "a new device does not pay again what only a node that is down holds"(s, debt) {
    s.cluster.replay([await s.lose(debt(1))]);
    s.cluster.nodes[0].down = true;
    await s.later(minute);
    await s.open().pay(debt(1));
    await s.paid("1");
  },

  async "nor what a reset has revoked, though a node on the old fork shows it"(s, debt) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(debt(1), "committed");
    s.cluster.nodes[0].stranded = s.cluster.ledger.copy();
    s.cluster.reset(0);
    s.cluster.anchorHeld = false;
    for (const wallet of [s.open(), s.wallet]) same((await wallet.pay(debt(1))).status, "final");
    await s.paid("1");
  },

  async "nor what a reset is about to carry"(s, debt) {
    s.cluster.anchorHeld = true;
    await s.wallet.pay(debt(1), "committed");
    s.cluster.resetAndCarry();
    s.cluster.anchorHeld = false;
    await s.open().pay(debt(1));
    await s.paid("1");
  },

  async "a node that is left behind does not make a paid order unpaid"(s, debt) {
    s.cluster.nodes[0].stranded = s.cluster.ledger.copy();
    await s.wallet.pay(debt(1));
    same((await s.open().outcome(debt(1))).state, "paid");
    await s.open().pay(debt(1));
    await s.paid("1");
  },

  async "a cancel beats a transaction that no node has, for every device, and sends no other order"(s, debt) {
    const lost = await s.lose(debt(2));
    await s.lose(debt(1));
    s.cluster.posted.splice(0, Infinity, lost);
    same((await s.wallet.cancel(debt(2))).state, "cancelled");
    await fails(s.open().pay(debt(2)), /^Cancelled/);
    await s.wallet.pay(debt(3));
    await s.paid("0,3");
  },

  async "a cancel ends the call that is paying"(s, debt) {
    const cancel = await s.lost((options) => s.open().cancel(debt(1), options));
    for (const node of s.cluster.nodes) node.busy = true;
    const paying = fails(s.wallet.pay(debt(1)), /^Cancelled/);
    await s.enter(...cancel);
    await paying;
    await s.paid("0");
  },

  async "a cancel that comes too late says so"(s, debt) {
    await s.enter(await s.lose(debt(1)));
    same((await s.wallet.cancel(debt(1))).state, "paid");
    await s.paid("1");
  },

  async "a cancel is not over while a reset can undo it"(s, debt) {
    const lost = await s.lose(debt(1));
    s.cluster.anchorHeld = true;
    await fails(s.wallet.cancel(debt(1), briefly(5000)), /^Unsettled/);
    same((await s.wallet.outcome(debt(1))).state, "unpaid");
    s.cluster.reset(0);
    s.cluster.anchorHeld = false;
    await s.enter(lost);
    same((await s.wallet.cancel(debt(1))).state, "paid");
  },

  async "a cancel holds once its entry is pruned"(s, debt) {
    await s.wallet.cancel(debt(1));
    s.cluster.prune();
    await fails(s.open().pay(debt(1)), /^Cancelled/);
  },

  async "an order that expired is paid only if it is asked for again"(s, debt) {
    await s.lose(debt(1));
    await s.later(21 * minute);
    await s.paid("");
    await s.wallet.pay(debt(1));
    await s.paid("1");
  },

  async "a call signs again what expires or falls under the floor meanwhile"(s, debt) {
    s.cluster.ledger.tableSize = 1;
    for (const [n, ms] of [0, 21 * minute].entries()) {
      for (const node of s.cluster.nodes) node.busy = true;
      const paying = s.wallet.pay(debt(n + 1), "final", briefly(30 * minute));
      await s.time.pass(1000);
      await s.later(ms);
      for (const node of s.cluster.nodes) node.busy = false;
      await paying;
    }
    await s.paid("1,2");
  },

  async "the proof of another order with the same terms is not believed"(s, debt) {
    await s.wallet.pay(debt(1));
    const [liar, told] = [s.cluster.nodes[0], {} as Record<string, object>];
    liar.lying = true;
    s.cluster.lie = ({ pathname }, [status, said]) => {
      const { decided } = said as { decided?: object };
      told.decided ??= decided as object;
      return [
        status,
        pathname === "/v1/transactions"
          ? { id: s.wallet.address, status: "final", proof: told.decided }
          : { ...(said as object), ...told },
      ];
    };
    await s.open().pay(debt(1));
    same((await s.open().pay({ ...debt(2), amount: 1n })).earlier, "false");
    await s.paid("1,1");
  },

  async "what the table has forgotten is found in an archive"(s, debt) {
    await s.wallet.pay(debt(1));
    await s.later(2 * 24 * 60 * minute);
    s.cluster.prune(s.cluster.nodes.slice(0, 2));
    same((await s.open().pay(debt(1))).earlier, "true");
    await s.open().pay(debt(2));
    await s.paid("1,2");
  },
};

const made = (s: Scene) => {
  const ids = Array.from({ length: 4 }, () => s.wallet.newId());
  return (n: number) => order(n, { key: ids[n] ?? "" });
};

export const devices: Stories = {
  async "a lasting order needs no history, however many dated ones came before"(s) {
    await s.wallet.pay(order(1));
    await Promise.all(Array.from({ length: 40 }, (_, n) => s.wallet.pay(s.dated(2, { key: `d${n}` }))));
    await s.forget();
    same((await s.open().pay(order(1))).earlier, "true");
    await fails(s.open().pay(order(1, { amount: 2n })), /^KeyReused/);
    await s.open().pay(order(3));
    await s.paid(`1,${"2,".repeat(40)}3`);
  },

  async "a dated order whose terms are pruned is neither paid again nor called paid"(s) {
    await s.wallet.pay(s.dated(1));
    s.cluster.prune();
    await fails(s.open().pay(s.dated(1)), /^NeedsArchive.*something has paid/s);
    await fails(s.open().outcome(s.dated(1)), /^NeedsArchive/);
    same((await s.open().cancel(s.dated(1))).state, "paid");
    await s.forget();
    await fails(s.open().pay(s.dated(1)), /^NeedsArchive/);
    s.cluster.nodes[2].down = true;
    await fails(s.open().pay(s.dated(1), "final", briefly(5000)), /^GaveUp/);
    await s.paid("1");
  },

  async "a step that is not its envelope's is not believed"(s) {
    await s.wallet.pay(s.dated(1));
    s.cluster.nodes[0].lying = true;
    for (const step of ["0000000102", "000000020203", "0000000103"]) {
      s.cluster.lie = (_, [status, said]) => {
        const { decided } = said as { decided?: { transaction: string } };
        return [
          status,
          { ...(said as object), decided: decided && { ...decided, transaction: decided.transaction.slice(0, 2 * 173) + step } },
        ];
      };
      same((await s.open().pay(s.dated(1))).status, "final");
    }
  },

  async "nor is a cancel that never entered, under the payment's proof"(s) {
    const [cancel] = await s.lost((options) => s.wallet.cancel(s.dated(1), options));
    await s.wallet.pay(s.dated(1));
    s.cluster.nodes[0].lying = true;
    s.cluster.lie = (_, [status, said]) => {
      const { decided } = said as { decided?: object };
      return [status, { ...(said as object), decided: { ...decided, transaction: cancel && txOf(cancel)?.bytes } }];
    };
    same((await s.open().pay(s.dated(1))).status, "final");
  },

  async "a table that starts after the order's date is not believed"(s) {
    await s.wallet.pay(s.dated(1));
    await s.later(2 * 24 * 60 * minute);
    for (const node of s.cluster.nodes) node.lying = true;
    s.cluster.lie = (url, truth, node) => {
      url.searchParams.set("since", String(Math.floor(s.time.now / 1000) - 60));
      url.searchParams.set("dated", "1-1");
      return url.pathname.endsWith("/records") ? node.get(url) : truth;
    };
    await fails(s.open().pay(s.dated(1), "final", briefly(5000)), /^GaveUp.*starts only after/s);
    await s.paid("1");
  },
};

for (const [name, story] of Object.entries(anyWay)) {
  devices[name] = (s) => story(s, order);
  devices[`${name}, if it is dated`] = (s) => story(s, s.dated);
  devices[`${name}, if its ID was made`] = (s) => story(s, made(s));
}
