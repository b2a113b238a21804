// Package oracle tests timestamps, their relays and the GC safe point across failovers.
package oracle
