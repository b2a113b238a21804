// Package shipping tests that replicas install each other's run files.
package shipping
