// A client for wallets in browsers and in Node. It trusts the genesis file and no single node: see docs/typescript.md.

export type { Account } from "./accounts.js";
export { exitOf, formatAddress, isExit, parseAddress } from "./address.js";
export { type Balance, type CallOptions, Client, type Config, type WaitOptions } from "./client.js";
export {
  Cancelled,
  Ended,
  GaveUp,
  KeyReused,
  MustMigrate,
  NeedsArchive,
  NoFunds,
  NoOrder,
  OldOrder,
  PayrollChanged,
  Refusal,
  Unknown,
  Unsettled,
} from "./errors.js";
export type { Claimed, Escrow } from "./escrow.js";
export type { ChainEvent } from "./events.js";
export { type FeedPage, type FeedPosting, Watchlist } from "./feed.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export type { HistoryPage, HistoryQuery } from "./history.js";
export { newSeed, type Signer, signerOf } from "./key.js";
export { expiryOf, hasPast, isConversion, kindOf, needsConversion, sentBy, transferIn } from "./kinds.js";
export type { State } from "./look.js";
export { exportBook } from "./oldbook.js";
export { checkKey, type Order, type OrderName, type Row } from "./order.js";
export type { Payroll, PayrollOutcome, Preview } from "./payroll.js";
export type { PostingsPage, ProvenPosting } from "./postings.js";
export type { Outcome, Proven } from "./proof.js";
export type { Firmness } from "./receipts.js";
export { type Change, mostFee, type Rules } from "./rules.js";
export { type Header, type Hex, type LedgerRules, type Payment, parsePayment, type Status, toJSON } from "./shapes.js";
export { browserStore, memoryStore, type Store } from "./store.js";
export type { Draft, Transaction } from "./transaction.js";
export { type OrderOutcome, type PayOptions, type Result, Wallet } from "./wallet.js";
