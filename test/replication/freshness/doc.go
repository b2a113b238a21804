// Package freshness tests how long faults delay an observer under a steady load, in virtual time.
package freshness
