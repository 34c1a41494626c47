# Suspected bugs without a test

Models noted these while reading the code or in runs under load.

