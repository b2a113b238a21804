// Package verify recomputes the views from the pages, and corrects the rows that differ.
//
// The digests and passes treat all views alike. A view is defined by its cases in scan.go, which
// yields its expected and stored rows, in repair_rows.go, and in the formatting in digest.go.
package verify
