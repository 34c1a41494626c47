# TestKubernetesProbes found its port in use

test-3 was seen once, in the README's test command on a shared machine.

**Symptom.** A store could not listen on its admin port.

**Cause.** The test reserved ports on 127.0.0.1, but the manifest listens on all addresses, so a listener on another loopback address collides.

**Fix.** The test also checks each port on all addresses. A program that takes the port afterwards without a reservation can still collide.

**Tests.** The changed test is its own check; its assertions are unchanged. The collision was not reproduced.

**Cost.** None.
