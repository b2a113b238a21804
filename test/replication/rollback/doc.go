// Package rollback tests nodes that return with an old or empty disk, or with old memory.
package rollback
