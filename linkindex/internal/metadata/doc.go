// Package metadata creates the link index, caches its suffix list and identity, and upgrades its schema.
package metadata
