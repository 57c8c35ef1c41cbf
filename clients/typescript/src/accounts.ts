import * as v from "valibot";
import { type Chain, compare, floorNow, type Position } from "./chain.js";
import { ensure, hasCode, Refusal, Unknown } from "./errors.js";
import { type Nodes, retry } from "./failover.js";
import { Turns, Watchdog, within } from "./http.js";
import { cutOff, type Node } from "./node.js";
import { verifyBalance } from "./proof.js";
import { BalanceProof, type Hex, type Holding, States, toJSON, Uint } from "./shapes.js";

/** An account's balance and nonce. Only the final half can't be rolled back. */
export interface Account {
  committed: Holding;
  final: Holding;
}

/** Returns a final balance that is proven, and no older than the call. */
export async function provenBalance(chain: Chain, address: Hex, signal: AbortSignal) {
  const terms = await retry(signal, () => chain.anchor.terms(signal));
  chain.floor.raise(terms.checkpoint, true);
  const floor = floorNow(chain);
  return retry(signal, async () => {
    const deniers: Node[] = [];
    const prove = async (node: Node) => {
      const { said } = await node.ask(`/v1/accounts/${address}/proof`, BalanceProof, signal).catch(async (error: unknown) => {
        if (hasCode(error, "no_proof")) {
          const { said, covers } = await node.ask(`/v1/accounts/${address}`, States, signal);
          floor.check(covers);
          if (said.final.balance + said.final.nonce === 0n) deniers.push(node);
        }
        throw error;
      });
      const balance = await chain.anchor.check(said, signal, (genesis, proof) => verifyBalance(genesis, proof, address));
      floor.checkFinal(balance.block.height);
      chain.floor.raise(balance.block, true);
      return balance;
    };
    return chain.nodes.sweep(signal, prove).catch((error: unknown) => {
      if (!chain.nodes.enough(deniers)) throw error;
      throw new Unknown(`the nodes say that ${address} has no final account, which can't be proved`);
    });
  });
}

/**
 * Asks all nodes at once whether a payer has an account, which also sets the clock. One yes is enough, since nothing rests on it.
 * A payment from no account would wait, and pay unasked once there is one.
 */
export function glance(chain: Chain, address: Hex, signal: AbortSignal): Promise<void> {
  const { nodes, patienceMs } = chain;
  const began = performance.now();
  const look = async (asking: AbortSignal, watchdog: Watchdog) => {
    const hear = async (node: Node) => {
      const { said, covers } = await node.ask(`/v1/accounts/${address}`, States, asking);
      ensure(!covers.cutOff, cutOff);
      // An account that a reset has undone counts as absent until it is back.
      if (!said.committed.exists) return absent;
      watchdog.allow(patienceMs / 6);
      return undefined;
    };
    const answers = new Map(
      await Promise.all(nodes.all.map(async (node) => [node, await hear(node).catch((error) => error)] as const)),
    );
    const heard = nodes.all.find((node) => answers.get(node) === undefined);
    if (heard) return nodes.startAt(heard);
    // It may just have been paid.
    if (nodes.enough(nodes.all.filter((node) => answers.get(node) === absent)) && performance.now() - began >= patienceMs)
      throw new Refusal("unknown_sender", "this wallet has never been paid, so nothing was signed");
    const verdict = nodes.verdict(answers);
    throw hasCode(verdict, "wrong_chain") ? verdict : new Error(verdict.message);
  };
  return retry(signal, () => within(signal, chain.patienceMs, look));
}

const absent = "it knows no such account";

/** Returns the newest figures that enough nodes give, of those that are neither cut off nor behind. */
export async function sightAccount(chain: Chain, address: Hex, signal: AbortSignal): Promise<Account> {
  const { nodes, patienceMs } = chain;
  const graceMs = patienceMs / 6;
  // Reads must go on while the anchor is down.
  await within(signal, graceMs, (signal) => chain.anchor.terms(signal)).catch(() => {});
  const floor = floorNow(chain);
  // Answers count across attempts: a node that lags gives a busy account's figures late, but gives the same ones.
  const [heads, finals] = [new Tally(nodes), new Tally(nodes)];
  const began = performance.now();

  const hear = async (node: Node, signal: AbortSignal) => {
    try {
      const { said, covers } = await node.ask(`/v1/accounts/${address}`, States, signal);
      floor.check(covers);
      heads.add({ node, ...said.committed, fork: covers.fork });
      finals.add({ node, ...said.final, fork: 0n });
      return `it says ${toJSON(said)}`;
    } catch (error) {
      heads.forget(node);
      finals.forget(node);
      return error;
    }
  };

  return retry(signal, async () => {
    const watchdog = new Watchdog(signal, chain.patienceMs);
    const answers = nodes.all.map(async (node) => {
      const answer = await hear(node, watchdog.signal);
      // Once enough nodes agree, the rest get only a moment.
      if (heads.agreed() && finals.agreed()) watchdog.allow(graceMs);
      return [node, answer] as const;
    });
    const verdict = nodes.verdict(new Map(await Promise.all(answers)));
    watchdog.end();
    const [committed, final] = [heads.agreed(), finals.agreed()];
    if (!committed || !final) throw verdict;
    // If a lone node is truly ahead, the others catch up or find themselves cut off within this time. If not, it lies.
    if ((heads.outdates(committed) || finals.outdates(final)) && performance.now() - began < patienceMs) throw verdict;
    const holding = ({ balance, nonce }: Holding) => ({ balance, nonce });
    return { committed: holding(committed), final: holding(final) };
  });
}

const Unopened = v.object({ places: v.array(Uint) });
const addressesAtOnce = 4096;

/** Returns all of some addresses but those that enough nodes say have an account. So a node that does not answer costs only caution. */
export async function unopenedAmong({ nodes }: Chain, addresses: Hex[], signal: AbortSignal): Promise<Hex[]> {
  const turns = new Turns(3);
  const among = async (some: Hex[]) => {
    const [body, lacking] = [JSON.stringify({ addresses: some }), new Map<Node, Set<number>>()];
    const hear = (node: Node) =>
      node.ask("/v1/unopened", Unopened, signal, { body }).then(
        ({ said }) => lacking.set(node, new Set(said.places.map(Number))),
        () => {},
      );
    const agree = (place: number, lacks: boolean) =>
      nodes.enough([...lacking.keys()].filter((node) => lacking.get(node)?.has(place) === lacks));
    const doubted = () => {
      const places = nodes.enough(lacking.keys()) ? new Set([...lacking.values()].flatMap((places) => [...places])) : some.keys();
      return [...places].filter((place) => !agree(place, false));
    };
    const doubt = (node: Node) => Number(!node.reachable) + Number(nodes.isOutpaced(node));
    const inTurn = nodes.all.toSorted((a, b) => doubt(a) - doubt(b));
    await Promise.all(inTurn.slice(0, nodes.witnesses).map(hear));
    for (const node of inTurn.slice(nodes.witnesses)) if (!doubted().every((place) => agree(place, true))) await hear(node);
    return doubted().flatMap((place) => some[place] ?? []);
  };
  const parts = Array.from({ length: Math.ceil(addresses.length / addressesAtOnce) }, (_, i) =>
    turns.take(() => among(addresses.slice(i * addressesAtOnce, (i + 1) * addressesAtOnce))),
  );
  return (await Promise.all(parts)).flat();
}

type Sighting = Holding & Position & { node: Node };

const same = (a: Holding, b: Holding) => a.balance === b.balance && a.nonce === b.nonce;

/** A Tally finds the newest figure that enough different nodes have given. */
class Tally {
  #seen: Sighting[] = [];

  constructor(private readonly nodes: Nodes) {}

  add(sighting: Sighting): void {
    this.#seen.push(sighting);
  }

  forget(node: Node): void {
    this.#seen = this.#seen.filter((s) => s.node !== node);
  }

  /** Its position is the latest that enough of its givers have reached, so that none can pass an old figure off as new. */
  agreed(): Sighting | undefined {
    const givers = new Map<string, Set<Node>>();
    return this.#seen
      .toSorted((a, b) => compare(b, a))
      .find(({ balance, nonce, node }) => {
        const figure = `${balance} ${nonce}`;
        const nodes = (givers.get(figure) ?? new Set<Node>()).add(node);
        givers.set(figure, nodes);
        return this.nodes.enough(nodes);
      });
  }

  /** Only a node's first answer counts here, or a busy account would never stand still for long enough. */
  outdates(agreed: Sighting): boolean {
    const firsts = this.#seen.filter((s) => s === this.#seen.find(({ node }) => node === s.node));
    return firsts.some((s) => !same(s, agreed) && compare(s, agreed) > 0);
  }
}
