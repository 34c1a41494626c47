# C# accepted a client certificate from a server

`csharp_certificate_usage`. A lead from an independent model-run test of the client libraries, confirmed by the test
below.

On .NET and Mono, a node's certificate was accepted although its extended key usage had only `clientAuth`. The library
builds its own chain, and did not check the usage. It now requires `serverAuth` or any usage in each certificate of the
chain that has the extension. The other libraries already refused such a certificate.

Test: `TestCertificateChains`. Cost: a node with such a certificate needs a new one.
