// Package conformance tests the client libraries and the Go Dial with the same transactions and faults.
// clients/check.sh builds the drivers of C++ and C#, without which their tests are skipped.
package conformance
