// Package endtoend tests the cutwater binary as a user runs it: every cluster is
// started by "cutwater up" and consists of separate processes.
//
// The flag -changes sets the length of the stream in the comparisons with package
// reference:
//
//	go test ./test/endtoend -run EqualsReference -timeout 2h -v -changes 1000000
package endtoend
