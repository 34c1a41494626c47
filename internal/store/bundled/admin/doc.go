// Package admin changes the topology. An Operator sends requests from any program. A Controller serves
// them in a store process, completes moves and replaces lost processes.
package admin
