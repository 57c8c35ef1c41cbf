// Package spread owns how payments get from the node that a client posted them to into every validator's hands.
//
//   - On a quiet chain, that node offers them to the coming proposer (Offerer), which keeps them for its batch (Tray).
//   - On a busy chain, it hands them to their senders' owners, which send them to all in runs (Owner).
//   - Every node checks runs as they come, within their owners' credit, and keeps them until they are spent (Runs).
//   - It tells the coming proposer which it has checked (Witness).
//   - That one names runs and spells out offers in parts (Streamer), from which every node drafts the batch (Receiver).
//
// A Plan cuts anything large into shards for relays. The package changes the pool, asks through the table of peers, and
// signs its announcements of runs and parts. It only reads the chain, and leaves executing and storing to the caller.
package spread
