# A former leader took the lease after its pause

When a paused leader resumed, its first view still named itself as the leader, while the state already had the new holder. Its candidate claimed the
standby slot with the leader's rank, concluded that the holder had lost the commit log, and acquired the lease with an empty conflict window. The
benchmark's timeline showed a stall of 114 to 154 ms in the phase `return`, in three trials of four, and two more epochs. No answer was wrong.

A view that names the holder's process as the leader now withdraws that conclusion: `TestFormerLeaderDeposesNobodyByItsStaleView`.
