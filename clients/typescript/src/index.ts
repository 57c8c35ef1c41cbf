// A client for wallets in browsers and in Node. It trusts the genesis file and no single node: see docs/typescript.md.

export type { Access } from "./access.js";
export type { Account } from "./accounts.js";
export { exitOf, formatAddress, isExit, parseAddress } from "./address.js";
export type { Amendment, NewGrant } from "./amendment.js";
export { type Balance, type CallOptions, Client, type Config, type Holdings, type WaitOptions } from "./client.js";
export {
  Cancelled,
  Corrected,
  Ended,
  Expired,
  GaveUp,
  KeyReused,
  MustMigrate,
  NeedsArchive,
  NeedsTerms,
  NoFunds,
  NoGrant,
  NoOrder,
  OldOrder,
  OverLimit,
  PayrollChanged,
  Refusal,
  Unknown,
  Unsettled,
} from "./errors.js";
export type { Claimed, Escrow, PaidOut } from "./escrow.js";
export type { ChainEvent } from "./events.js";
export { type FeedPage, type FeedPosting, Watchlist } from "./feed.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export type { Grant, Granted } from "./grant.js";
export type { HistoryPage, HistoryQuery } from "./history.js";
export { newSeed, type Signer, signerOf } from "./key.js";
export { formatKeyholder, type Keyholder, type Keyholders } from "./keyholders.js";
export { expiryOf, hasPast, isConversion, kindOf, needsConversion, sentBy, transferIn } from "./kinds.js";
export type { State } from "./look.js";
export { exportBook } from "./oldbook.js";
export { checkKey, type Order, type OrderName, type Row } from "./order.js";
export type { OrderOutcome, Result } from "./outcome.js";
export { createPasskey, type Passkey } from "./passkey.js";
export type { Payroll, PayrollOutcome, Preview } from "./payroll.js";
export type { PostingsPage, ProvenPosting } from "./postings.js";
export type { Outcome, Proven } from "./proof.js";
export { type Key, Proposal, type RemoteKey, Unsigned } from "./proposal.js";
export type { Firmness } from "./receipts.js";
export { describeRequest, linkOf, orderOfRequest, type PaymentRequest, parseRequest } from "./request.js";
export { type Change, mostFee, type Rules } from "./rules.js";
export { type Header, type Hex, type LedgerRules, type Payment, parsePayment, type Status, toJSON } from "./shapes.js";
export { browserStore, memoryStore, type Store } from "./store.js";
export type { Draft, Envelope, Step, Transaction } from "./transaction.js";
export { type PayOptions, type SharedAccount, Wallet } from "./wallet.js";
export { describeGranted, describeReference, quoted } from "./words.js";
