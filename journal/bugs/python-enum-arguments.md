# Python wrote the name of an enum member

`data-16`. Found by an independent model-run test of the client libraries.

A key or value of a `(str, Enum)` class was committed as `Text.KEY`, because `encode_argument` called `str()`. It now
encodes the string itself, and formats an integer with `%d`.

Test: `test_enum_members_are_written_as_their_values`. Cost: a `bool`, which was never a documented value, is now sent
as `1` or `0` instead of `True` or `False`.
