// Stories of the bugs in docs/known-issues.md. Each is played only if it is named.

import { order, type Stories } from "./scene.js";

export const open: Stories = {
  async "many dated orders"(s) {
    for (let lot = 0; lot < 21; lot++)
      await Promise.all(Array.from({ length: 48 }, () => s.wallet.pay(order(1, { key: s.wallet.newKey() }), "final")));
    await s.forget();
    await s.wallet.pay(order(2), "final");
  },
};
