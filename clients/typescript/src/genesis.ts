import { parse, TomlDate } from "smol-toml";
import * as v from "valibot";
import { digest } from "./digest.js";
import { batchID, ranked, setHash, zero } from "./hashes.js";
import { Hash, type Header, type Hex, type LedgerRules, shaped } from "./shapes.js";

/** What a wallet needs of the genesis file, which is the one thing that it must trust. */
export interface Genesis {
  readonly chainID: Hex;
  readonly name: string;
  /** The anchor's public key. */
  readonly anchor: Hex;
  /** The fee and the ledger's rules that the chain began with. Client.rules gives those of today. */
  readonly fee: bigint;
  readonly rules: LedgerRules;
  readonly blockIntervalMs: number;
  readonly block: Header;
  /** When the chain began, in Unix milliseconds, and the root of its opening balances. */
  readonly time: bigint;
  readonly ledgerRoot: Hex;
}

const unitNanoseconds = { ns: 1, us: 1e3, µs: 1e3, μs: 1e3, ms: 1e6, s: 1e9, m: 60e9, h: 3600e9 };
const durationPart = /(?=\.?\d)(\d*)(?:\.(\d*))?(ns|[uµμ]s|ms|s|m|h)/g;

/** Reads Go's form of a duration. A year's nanoseconds are past 2⁵³, so the sum is a bigint. */
function nanoseconds(text: string): bigint {
  let total = 0n;
  for (const [, whole = "", fraction = "", unit] of text.matchAll(durationPart)) {
    total += (BigInt(whole + fraction) * BigInt(unitNanoseconds[unit as "s"])) / 10n ** BigInt(fraction.length);
  }
  return total;
}

const Duration = v.pipe(
  v.string(),
  v.transform((text) => text.replaceAll(" ", "")),
  v.regex(new RegExp(`^\\+?(0|(${durationPart.source})+)$`), 'want a duration such as "500ms" or "10m"'),
  v.transform(nanoseconds),
);
const Count = v.pipe(v.bigint(), v.minValue(0n));

/** Nodes read a file's keys in any letter case. */
const table = <Entries extends v.ObjectEntries>(entries: Entries) =>
  v.pipe(v.record(v.pipe(v.string(), v.toLowerCase()), v.unknown()), v.object(entries));

const File = table({
  version: v.literal(1n, "this client reads version 1"),
  name: v.string(),
  name_form: v.optional(v.pipe(v.string(), v.regex(/^(nfc)?$/i, "want NFC or nothing"))),
  time: v.pipe(
    v.instance(TomlDate),
    v.check((time) => !time.isLocal(), "want a time with a zone, such as Z"),
    v.transform((time) => BigInt(time.getTime())),
  ),
  anchor: Hash,
  epoch: Duration,
  block_interval: Duration,
  fee: Count,
  fee_account: Hash,
  max_validators: Count,
  max_batch: Count,
  order_table: v.optional(Count),
  ledger_root: Hash,
  validators: v.array(table({ key: Hash, stake: Count })),
});

/** Reads the text of a genesis.toml. Ship it with the page: one that a node gave would prove only that node's word. */
export function parseGenesis(text: string): Genesis {
  const f = shaped(File, parse(text.replace(/^\uFEFF/, ""), { integersAsBigInt: true }));
  const name = f.name_form ? f.name.normalize("NFC") : f.name;
  const validators = ranked(f.validators);
  const plainID = digest(
    "kestrel/genesis/v1",
    [digest(name), f.anchor, f.fee_account, f.ledger_root, setHash(validators)],
    [f.time, f.epoch, f.block_interval, f.fee, f.max_validators, f.max_batch],
  );
  const chainID = f.order_table ? digest("kestrel/genesis/orders/v1", [plainID], [f.order_table]) : plainID;
  const { time, ledger_root } = f;
  const batch = batchID({ parent: chainID, seq: 0n, time, count: 0n, body_hash: zero, receipts_root: zero, ledger_root });
  const block = {
    fork: 0n,
    height: 0n,
    parent: chainID,
    cursor: 0n,
    cursor_hash: zero,
    set_cursor: 0n,
    set_hash: setHash(validators.slice(0, Number(f.max_validators))),
    tip: { id: batch, seq: 0n },
    carrying: false,
  };
  const { fee, fee_account, max_batch } = f;
  const rules = { fee, fee_account, opening_fee: 0n, new_accounts: 1000n, max_batch, order_table: f.order_table || 1n << 24n };
  return {
    chainID,
    name,
    anchor: f.anchor,
    fee,
    rules,
    blockIntervalMs: Number(f.block_interval) / 1e6,
    block,
    time,
    ledgerRoot: ledger_root,
  };
}
