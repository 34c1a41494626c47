# A seqkv error hung a Python process pool

`outage-24`. Found by an independent model-run test of the client libraries.

The parent could not unpickle a worker's error, because `args` did not match the parameters of `__init__`, and the
pool's result thread died. `Error.__reduce__` now restores the type, `args` and attributes without `__init__`.

Test: `test_errors_can_be_pickled`. Cost: none.
