// Package recent lets a read use a copy that has not applied the last batches.
//
// A replica of the commit log keeps an Index of the writes of the committed batches in (F, P]. A router sends a Query
// to it and, at the same time, the read to a copy, which answers from its last batch C. For a snapshot S with
// F <= C <= S <= P, the rows at C with the writes in (C, S] laid over them are the rows at S. The Answer has the last
// write in (F, S] to each requested key. One that is not after C equals the copy's row, so the log need not know C.
//
// Versions rise from one history to the next, and an Index never spans two histories or a batch of a restore. So a copy
// whose sequence and version are both at or after those of F is in the history of the index.
//
// Where an Answer does not determine the rows, the router reads the copy again at S. See journal/recent-writes.md.
package recent
