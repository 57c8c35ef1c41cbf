# Taking the Go client apart

## The problem

At `10d83d2`, 33 of the client's 47 files called each other in one cycle. The move to orders had ended most of that: at `7757f6f0`, 10 of 54 files still lay on a cycle of calls. But it was one package, in which `Client` did everything from timing a socket to following the anchor's keys, and any file could reach into the book. No part had a test of its own.

## What was built

| Package | Its job | Lines |
|---|---|--:|
| `client/internal/nodes` | Asking nodes, failing over, and telling which errors end a call | 900 |
| `client/internal/trust` | What the anchor has signed, and with which key | 660 |
| `client/internal/book` | A wallet's orders, and the rules by which facts close them. It calls nobody. | 1,820 |
| `client/internal/keeper` | Filling a book with proven facts | 640 |
| `client` | The public calls | 4,550 |

The whole grew from 7,754 lines to 8,570, which includes [the proof of each row's terms](bugs/rows-with-one-key.md). No file now lies on a cycle, and `TestTheClientsFilesCallOneWay` keeps it so. The first three packages have their own tests. The keeper is tested only through the wallet's stories, since it needs their toy chain.

An errand's rules were closures that set variables of their callers. They are now functions in `rulings.go` that return a ruling, which one place saves. The loops of `Persist`, of a wait and of a statement became small types in the same way.

The TypeScript files had no cycle left, and the linter already refused one. Adding one by hand made it fail.

## Options

- **Moving the readers and the payroll out too** would have made `Outcome`, `Page`, `Payroll` and `Preview` aliases, and `go doc` does not show the fields of an alias. They stay in `client`.
- **An alias for the book's `Entry`** would have added twenty methods to the public API. So `client.Entry` is a copy of its fields. `State` and `Certified` are aliases, and each gained one method.
