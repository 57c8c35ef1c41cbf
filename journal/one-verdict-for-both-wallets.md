# One verdict for both wallets

**The problem.** Testers, who were models, found the same question answered in two ways. Go noted that an order had taken a nonce payment, and TypeScript did not. TypeScript held an order that had failed beside a like payment, and Go called it dropped. Both believed a salt among any number of equal payments.

**The options.**

1. Mend each wallet's own rules. That had been done before, and they drifted.
2. One function from a whole book and a raw proof to a ruling. The books differ in shape: Go has one log with a register, and TypeScript a text for each order. Shared cases would need a third format, and a reader for it in each wallet. This was not built.
3. One function from a few facts to a verdict. Each wallet gathers the facts from its own book and proof.

**The choice** is the third: `client/internal/verdict` and `clients/typescript/src/verdict.ts`. Both run `client/testdata/verdicts.json`.

**What it leaves out.** The gathering is still written twice, and only stories test it. The wallets gather differently in two ways: Go's waiver also ends holds for a mere likeness, and its cancel raises none, since it names no terms. Whether an order has lapsed or needs an archive is decided beside the function, and payrolls have their own plan.
