# Suspected bugs without a test

None is open. Each earlier one has its own file in this journal.
