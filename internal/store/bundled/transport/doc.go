// Package transport has the frame types, connections and streams of the service that store processes
// offer each other.
package transport
