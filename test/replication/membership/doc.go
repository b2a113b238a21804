// Package membership tests the replacement, addition and removal of group members.
package membership
