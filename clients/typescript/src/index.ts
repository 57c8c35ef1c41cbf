// A client for wallets in browsers. It trusts the genesis file and no single node: see docs/typescript.md.

export type { Account } from "./accounts.js";
export { formatAddress, parseAddress } from "./address.js";
export { type Balance, type CallOptions, Client, type Config, type WaitOptions } from "./client.js";
export { GaveUp, Refusal, Unknown } from "./errors.js";
export type { ChainEvent } from "./events.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export { newSeed, type Signer, signerOf } from "./key.js";
export type { Outcome, Proven } from "./proof.js";
export type { Firmness } from "./receipts.js";
export { browserStore, memoryStore, type Store } from "./record.js";
export { type Header, type Hex, type Payment, parsePayment, type Status, toJSON } from "./shapes.js";
export { type Order, Unsettled, Wallet } from "./wallet.js";
