# Splitting the large types

## The problem

A review of `3a79a525` asked that no type have over 80 methods, and that the code not grow. At `fe381d72` thirteen types had more. The Go files of `chain`, `client` and `internal`, less tests and `internal/lab`, had gone from 115,589 lines to 132,471.

**The code did not get smaller.** These splits and the anchor's new route added about 160 lines to that count. Seven of the thirteen types are now within the bound.

## What could be deleted

| Looked for | With | Found |
|---|---|---|
| Dead code | `deadcode`, and a count of each name's uses | About ten small functions. Four are gone. The rest are public, or in files that were being changed for speed. |
| Logic written twice | `dupl`, and a search for runs of five like lines | `dupl` found none. The 70 largest matches of the other were nearly all imports, and lists of fields and constants. |
| What only older programs need | The review's list | The wallets' parts and the members' clocks had gone already. The gates of protocols 6 and 7 stay, since released homes are on 5 and must open. |
| Copies among the bugs' scripts | Hashes and `diff` | Each tester's group had its own rigs. They now share one `lib`, and the folder went from 20,591 lines to 13,682. |

The wrong guess was that 17,000 new lines would hold some waste. They are features: transactions, grants, signers, collectors and the migration. Only dropping one of those, or the homes of protocol 5, would take the count back.

Where the rigs differed, the shared one is the latest or has the additions of all. Fifteen of the mended scripts, which use every family of rig, then passed, and the open one ran its case. The others were only checked for imports that resolve.

## The splits

Each part owns the state that only its job uses. The counts are of declared methods. A part embeds what it shares with the others, so it can still call that.

| Type | Before | After | Its parts |
|---|--:|--:|---|
| `httpapi.server` | 139 | 5 | `door` 20, `prover` 36, `reader` 40 and `console` 25, on a `backend` of 13 |
| `service.Service` | 158 | 54 | `Desk` 28, the roll `call` 17, `seating` 9, `notes` 8, `enactor` 8, `notary` 6 and `suspending` 4, on a `member` of 26 |
| `authority.Authority` | 136 | 67 | `Proofs` 23, `Stakes` 10, `Rules` 9, `Escrow` 5 and `Requests` 4, on a `drafter` of 6. The 13 calls for tests are `Direct`. |
| `history.History` | 118 | 77 | `Writer` 37, which is the replica's observer, and `Incidents` 9 |
| `startup.Machine` | 100 | 80 | `Renewals` 20 |
| `follow.Tree` | 94 | 79 | `Posts` 9 and `Pushes` 6 |
| `archive.Archive` | 91 | 65 | `Writer` 26 |
| `anchor.Log` | 140 | **125** | `Rulebook` 15 |

The first three are the better ones, since their parts with state can't reach the whole. In the next four a part embeds its parent, so the split shows who owns what, and forbids little. `Desk`, `Direct` and `enactor` have no state, and only name a group of calls.

A program that knew the types moved the receivers and the callers, and the structs were written by hand. As in [the split of the replica](taking-replica-apart.md), the simulator was the check: 40 seeds, five under each of eight sets of options, gave the same traces at `4d31afa4` and at `47f933cd`. That says nothing of the HTTP API or the archive, which those seeds do not run. Their own tests passed with no change but to names. Speed was not measured.

Five fault scenarios passed: `anchor-leader-dies`, `anchor-old-disks`, `rules-change`, `closed-chain` and `grants`. **The rolling upgrade from `3a79a525` failed once,** on two cores of a machine whose load was about 160. After the switch, with one of five validators gone, finality paused for 3.02 s against a limit of 3 s. That was not traced. At loads of 55 to 92, three runs before the splits and three after, in turn, all passed. Their longest pauses were 1.05, 1.01 and 1.02 s before, and 1.08, 1.13 and 1.27 s after.

## What is left, and why

| Type | Methods | Why |
|---|--:|---|
| `store.Store` | 192 | It was being changed for speed. A type for each lane would leave about 100 readers on it, and is still worth having, since only comments say which lane may call what. |
| `pool.Pool` | 188 | The same. Its jobs also share one lock and one set of counts, and call each other in circles, so moving receivers would not part them. |
| `group.Member` | 137 | Its elections were being changed. Nearly every file reads the same Raft node and contacts. |
| `anchor.Log` | 125 | The escrow and the keys are values of their own already. Most of the rest checks a signed statement against forks, entries and sets at once. A view for each would lengthen hundreds of calls, and own nothing. |
| `client.Client` | 105 | It is the public API, and has no state to divide. |
| `ledger.State` | 97 | It was being changed for speed. |

`wire.Message` is still one struct. Its encoding must stay while `3a79a525` may be a peer, so a tag would be a second form beside it. Senders and handlers already see only their own subject.

## The OpenAPI files

The anchor now has [one](../internal/anchor/server/openapi.yaml), and serves it. Its paths are written by hand, and a test makes its schemas from the Go types. Two more hold it to the routes, and to real calls and their tokens. Seven calls need money or more members, and are only refused there.

Making the types from the files, as the review asked, was turned down after reading them. The Go types carry methods and the reasons for their fields, and the busiest have codecs of their own. TypeScript's `shapes.ts` has 225 lines, reads only the fields that it checks, and is stricter than the file. A generator would replace little, and the node's tests already hold every answer to its file.
