// Package indexwait has the polling and the errors of operations that wait for the link index's observer.
package indexwait
