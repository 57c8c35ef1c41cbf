// A client for wallets in browsers and in Node. It trusts the genesis file and no single node: see docs/typescript.md.

export type { Account } from "./accounts.js";
export { exitOf, formatAddress, isExit, parseAddress } from "./address.js";
export { type Balance, type CallOptions, Client, type Config, type WaitOptions } from "./client.js";
export { alike } from "./compare.js";
export { checkKey, type Entry, type State } from "./entry.js";
export { Cancelled, GaveUp, Held, KeyReused, NeedsArchive, PaidOtherwise, Refusal, Unknown, Unsettled } from "./errors.js";
export type { Claimed, Escrow } from "./escrow.js";
export type { ChainEvent } from "./events.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export type { HistoryPage, HistoryQuery } from "./history.js";
export { newSeed, type Signer, signerOf } from "./key.js";
export { expiryOf, isConversion, kindOf, needsConversion, sentBy } from "./kinds.js";
export type { Payroll, PayrollResult } from "./payroll.js";
export type { Outcome, Proven } from "./proof.js";
export type { Firmness } from "./receipts.js";
export { type Change, mostFee, type Rules } from "./rules.js";
export { type Header, type Hex, type LedgerRules, type Payment, parsePayment, type Status, toJSON } from "./shapes.js";
export { browserStore, memoryStore, type Store } from "./store.js";
export { type Order, type PayOptions, type Result, Wallet } from "./wallet.js";
