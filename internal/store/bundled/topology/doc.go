// Package topology has the functions over a cluster's layout: extents, placements, the planning of
// changes and the progress that reports show. It has no state and does no I/O.
package topology
