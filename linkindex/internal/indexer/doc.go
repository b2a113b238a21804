// Package indexer writes the difference between the source and the indexed version of each page
// to the views.
package indexer
