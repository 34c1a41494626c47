# C++ and C# never tried the second address of a name

`endpoint_address_never_reached`. Found by an independent model-run test of the client libraries.

If the first address of a name was silent, every call failed, because each new connection waited for that address. On
Mono, an IPv6 endpoint always failed, because the default `TcpClient` is for IPv4.

Both libraries now also try the next address after 250 ms or a failure, and use the first that connects. C# creates each
socket with the family of its address. A timeout per address was rejected, because it would abandon a distant healthy
address for a dead one.

Tests: `TestCases/silent-first-address`, `TestIPv6Endpoint`. Cost: a further connection attempt if the first takes over
250 ms.
